package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Counting assumes that an announce arrives within a grace, which at short intervals is less than an
// election. Lateness can mislead it only through an announce that has overtaken the late one. If
// there is none, the history is that of a client that sent the same announce later.

// AnnounceOverdue applies an announce that a node has held for longer than the grace, unless another
// may have overtaken it. Its reply is an announce's.
var AnnounceOverdue = fsm.Command(190, (*Shard).announceOverdue).Since(model.Level3)

// OverdueAnnounce is an announce that is at most AgeMs old when it is stamped.
type OverdueAnnounce struct {
	AgeMs    int64
	Announce model.Announce
}

// Code implements codec.Value.
func (o *OverdueAnnounce) Code(c *codec.Coder) {
	codec.Int(c, &o.AgeMs)
	o.Announce.Code(c)
}

func (s *Shard) announceOverdue(_ fsm.Stamp, o *OverdueAnnounce) (reply model.AnnounceReply, _ error) {
	if s.mayBeOvertaken(&o.Announce, o.AgeMs) {
		return reply, fsm.ErrUnavailable
	}
	err := DecodeAnnounceReply(s.applyAnnounce(codec.Encode(&o.Announce), true), &reply)
	return reply, err
}

// mayBeOvertaken reports whether the member has been heard on a's torrent since a was sent, under any
// peer id. It may also have been overtaken on its way to the node, if it then looked like a straggler.
// Neither matters with seq, or for a copy of an announce that has been counted.
func (s *Shard) mayBeOvertaken(a *model.Announce, ageMs int64) bool {
	if a.Seq != 0 {
		return false
	}
	if ageMs >= s.policy.DueAfterMs() {
		return true // A record that was heard so long ago may have left its swarm.
	}
	sw := s.swarms[a.InfoHash]
	if sw == nil {
		return false
	}
	sentMs, heard := s.clock.NowMs-ageMs, false
	var r count.Record
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		p := &sw.peers[i]
		if heard = heard || p.heardAtMs >= sentMs; p.role == roleAlias {
			continue
		}
		s.counters.read(p, &r)
		if _, seen := r.Remembers(a); seen && p.id == a.PeerID {
			return false
		}
		heard = heard || p.id == a.PeerID && r.OutwaitedStraggler(a, sentMs, s.clock.NowMs, s.policy.GraceMs())
		heard = heard || r.Summary().ChangedAtMs() >= sentMs // An old passkey's announce counts without being heard.
	}
	return heard
}
