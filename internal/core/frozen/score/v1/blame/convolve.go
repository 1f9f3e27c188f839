package blame

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/exact"
)

// bins is how finely the false bytes are summed. Sharing a value between its two
// nearest bins blurs the sum by up to a fifth of the gap, which also keeps the
// result from leaning too hard on the model.
const bins = 32

// grid is a function of the false bytes so far. Its last bin stands for all that
// lies beyond.
type grid [bins]float64

// convolve weighs each claim against every way in which the others could make up
// the rest of the gap. It is the forward-backward algorithm on the running sum
// of false bytes.
func convolve(claims []Claim, gap *Gap) {
	width := (float64(1.15*gap.Bytes) + float64(5*gap.scale())) / (bins - 1)
	// after[i] is the likelihood of the gap, given the sum up to and with claim i.
	after := make([]grid, len(claims))
	var rest grid
	for bin := range rest {
		rest[bin] = gap.within(gap.Bytes-float64(float64(bin)*width), width)
	}
	rest[bins-1] = gap.within(gap.Bytes-float64(2*bins*width), width)
	var steps kernel
	for i := len(claims) - 1; i >= 0; i-- {
		after[i] = rest
		steps.set(&claims[i], width)
		rest = steps.pull(&rest)
	}
	before := grid{1}
	for i := range claims {
		steps.set(&claims[i], width)
		claims[i].update(steps.weigh(&before, &after[i]))
		before = steps.push(&before)
	}
}

// kernel is the distribution of one claim's false bytes, in bins.
type kernel struct {
	byLevel [bins]Weights
	overall grid
	length  int
}

func (k *kernel) set(c *Claim, width float64) {
	k.length = int(min(bins, (c.Most-c.Least)/width+2))
	clear(k.byLevel[:k.length])
	for level := range Levels {
		fake := c.fake(level)
		low := min(fake.low/width, bins)
		high := max(fake.high/width, low+1e-4)
		left := 1.0
		bin := min(int(low), k.length-1)
		for ; bin < k.length-1 && float64(bin) < high; bin++ {
			share := (tent(high-float64(bin)) - tent(low-float64(bin))) / (high - low)
			k.byLevel[bin][level], left = share, left-share
		}
		k.byLevel[bin][level] = max(0, left)
	}
	for bin := range k.length {
		k.overall[bin] = c.Posterior.dot(&k.byLevel[bin])
	}
}

// tent integrates the triangle that shares a value between its two nearest bins.
func tent(x float64) float64 {
	x = exact.Clamp(x, -1, 1)
	return x - float64(x*math.Abs(x)/2)
}

// shifted returns the sum of f(x)·g(x+shift).
func shifted(f, g *grid, shift int) float64 {
	var sum float64
	for bin := range f {
		sum += float64(f[bin] * g[min(bin+shift, bins-1)])
	}
	return sum
}

func (k *kernel) weigh(before, after *grid) Weights {
	likelihood := Weights{1e-12, 1e-12, 1e-12, 1e-12, 1e-12, 1e-12}
	for shift := range k.length {
		fit := shifted(before, after, shift)
		for level, share := range &k.byLevel[shift] {
			likelihood[level] += float64(share * fit)
		}
	}
	return likelihood
}

// pull and push mix shifted copies with weights that sum to one, so their
// results stay in range however many claims there are.
func (k *kernel) pull(after *grid) (mixed grid) {
	for shift, share := range k.overall[:k.length] {
		for bin := range mixed {
			mixed[bin] += float64(share * after[min(bin+shift, bins-1)])
		}
	}
	return mixed
}

func (k *kernel) push(before *grid) (mixed grid) {
	for shift, share := range k.overall[:k.length] {
		for bin := range before {
			mixed[min(bin+shift, bins-1)] += float64(share * before[bin])
		}
	}
	return mixed
}
