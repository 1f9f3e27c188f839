package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/cold"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Policy returns the policy in force.
func (s *Shard) Policy() model.Policy { return s.frame.Policy }

// NowMs returns the time that it has reached.
func (s *Shard) NowMs() int64 { return s.frame.Clock.NowMs }

// HeldBy reports whether the outbox is held under a lease.
func (s *Shard) HeldBy(id uint64) bool { return s.sealer.IsHeldBy(id) }

// Outbox is for an offline backup, which may change it outside the log. No replica calls it.
func (s *Shard) Outbox() *outbox.Outbox { return &s.outbox }

// ForgetCounters is for an offline backup too. It drops the peer records of a member shard's members, and all
// records of clients that have ended, so that each one's next announce is a base and counts nothing.
func (s *Shard) ForgetCounters(destination fsm.Group) {
	forgotten := func(p *swarms.Peer) bool { return s.frame.Layout.MemberGroup(p.Member) == destination }
	for sw := range s.swarms.All() {
		sw.Release()
		for i := range sw.End() {
			if forgotten(sw.At(i)) && sw.At(i).Listed() {
				s.registry.Unlist(sw, i)
			}
		}
		s.registry.DropPeers(sw, forgotten)
	}
	s.registry.Retired = cold.Log{Pages: s.registry.Retired.Pages}
}

// NoteJudged tells the state in a backup of findings that a member shard has. It is for an offline
// backup, and does nothing below feature level 3, whose snapshots cannot keep them.
func (s *Shard) NoteJudged(findings func(func(*evidence.Finding)) error) error {
	return s.sealer.NoteJudged(findings)
}

// PresumeJudged is NoteJudged for a member shard that has lost history, and may have had the windows that mayHave accepts.
// Upload that it has not had is then held, like any other whose evidence was lost.
func (s *Shard) PresumeJudged(mayHave func(member model.MemberID, windowStartMs int64) bool) error {
	return s.sealer.PresumeJudged(mayHave)
}
