package belief

import (
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/robust"
)

// Attendance tells a ring's members by how often they turn up where there is a large gap.
// A slow member's lies vanish beside a fast one's, so the totals never point to it, but it
// attends like the rest of its ring. It is a linear discriminant.
type Attendance struct{ cheats, others, spread float64 }

// attendance sets a member's crowds with a large gap against its other crowds, so that one
// who races in every swarm does not stand out.
func (b *Belief) attendance() float64 {
	const cleanWeight = 0.3 // fitted
	return exact.Log((1 + b.sums.GapSwarms.Float()) / (1 + float64(cleanWeight*b.sums.CleanSwarms.Float())))
}

// FitAttendance compares the cheats of one swarm that are known by other means with everyone
// else in it, since what is often depends on the community. It fails with too few of either.
// The estimates are robust because the others include the part of the ring that is still unknown.
func FitAttendance(members []Belief) (_ Attendance, fitted bool) {
	const cheatBelow, fakerFrom, samplesMin, spreadMin, spreadShare = 0.25, 0.8, 3, 0.4, 0.7 // fitted
	var cheating, other []float64
	for _, b := range members {
		b.sums.Regular = 0 // or the opinion would feed itself
		switch usual := b.Usual(); {
		case usual[Honest] > cheatBelow:
			other = append(other, b.attendance())
		case usual[Faker] < fakerFrom:
			cheating = append(cheating, b.attendance())
		}
	}
	cheats, others := robust.Sort(cheating), robust.Sort(other)
	a := Attendance{cheats.Huber(cheats.Spread()), others.Huber(others.Spread()), max(spreadMin, spreadShare*others.Spread())}
	return a, min(len(cheats), len(others)) >= samplesMin
}

// Opinion returns the log odds that a member's attendance adds, or zero if its belief has about that.
func (a *Attendance) Opinion(b *Belief) exact.Fixed {
	const logOddsMin, logOddsMax = -1, 5 // fitted
	distance := min(b.attendance(), a.cheats) - float64((a.cheats+a.others)/2)
	opinion := exact.Fix(exact.Clamp(max(0, a.cheats-a.others)*distance/float64(a.spread*a.spread), logOddsMin, logOddsMax))
	if max(opinion-b.sums.Regular, b.sums.Regular-opinion) <= exact.One/2 {
		return 0
	}
	return opinion | 1
}
