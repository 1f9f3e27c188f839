package posterior

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// bins is how finely the false bytes are summed. Fitted: sharing a value between its two
// nearest bins blurs the sum by up to a fifth of the gap, which also keeps the result from
// leaning too hard on the model.
const bins = 32

// grid is a function of the false bytes so far. Its last bin stands for all beyond.
type grid [bins]float64

func convolve(claims []Claim, results []Result, gap *balance.Gap) {
	const gapsCovered, scalesCovered = 1.15, 5 // derived: little of the likelihood lies beyond
	width := (float64(gapsCovered*gap.Bytes) + float64(scalesCovered*gap.Scale())) / (bins - 1)
	var backward grid
	for bin := range bins - 1 {
		backward[bin] = gap.Near(gap.Bytes-float64(float64(bin)*width), width)
	}
	backward[bins-1] = gap.Near(gap.Bytes-float64(2*bins*width), width)

	// after[i] is the likelihood of the gap, given the sum up to and with claim i. Both passes
	// mix shifted copies with weights that sum to one, so they stay in range for any crowd.
	after := make([]grid, len(claims))
	var scratch [bins]belief.Weights
	for i := len(claims) - 1; i >= 0; i-- {
		after[i], backward = backward, grid{}
		for shift, byLevel := range binned(&claims[i], width, &scratch) {
			chance := results[i].Posterior.Dot(&byLevel)
			for bin := range backward {
				backward[bin] += float64(chance * after[i][min(bin+shift, bins-1)])
			}
		}
	}
	forward := grid{1}
	for i := range claims {
		var next grid
		likelihood := belief.Each(func(int) float64 { return 1e-12 })
		for shift, byLevel := range binned(&claims[i], width, &scratch) {
			chance, fit := results[i].Posterior.Dot(&byLevel), 0.0
			for bin, reached := range &forward {
				to := min(bin+shift, bins-1)
				next[to], fit = next[to]+float64(chance*reached), fit+float64(reached*after[i][to])
			}
			for level, share := range byLevel {
				likelihood[level] += float64(share * fit)
			}
		}
		results[i].update(likelihood)
		forward = next
	}
}

// binned returns, for each bin that a claim's false bytes can reach, its probability at each level.
func binned(c *Claim, width float64, scratch *[bins]belief.Weights) []belief.Weights {
	shares := scratch[:int(exact.Clamp((c.Most-c.Least)/width+2, 1, bins))]
	clear(shares)
	for level := range belief.Levels {
		fake := c.Fake(level)
		low := exact.Clamp(fake.Low/width, 0, bins)
		high, rest := max(fake.High/width, low+1e-4), 1.0
		bin := min(int(low), len(shares)-1)
		for ; bin < len(shares)-1 && float64(bin) < high; bin++ {
			shares[bin][level] = (triangleArea(high-float64(bin)) - triangleArea(low-float64(bin))) / (high - low)
			rest -= shares[bin][level]
		}
		shares[bin][level] = max(0, rest)
	}
	return shares
}

// triangleArea integrates the triangle that shares a value between its two nearest bins.
func triangleArea(x float64) float64 {
	x = exact.Clamp(x, -1, 1)
	return float64(x * (1 - float64(math.Abs(x)/2)))
}
