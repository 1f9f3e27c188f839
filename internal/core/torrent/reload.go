package torrent

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// If a move is given up, the other tracker goes on paying, and the next move brings rows only for the peers
// that it still has. So when a site begins to load, the rows that no client has taken are void.

// dropImportedPeers does nothing once a later import has come, since that one's rows cannot be told from the others.
func (s *Shard) dropImportedPeers(ticket fsm.Ticket) {
	if s.imports.Overtaken(ticket) {
		return
	}
	s.imports.Close(ticket)
	for sw := range s.allSwarms() {
		if !slices.ContainsFunc(sw.peers, func(p peer) bool { return p.onlyImported() }) {
			continue
		}
		sw.release()
		for i := range sw.peers {
			if !sw.peers[i].onlyImported() {
				continue
			}
			if sw.peers[i].listed() {
				s.unlist(sw, int32(i))
			}
			s.noteForgotten(sw, &sw.peers[i])
		}
		s.dropPeers(sw, (*peer).onlyImported)
	}
}

// isVoid reports whether r is such a row in the cold log. It took more than an interval to get
// there, so half of one is left for the difference between the directory's clock and the shard's.
func (s *Shard) isVoid(r *retiredPeer) bool {
	return r.onlyImported && s.policy.Follows(model.LoadsStartAfresh) && r.heardAtMs+s.policy.IntervalMs/2 < s.imports.Closed().IssuedAtMs()
}
