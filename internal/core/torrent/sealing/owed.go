package sealing

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// OwedRequest names a member shard's cursor, and the windows that began by ThroughStartMs and can be sealed by AtMs.
type OwedRequest struct {
	Cursor               outbox.Cursor
	ThroughStartMs, AtMs int64
	// UndelayedAtMs, from feature level 6, adds those of them that could have been sealed by then but for an outage.
	UndelayedAtMs int64
}

// Code implements codec.Value.
func (r *OwedRequest) Code(c *codec.Coder) {
	r.Cursor.Code(c)
	codec.Int(c, &r.ThroughStartMs)
	if codec.Int(c, &r.AtMs); codec.Tail(c, r.UndelayedAtMs != 0) {
		codec.Int(c, &r.UndelayedAtMs)
	}
}

// Owing is the answer of OwesFindings.
type Owing bool

// Code implements codec.Value.
func (o *Owing) Code(c *codec.Coder) { codec.Bool(c, (*bool)(o)) }

// OwesFindings implements the operation of that name.
func (s *Sealer) OwesFindings(r *OwedRequest) (Owing, error) {
	return Owing(s.outbox.HasFindings(r.Cursor, r.ThroughStartMs) || s.hasToFinalize(r)), nil
}

func (s *Sealer) hasToFinalize(r *OwedRequest) (found bool) {
	found = s.swarms.HasSealedBy(r.ThroughStartMs + s.Policy.WindowMs)
	clock := s.Clock
	clock.NowMs = max(clock.NowMs, r.AtMs) // its own tick may come a little later than another shard's
	return found || s.canSeal(r.ThroughStartMs, &clock) || r.UndelayedAtMs != 0 && s.canSeal(r.ThroughStartMs, &window.Clock{NowMs: r.UndelayedAtMs})
}

// canSeal reports whether, by a clock, a window that began by a time can be sealed.
func (s *Sealer) canSeal(throughStartMs int64, clock *window.Clock) (found bool) {
	s.swarms.VisitOpen(min(window.DueThroughMs(clock, &s.Policy), throughStartMs+s.Policy.WindowMs), func(sw *swarms.Swarm) bool {
		period, sealable := sw.Buffer.Sealable(clock, &s.Policy)
		found = sealable && period.FromMs <= throughStartMs
		return !found
	})
	return found
}
