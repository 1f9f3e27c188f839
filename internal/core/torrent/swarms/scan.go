package swarms

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ScanCursor is a place in the sweep queue. The zero value is its front.
//
// Swarms leave that queue only at the front and join it only at the back, and a swarm's records are read from
// the last to the first, towards which alone they move. So nothing slips behind a reader.
type ScanCursor struct {
	// position is where the swarm was, and hash and sweptAtMs tell whether it has kept its turn.
	position  int
	hash      model.InfoHash
	sweptAtMs int64
	unread    int // of its records, or zero for all
}

// Code implements codec.Value.
func (k *ScanCursor) Code(c *codec.Coder) {
	codec.Int(c, &k.position)
	k.hash.Code(c)
	codec.Int(c, &k.sweptAtMs)
	codec.Int(c, &k.unread)
}

// resume returns the front of the queue if the cursor's swarm has left it, since all before it have too.
func (s *Store) resume(k *ScanCursor) (position, unread int) {
	for i := min(k.position, s.Len()-1); i >= 0; i-- {
		if r := s.table.row(s.sweepQueue[i]); r.hash == k.hash && s.table.sweptAtMs(r) == k.sweptAtMs {
			return i, k.unread
		}
	}
	return 0, 0
}

// Scan visits listed peers until it has read so many records or visit returns false. It returns nil after the last.
// visit may find a packed swarm's Buffer nil.
func (s *Store) Scan(from *ScanCursor, records int, visit func(sw *Swarm, record int32) bool) *ScanCursor {
	for i, unread := s.resume(from); i < s.Len(); i++ {
		s.Settle(0)
		if s.pauseAt(i); i%sweepAhead == 0 {
			s.table.fetchBodies(s.sweepQueue[i:min(i+sweepAhead, s.Len())])
		}
		sw := s.open(s.sweepQueue[i])
		if unread <= 0 || unread > len(sw.peers) {
			unread = len(sw.peers)
		}
		for records--; unread > 0 && records > 0; unread, records = unread-1, records-1 {
			if record := int32(unread - 1); sw.roleAt(record) < RoleGone && !visit(sw, record) {
				records = 1
			}
		}
		if unread > 0 || records < 0 {
			return &ScanCursor{i, sw.Hash, sw.sweptAtMs, unread}
		}
	}
	return nil
}
