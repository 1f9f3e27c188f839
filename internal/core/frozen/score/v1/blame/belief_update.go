package blame

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
)

// BeliefUpdate is what one window adds to a MemberBelief.
type BeliefUpdate = evidence.BeliefUpdate

// Learn adds a belief update.
func (h *MemberBelief) Learn(l *BeliefUpdate) {
	const rememberedMax = 64 * exact.One
	h.Pending = h.Pending.Plus(l.Revised).Minus(l.Final)
	h.Final, h.Witness = bounded(h.Final.Plus(l.Final)), bounded(h.Witness.Plus(l.Witness))
	if l.GapSwarm {
		h.GapSwarms = h.GapSwarms.Plus(exact.One)
	}
	if l.CleanSwarm {
		// Once the raids stop no new opinion comes, so the old one has to fade.
		h.CleanSwarms, h.Regular = h.CleanSwarms.Plus(exact.One), h.Regular-h.Regular/16
	}
	if h.GapSwarms.Plus(h.CleanSwarms) > rememberedMax {
		h.GapSwarms, h.CleanSwarms = h.GapSwarms/2, h.CleanSwarms/2
	}
	if l.Regular != 0 {
		h.Regular = h.Regular.Plus(l.Regular.Plus(-h.Regular) / 2)
	}
}

// bounded limits trust, so that a long clean record buys no cover, and doubt, so
// that a member can recover.
func bounded(e Evidence) Evidence {
	const trustMax, suspicionMax = 5 * exact.One, 25 * exact.One
	over := max(0, slices.Max(e[:]).Plus(-suspicionMax))
	for i := range e {
		// Lowering the suspected beliefs together keeps the odds between them.
		e[i] = max(e[i].Plus(-over), min(e[i], 0), -trustMax)
	}
	return e
}

// LearnSize notes what the member claimed in a swarm whose books were closed.
// Trust that was earned on small claims shrinks as the claims grow.
func (h *MemberBelief) LearnSize(claimed int64) {
	size := exact.Log(float64(claimed))
	if h.LogSize == 0 {
		h.LogSize = exact.Fix(size)
		return
	}
	rise := size - h.LogSize.Float()
	step := float64(rise * exact.Clamp(exact.Exp(rise)/4, 1.0/64, 0.5))
	h.LogSize = h.LogSize.Plus(exact.Fix(step))
	for i, value := range h.Final {
		if value < 0 && step > 0 {
			h.Final[i] = exact.Fix(value.Float() * exact.Exp(-step))
		}
	}
}
