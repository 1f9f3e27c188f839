package belief

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
)

// A claim is at one of a few levels, from Honest, which is all true, to Faker, which
// sent nothing.
const (
	Honest = 0
	Faker  = Levels - 1
	Levels = len(evidence.Likelihoods{}) + 1
)

// Range is the values from Low to High.
type Range struct{ Low, High float64 }

// Middle returns the mean of the two ends.
func (r Range) Middle() float64 { return float64((r.Low + r.High) / 2) }

// TrueShares says how much of a claim is true at each level. Derived: the levels between
// hold inflation by about 1.3, 2, 3 to 5, and 11 times.
var TrueShares = [Levels]Range{{1, 1}, {0.62, 0.94}, {0.38, 0.62}, {0.16, 0.38}, {0.03, 0.16}, {0, 0}}

// LogShares holds the log of each level's middle share, with a floor for a faker's.
var LogShares = Each(func(level int) float64 { return max(-4, exact.Log(TrueShares[level].Middle())) })

// Weights gives each level a probability or a likelihood.
type Weights [Levels]float64

// Even is the likelihood of data that says nothing.
var Even = Weights{1, 1, 1, 1, 1, 1}

// Each returns the weights that a function gives to the levels.
func Each(weight func(level int) float64) (w Weights) {
	for level := range w {
		w[level] = weight(level)
	}
	return w
}

// Times returns the product at each level.
func (w Weights) Times(other Weights) Weights {
	return Each(func(level int) float64 { return float64(w[level] * other[level]) })
}

// Dot returns the sum of the products.
func (w *Weights) Dot(other *Weights) (sum float64) {
	for level, weight := range w {
		sum += float64(weight * other[level])
	}
	return sum
}

// Normalized returns weights that sum to one.
func (w Weights) Normalized() Weights {
	total := w.Dot(&Even)
	return Each(func(level int) float64 { return w[level] / total })
}

// OddsFalse returns the odds of all the other levels against Honest.
func (w *Weights) OddsFalse() (odds float64) {
	for _, weight := range w[Honest+1:] {
		odds += weight
	}
	return odds / max(w[Honest], 1e-30)
}

// weightsOf turns log-likelihoods into likelihoods, of which the largest is one.
func weightsOf(logs evidence.Likelihoods) Weights {
	const depthMax = 60 // derived: keeps products of a few of them far from underflow
	top := max(0, slices.Max(logs[:]))
	return Each(func(level int) float64 {
		below := -top
		if level != Honest {
			below = logs[level-1].Plus(-top)
		}
		return exact.Exp(max(-depthMax, below.Float()))
	})
}

// Student is proportional to the density of Student's t, and is never zero. Its heavy
// tails bound the pull of any one residual.
func Student(z, freedom float64) float64 {
	return exact.Exp(max(-200, -(freedom+1)/2*exact.Log(1+float64(z*z)/freedom)))
}
