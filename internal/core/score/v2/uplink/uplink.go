// Package uplink is the check that compares a claim's speed with a plausible one.
//
// Honest rates span four orders of magnitude, so no estimate from the claims resists a
// ring of 40%. The centre therefore comes from what the swarm received, which a ring
// cannot move, and only the spread from the claims, by their median absolute deviation.
package uplink

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/robust"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// Upload is a member's claims in one swarm.
type Upload struct {
	Bytes float64
	// Ms is the time that they span. The caller lengthens a short one, which an announce's
	// own delay can shrink to nothing.
	Ms float64
}

// LogRate returns the log of the bytes a second.
func (u Upload) LogRate() float64 { return exact.Log(max(1, u.Bytes*1000/max(1, u.Ms))) }

// Impossible reports whether no client could have sent it. Without this a lone seeder
// would be its own baseline.
func (u Upload) Impossible() bool {
	// Chosen: 40 Gbit/s in one torrent, kept up for a minute or more.
	const bytesPerMsMax, spanMsMin = 5e6, 60_000
	return u.Bytes > bytesPerMsMax*max(u.Ms, spanMsMin)
}

// The standard deviation of log rates in a swarm. Measured: recordings have 1.2 to 1.4.
const usualSpread, spreadMin, spreadMax = 1.4, 0.3, 1.5

// Baseline describes the honest rates among uploads that really sent a number of bytes together.
func Baseline(uploads []Upload, sent float64) evidence.Baseline {
	const ownSpreadFrom = 100 // fitted: the members that it takes to trust their spread by half
	const logRateMin = 8      // chosen: 3 kB/s is plausible for anyone, in any swarm
	total, logs := Upload{Bytes: sent}, make([]float64, len(uploads))
	for i, u := range uploads {
		total.Ms, logs[i] = total.Ms+u.Ms, u.LogRate()
	}
	members, own := float64(len(logs)), exact.Clamp(robust.Sort(logs).Spread(), spreadMin, spreadMax)
	// A log-normal's median lies below its mean, though less so in a small sample.
	skew := float64(usualSpread*usualSpread/2*max(0, members-1)) / (members + 3)
	return evidence.Baseline{
		LogRate: exact.Fix(max(logRateMin, total.LogRate()-skew)),
		Spread:  exact.Fix((float64(members*own) + ownSpreadFrom*spreadMax) / (members + ownSpreadFrom)),
	}
}

// Residual returns, in units of the spread, how far a member's speed lies above the
// plausible one: the swarm's, or more if it has proved that it can.
func Residual(u Upload, baseline evidence.Baseline, prior *evidence.Prior) float64 {
	// A best rate lies above the usual one, and a total over all torrents above that in one. Fitted.
	const bestOverUsual, totalOverOne = exact.One, 2 * exact.One
	speed := max(u.LogRate(), prior.TotalLogRate.Plus(-totalOverOne).Float())
	return (speed - max(baseline.LogRate, prior.ProvenLogRate.Plus(-bestOverUsual)).Float()) / max(1, baseline.Spread).Float()
}

// Likelihood says how well each level explains a residual among a crowd of uploaders.
//
// In a small swarm the baseline's sampling error makes the tails heavy, so that a seedbox
// among slow peers is only mildly surprising. A crowd shows its own tails, and there a wild
// rate says much. A modest one never says much, since a cheat chooses it.
func Likelihood(residual float64, baseline evidence.Baseline, crowd float64) belief.Weights {
	const ( // all fitted
		modestMin, wildMax                 = 0.8, 1e5
		freedomMin, freedomMax, perFreedom = 7, 107, 100
		// The density of a faker's rate, which can be anything, alone and in a large crowd.
		fakerAlone, fakerInCrowd, halfCrowd = 0.3, 1.2, 500
	)
	freedom := min(freedomMax, freedomMin+crowd/perFreedom)
	honest := belief.Student(residual, freedom)
	likelihood := belief.Even
	for level := belief.Honest + 1; level < belief.Faker; level++ {
		likelihood[level] = max(modestMin, belief.Student(residual+belief.LogShares[level]/baseline.Spread.Float(), freedom)/honest)
	}
	faker := fakerAlone + float64(fakerInCrowd*crowd)/(crowd+halfCrowd)
	if residual > 0 {
		faker /= honest
	}
	likelihood[belief.Faker] = max(1, likelihood[belief.Faker-1], faker)
	likelihood[belief.Honest] = max(1, likelihood[belief.Faker]/wildMax)
	return likelihood
}
