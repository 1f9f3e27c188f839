package blame

import (
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/robust"
)

// Attendance tells a ring's members by how often they turn up where there is a
// large gap. A slow member's lies vanish beside a fast one's, so the totals never
// point to it, but it attends like the rest of its ring.
//
// What is often depends on the community, so each such swarm compares the cheats
// that are known by other means with everyone else in it.
type Attendance struct{ cheats, others []float64 }

// attendance sets a member's raids against its other crowds, so that one who
// races in every swarm does not stand out.
func (h *MemberBelief) attendance() float64 {
	const cleanSwarmWeight = 0.3
	return exact.Log((1 + h.GapSwarms.Float()) / (1 + float64(cleanSwarmWeight*h.CleanSwarms.Float())))
}

// Add counts one member of the swarm.
func (r *Attendance) Add(h MemberBelief) {
	const cheatBelow, fakerFrom = 0.25, 0.8
	h.Regular = 0 // or the opinion would feed itself
	if belief := h.Belief(); belief[Honest] > cheatBelow {
		r.others = append(r.others, h.attendance())
	} else if belief[Faker] < fakerFrom {
		r.cheats = append(r.cheats, h.attendance())
	}
}

// Discriminant returns a function from a member's attendance to the log odds
// that it adds, or nil if the swarm has too few of either kind. The estimates are
// robust because the others include the part of the ring that is still unknown.
func (r *Attendance) Discriminant() func(*MemberBelief) exact.Fixed {
	const samplesMin, spreadMin, spreadShare, logOddsMin, logOddsMax = 3, 0.4, 0.7, -1, 5
	if min(len(r.cheats), len(r.others)) < samplesMin {
		return nil
	}
	cheats, others := robust.Sort(r.cheats), robust.Sort(r.others)
	cheat, other := cheats.Huber(cheats.Spread()), others.Huber(others.Spread())
	spread := max(spreadMin, spreadShare*others.Spread())
	return func(h *MemberBelief) exact.Fixed {
		distance := min(h.attendance(), cheat) - float64((cheat+other)/2)
		return exact.Fix(exact.Clamp(max(0, cheat-other)*distance/float64(spread*spread), logOddsMin, logOddsMax))
	}
}
