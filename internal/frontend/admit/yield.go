package admit

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// yieldMin is the yield below which a node is wasting its link.
	yieldMin = 0.95
	// yieldWeight smooths it over a few readings.
	yieldWeight = 0.3
)

// yield follows the share of announces that are acknowledged.
type yield struct {
	// Since the last Adapt, wasted counts the announces that were shed or waited in vain, and refused those that failed at once.
	wasted, refused atomic.Int64
	// loss has the bits of one less the yield.
	loss atomic.Uint64
}

// ObserveFailure notes how long an admitted request waited before the cluster failed it.
func (g *Gate) ObserveFailure(wait time.Duration) {
	if wait > slowAfter {
		g.yield.wasted.Add(1)
	} else {
		g.yield.refused.Add(1)
	}
}

// Yield returns the share of recent announces that were acknowledged. A shard that is down refuses
// the same share at any load, so its announces count only if no other shard acknowledges any.
func (g *Gate) Yield() float64 { return 1 - math.Float64frombits(g.yield.loss.Load()) }

func (y *yield) adapt(acknowledged int64) {
	wasted, refused := y.wasted.Swap(0), y.refused.Swap(0)
	if acknowledged == 0 {
		wasted += refused
	}
	if acknowledged+wasted == 0 {
		return
	}
	loss := math.Float64frombits(y.loss.Load())
	loss += yieldWeight * (float64(wasted)/float64(acknowledged+wasted) - loss)
	y.loss.Store(math.Float64bits(loss))
}
