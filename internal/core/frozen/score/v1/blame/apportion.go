package blame

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/exact"
)

// Apportion sets each claim's Likelihood and Posterior, in time linear in their number.
func Apportion(claims []Claim, gap *Gap) {
	unknown := unknownLeecher(claims)
	for i := range claims {
		c := &claims[i]
		c.Likelihood = c.fits(gap, unknown(i))
		c.Posterior = c.Prior.Times(c.Likelihood).Normalized()
	}
	balanced := gap.Bytes <= gap.scale()
	// Where the totals balance and all look honest, the swarm effect cannot change a thing.
	if !balanced || slices.ContainsFunc(claims, func(c Claim) bool { return c.Posterior[Honest] < 0.7 && !c.Suspected }) {
		weighSwarmEffect(claims, swarmEffect(claims, gap))
	}
	if !balanced {
		convolve(claims, gap)
		return
	}
	for i := range claims {
		claims[i].update(claims[i].alone(gap))
	}
}

// weighSwarmEffect applies a swarm's tilt. Only part of a bad one follows a member to
// other swarms, and none of a good one.
func weighSwarmEffect(claims []Claim, oddsShift float64) {
	const followingMax = 1.5
	here, elsewhere := tilted(oddsShift), tilted(exact.Clamp(oddsShift, 0, followingMax))
	for i := range claims {
		c := &claims[i]
		if oddsShift > 0 || !c.Suspected {
			c.Posterior = c.Posterior.Times(here).Normalized()
		}
		if c.Newcomer {
			c.Likelihood = c.Likelihood.Times(elsewhere)
		}
	}
}

func (c *Claim) update(likelihood Weights) {
	c.Likelihood, c.Posterior = c.Likelihood.Times(likelihood), c.Posterior.Times(likelihood).Normalized()
}

// alone returns the likelihood of totals that balance, where nobody else has
// anything to explain.
func (c *Claim) alone(gap *Gap) Weights {
	var likelihood Weights
	scale := gap.scale()
	for level := range likelihood {
		fake := c.fake(level)
		width := fake.high - fake.low + scale
		likelihood[level] = gap.within(gap.Bytes-fake.middle(), width) * scale / width
	}
	return likelihood
}

// tilted favours each level by e^(tilt × its false share).
func tilted(oddsShift float64) Weights {
	var w Weights
	for level := range w {
		w[level] = exact.Exp(float64(oddsShift * (1 - TrueShare(level))))
	}
	return w
}

// swarmEffect estimates how much likelier cheating is in this swarm than the priors
// say. Cheats come in groups, and a model of independent members would blame a
// ring's whole gap on the few largest claims.
func swarmEffect(claims []Claim, gap *Gap) float64 {
	const rounds, priorVariance = 9, 4
	fakes := make([]Weights, len(claims))
	for i := range claims {
		for level := range Levels {
			fakes[i][level] = claims[i].fake(level).middle()
		}
	}
	middle, spread := gap.innocent()
	// A surplus could hide false bytes, so it says less than balance does.
	unexplained := max(0, gap.Bytes-middle)
	surplus := min(0, gap.Bytes)
	low, high := -8.0, 8.0
	for range rounds {
		oddsShift := float64((low + high) / 2)
		lean := tilted(oddsShift)
		missing, slope, variance := unexplained, 0.0, float64(spread*spread)+float64(surplus*surplus)
		for i := range claims {
			w := claims[i].Posterior.Times(lean).Normalized()
			mean := w.dot(&fakes[i])
			missing -= mean
			for level, weight := range w {
				deviation := fakes[i][level] - mean
				pull := float64(weight * deviation)
				variance += float64(pull * deviation)
				slope -= float64(pull * TrueShare(level))
			}
		}
		// The gap's pull on the tilt is set against a normal prior's.
		if missing*slope/variance > oddsShift/priorVariance {
			low = oddsShift
		} else {
			high = oddsShift
		}
	}
	return float64((low + high) / 2)
}
