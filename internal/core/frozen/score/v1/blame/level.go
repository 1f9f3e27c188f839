// Package blame estimates who caused the gap between what a swarm's members claim
// to have sent and what the swarm received. It decides credit and suspicion, and
// never a conviction.
//
// Each claim is at one of a few levels of honesty, and each member has a belief:
// the level that its claims are usually at. One swarm seldom shows whose claim is
// false, but the same members meet different company in the next. So a swarm
// takes each member's belief as the other swarms see it, works out exactly what
// its own gap adds, and sends that back as Evidence. This is belief propagation
// on the graph of members and swarms.
package blame

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
)

// The levels run from Honest, whose claim is all true, to Faker, which sent nothing.
const (
	Honest = 0
	Faker  = Levels - 1
	Levels = 6
)

// span is a range of bytes or of shares.
type span struct{ low, high float64 }

func (s span) middle() float64 { return float64((s.low + s.high) / 2) }

// trueShares is how much of a claim is true at each level.
var trueShares = [Levels]span{{1, 1}, {0.62, 0.94}, {0.38, 0.62}, {0.16, 0.38}, {0.03, 0.16}, {0, 0}}

// TrueShare returns the share of a claim that is typically true at a level.
func TrueShare(level int) float64 { return trueShares[level].middle() }

// Weights gives each level a probability or a likelihood.
type Weights [Levels]float64

// Even is the likelihood of data that says nothing.
var Even = Weights{1, 1, 1, 1, 1, 1}

// Times returns the product at each level.
func (w Weights) Times(other Weights) Weights {
	for level := range w {
		w[level] = float64(w[level] * other[level])
	}
	return w
}

// Normalized returns weights that sum to one.
func (w Weights) Normalized() Weights {
	total := w.dot(&Even)
	for level := range w {
		w[level] /= total
	}
	return w
}

// BackedRatio returns the share of a claim that is expected to be true.
func (w Weights) BackedRatio() float64 {
	var ratio float64
	for level, weight := range w {
		ratio += float64(weight * TrueShare(level))
	}
	return ratio
}

func (w *Weights) dot(other *Weights) float64 {
	var sum float64
	for level := range w {
		sum += float64(w[level] * other[level])
	}
	return sum
}

// Evidence is the log-likelihood of each belief after Honest, less Honest's.
type Evidence = evidence.Likelihoods

// Discounted keeps only a share of the evidence against the member.
func Discounted(e Evidence, share float64) Evidence {
	for i, value := range e {
		e[i] = min(value, exact.Fix(value.Float()*share))
	}
	return e
}

// Slight reports whether the evidence is too little to be worth sending.
func Slight(e Evidence) bool {
	for _, value := range e {
		if max(value, -value) > exact.One/8 {
			return false
		}
	}
	return true
}

func weightsOf(e Evidence) Weights {
	const depthMax = 60
	top := max(0, slices.Max(e[:]))
	w := Weights{exact.Exp(max(-depthMax, -top.Float()))}
	for i, value := range e {
		w[i+1] = exact.Exp(max(-depthMax, value.Plus(-top).Float()))
	}
	return w
}
