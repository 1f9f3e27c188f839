// Package robust estimates location and scale from samples of which many may be
// lies. Results are the same on every CPU, and do not depend on the sample's order.
//
// An estimator's breakdown point is the share of a sample that liars need to move
// it without limit. Below that share they still move it, by an amount that grows
// with the honest values' spread. See Huber and Ronchetti, Robust Statistics.
package robust

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/exact"
)

// Sample is a list of values in rising order. Every estimate of an empty one is zero.
type Sample []float64

// Sort turns values into a Sample in place.
func Sort(values []float64) Sample {
	slices.Sort(values)
	return values
}

// Median has a breakdown point of one half.
func (s Sample) Median() float64 {
	if len(s) == 0 {
		return 0
	}
	return float64((s[(len(s)-1)/2] + s[len(s)/2]) / 2)
}

// Spread is the median absolute deviation, scaled to estimate a normal
// distribution's standard deviation. Its breakdown point is one half.
func (s Sample) Spread() float64 {
	const normalScale = 1.4826
	median := s.Median()
	// Deviations rise on both sides of the middle, so merging the sides sorts them.
	below, above := len(s)/2-1, len(s)/2
	var previous, current float64
	for range min(len(s), len(s)/2+1) {
		previous = current
		if below < 0 || above < len(s) && s[above]-median < median-s[below] {
			current, above = s[above]-median, above+1
		} else {
			current, below = median-s[below], below-1
		}
	}
	if len(s)%2 == 1 {
		previous = current
	}
	return float64((previous + current) * (normalScale / 2))
}

// The usual tuning constants, in scales, which keep 95% efficiency on normal data.
const (
	huberCut    = 1.345
	biweightCut = 4.685
)

// Huber returns the location at which the residuals, each cut off at 1.345 scales,
// sum to zero. With a scale from Spread its breakdown point is one half, but
// every liar pulls on it, however far out.
func (s Sample) Huber(scale float64) float64 {
	return s.reweight(s.Median(), huberCut*scale, func(distance float64) float64 { return 1 / max(1, distance) })
}

// Biweight returns Tukey's redescending estimate nearest to anchor. Values more
// than 4.685 scales away have no pull at all. Started from the median its
// breakdown point is one half. Started from an anchor that the liars do not
// control, it ignores even a majority that lies by more than that.
func (s Sample) Biweight(anchor, scale float64) float64 {
	return s.reweight(anchor, biweightCut*scale, func(distance float64) float64 {
		inside := max(0, 1-float64(distance*distance))
		return float64(inside * inside)
	})
}

// reweight repeats a weighted mean until it converges. Distances are in units of reach.
func (s Sample) reweight(location, reach float64, weight func(distance float64) float64) float64 {
	const roundsMax, converged = 50, 1e-4
	for round := 0; round < roundsMax && reach > 0; round++ {
		var pull, total float64
		for _, value := range s {
			w := weight(exact.Clamp(math.Abs(value-location)/reach, 0, 1e300))
			pull, total = pull+float64(w*(value-location)), total+w
		}
		if total == 0 {
			break
		}
		location += pull / total
		if math.Abs(pull/total) < converged*reach {
			break
		}
	}
	return location
}
