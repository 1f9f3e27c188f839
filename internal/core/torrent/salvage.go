package torrent

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/cold"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// Policy returns the policy in force.
func (s *Shard) Policy() model.Policy { return s.policy }

// HeldBy reports whether the outbox is held under a lease.
func (s *Shard) HeldBy(id uint64) bool {
	return slices.ContainsFunc(s.leases, func(l lease) bool { return l.ID == id && l.renewedAtMs > s.clock.Ago(l.ForMs) })
}

// Outbox is for an offline backup, which may change it outside the log. No replica calls it.
func (s *Shard) Outbox() *outbox.Outbox { return &s.outbox }

// ForgetCounters is for an offline backup too. It drops the peer records of a member shard's members, and all
// records of clients that have ended, so that each one's next announce is a base and counts nothing.
func (s *Shard) ForgetCounters(destination fsm.Group) {
	forgotten := func(p *peer) bool { return s.layout.MemberGroup(p.member) == destination }
	for sw := range s.allSwarms() {
		sw.release()
		for i := range sw.peers {
			if forgotten(&sw.peers[i]) && sw.peers[i].listed() {
				s.unlist(sw, int32(i))
			}
		}
		s.dropPeers(sw, forgotten)
	}
	s.retired = cold.Log{Pages: s.retired.Pages}
}
