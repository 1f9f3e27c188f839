// Package posterior combines the three checks into a probability for each level of each
// claim. The uplink and witness checks concern one claim, and come in its prior. The
// balance concerns them all: the gap is the sum of their false bytes and honest noise.
//
// Solve first fits a swarm effect, since cheats come in groups. It then weighs each claim
// against every way in which the others could make up the rest of the gap, by the
// forward-backward algorithm on the running sum of false bytes. Its time is linear in
// the number of claims.
package posterior

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// Solve returns one result for each claim.
func Solve(claims []Claim, gap *balance.Gap) []Result {
	const clearlyHonest = 0.7 // fitted
	results, unknownChance := make([]Result, len(claims)), unknownChances(claims)
	noGap, unclear := gap.Bytes <= gap.Scale(), false
	for i := range claims {
		c, r := &claims[i], &results[i]
		*r = Result{Likelihood: belief.Even, Posterior: c.Prior}
		r.update(c.bounds(gap.Copy, unknownChance(i)))
		unclear = unclear || r.Posterior[belief.Honest] < clearlyHonest && !c.Suspected
	}
	if !noGap || unclear {
		applySwarmEffect(claims, results, swarmEffect(claims, results, gap))
	}
	if !noGap {
		convolve(claims, results, gap)
		return results
	}
	// Nobody else has anything to explain.
	for i := range claims {
		results[i].update(belief.Each(func(level int) float64 {
			fake := claims[i].Fake(level)
			width := fake.High - fake.Low + gap.Scale()
			return gap.Near(gap.Bytes-fake.Middle(), width) * gap.Scale() / width
		}))
	}
	return results
}

// applySwarmEffect shifts every claim's odds. Only part of a bad effect follows a member
// to other swarms, and none of a good one.
func applySwarmEffect(claims []Claim, results []Result, effect float64) {
	const followingMax = 1.5 // fitted
	here, elsewhere := shiftsOf(effect), favoured(exact.Clamp(effect, 0, followingMax))
	for i := range claims {
		r := &results[i]
		if effect > 0 || !claims[i].Suspected {
			r.Posterior = r.Posterior.Times(here.of(&claims[i])).Normalized()
		}
		if !claims[i].Repeat && !claims[i].Spared {
			r.Likelihood = r.Likelihood.Times(elsewhere)
		}
	}
}

// shifts is what a swarm effect does to a claim's odds.
type shifts struct{ usual, spared belief.Weights }

func shiftsOf(effect float64) shifts {
	const sparedShare = 0.5 // fitted: with none, a ring whose members take turns shorts the honest
	return shifts{favoured(effect), favoured(min(effect, sparedShare*effect))}
}

func (s *shifts) of(c *Claim) belief.Weights {
	if c.Spared {
		return s.spared
	}
	return s.usual
}

// favoured gives each level e^(effect × its false share).
func favoured(effect float64) belief.Weights {
	return belief.Each(func(level int) float64 { return exact.Exp(float64(effect * (1 - belief.TrueShares[level].Middle()))) })
}

// swarmEffect estimates how much likelier cheating is in this swarm than the priors say.
// A model of independent members would blame a ring's whole gap on the few largest claims.
// It finds, by bisection, the mode under a normal prior and a normal approximation of the gap.
func swarmEffect(claims []Claim, results []Result, gap *balance.Gap) float64 {
	const rounds, effectMax, priorVariance = 9, 8, 4 // the last is fitted
	fakes := make([]belief.Weights, len(claims))
	for i := range claims {
		fakes[i] = belief.Each(func(level int) float64 { return claims[i].Fake(level).Middle() })
	}
	middle, spread := gap.Innocent()
	// A surplus could hide false bytes, so it says less than balance does.
	surplus := min(0, gap.Bytes)
	bracket := belief.Range{Low: -effectMax, High: effectMax}
	for range rounds {
		effect := bracket.Middle()
		shift := shiftsOf(effect)
		unexplained, slope, variance := max(0, gap.Bytes-middle), 0.0, float64(spread*spread)+float64(surplus*surplus)
		for i, fake := range slices.All(fakes) {
			weights := results[i].Posterior.Times(shift.of(&claims[i])).Normalized()
			mean := weights.Dot(&fake)
			unexplained -= mean
			for level, weight := range weights {
				pull := float64(weight * (fake[level] - mean))
				variance += float64(pull * (fake[level] - mean))
				slope -= float64(pull * belief.TrueShares[level].Middle())
			}
		}
		if unexplained*slope/variance > effect/priorVariance {
			bracket.Low = effect
		} else {
			bracket.High = effect
		}
	}
	return bracket.Middle()
}
