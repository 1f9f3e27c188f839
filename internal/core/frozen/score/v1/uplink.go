package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/frozen/score/v1/blame"
	"github.com/lanternhold/lanternhold/internal/core/robust"
)

// logRate returns the log of bytes a second. A short span counts as a longer one,
// because an announce's own delay can shrink it to nothing.
func (w *window) logRate(bytes, activeMs int64) float64 {
	return exact.Log(max(1, float64(bytes)*1000/float64(max(1, activeMs, w.in.Policy.GraceMs()))))
}

// RateResidual returns how far a rate lies above the plausible one: the swarm's, or
// more if the member has proved that it can.
func RateResidual(b evidence.Baseline, logRate float64, provenLogRate exact.Fixed) float64 {
	return (logRate - max(b.LogRate, provenLogRate-exact.One).Float()) / max(1, b.Spread).Float()
}

// Recorded swarms have a spread of 1.2 to 1.4.
const (
	usualSpread          = 1.4
	spreadMin, spreadMax = 0.3, 1.5
)

// swarmBaseline takes its centre from what was received and not from what was
// claimed, so a ring cannot move it. No estimate from the claims resists one of 40%,
// because honest rates are too spread out.
func (w *window) swarmBaseline(ch *accountingPeriod, gap *periodBalance) evidence.Baseline {
	// ownSpreadFrom is how many members it takes to trust their spread by half.
	const ownSpreadFrom = 100
	var activeMs float64
	logs := make([]float64, 0, len(ch.Accounts))
	for i := range ch.Accounts {
		if a := &ch.Accounts[i]; a.Claimed > 0 {
			activeMs, logs = activeMs+float64(max(a.ActiveMs, w.in.Policy.GraceMs())), append(logs, w.logRate(a.Claimed, a.ActiveMs))
		}
	}
	members := float64(len(logs))
	own := exact.Clamp(robust.Sort(logs).Spread(), spreadMin, spreadMax)
	mean := exact.Log(max(1, min(gap.Received, gap.claimed)*1000/max(1, activeMs)))
	// A log-normal's median lies below its mean, though less so in a small sample.
	skew := float64(usualSpread*usualSpread/2*max(0, members-1)) / (members + 3)
	return evidence.Baseline{LogRate: exact.Fix(mean - skew), Spread: exact.Fix((float64(members*own) + ownSpreadFrom*spreadMax) / (members + ownSpreadFrom))}
}

// uplinkLikelihood says how well each level explains a rate with this residual.
//
// In a small swarm the tails are heavy, so that a seedbox among slow peers is only
// mildly surprising. A crowd shows its own tails, and there a wild rate says much.
// A modest one never says much, since a cheat chooses it.
func uplinkLikelihood(residual float64, b evidence.Baseline, members int) blame.Weights {
	const modestMin, wildMax = 0.8, 1e5
	crowd := float64(members)
	freedom := 7 + min(100, crowd/100)
	likelihood, honest := blame.Even, student(residual, freedom)
	for level := 1; level < blame.Faker; level++ {
		likelihood[level] = max(modestMin, student(residual+logShares[level]/b.Spread.Float(), freedom)/honest)
	}
	// A faker's rate can be anything.
	anything := 0.3 + float64(1.2*crowd)/(crowd+500)
	if residual > 0 {
		anything /= honest
	}
	likelihood[blame.Faker] = max(1, likelihood[blame.Faker-1], anything)
	likelihood[blame.Honest] = max(1, likelihood[blame.Faker]/wildMax)
	return likelihood
}

// logShares holds the log of each level's true share, with a floor for a faker's.
var logShares = func() (logs blame.Weights) {
	for level := range logs {
		logs[level] = max(-4, exact.Log(blame.TrueShare(level)))
	}
	return logs
}()

// student is proportional to the density of Student's t, and is never zero.
func student(z, freedom float64) float64 {
	return exact.Exp(max(-200, -(freedom+1)/2*exact.Log(1+float64(z*z)/freedom)))
}
