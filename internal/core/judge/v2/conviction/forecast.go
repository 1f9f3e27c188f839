package conviction

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// medianTrials is how many usable trials give the multiple that a bet is on.
	medianTrials = 5
	// multiplesMax bounds those that are kept. It is chosen so that medianTrials remain
	// when all of a member's trials at one time ended after the next to be judged opened.
	multiplesMax = 128
	// armedMax bounds the swarms in which the next trial is a bet.
	armedMax = 256
	// perMillion is the unit of a stored multiple.
	perMillion = 1e6
)

// forecast says whether a trial is a bet, and on which multiple. Both answers rest on trials
// that ended before it opened, so neither can depend on its draw. A trial has ended only once
// its report has come too: until then a lying host can choose whether it counts. A trial with a
// lower number may end later, and an enemy could use that to have something forgotten. So where
// a bound makes the forecast forget what a bet might need, that bet is lost.
type forecast struct {
	multiples []multiple       // of usable trials, in order of their end
	armed     []model.InfoHash // where the last finished trial was usable, oldest first
}

type multiple struct {
	millionths int64
	endedAtMs  int64
}

func (m *multiple) Code(c *codec.Coder) {
	codec.Int(c, &m.millionths)
	codec.Int(c, &m.endedAtMs)
}

// endedBy returns how many of the multiples are of trials that had ended at a time. The
// announce that ends one trial can open the next, so the same millisecond counts.
func (f *forecast) endedBy(atMs int64) int {
	n, _ := slices.BinarySearchFunc(f.multiples, atMs+1, func(m multiple, atMs int64) int { return cmp.Compare(m.endedAtMs, atMs) })
	return n
}

// expect returns zero, which nothing matches, for a bet whose multiple is forgotten.
func (f *forecast) expect(swarm model.InfoHash, openedAtMs int64) (expected float64, isBet bool) {
	n := f.endedBy(openedAtMs)
	if !slices.Contains(f.armed, swarm) {
		return 0, false
	}
	if n == 0 || n < medianTrials && len(f.multiples) == multiplesMax {
		return 0, true
	}
	last := slices.SortedFunc(slices.Values(f.multiples[max(0, n-medianTrials):n]), func(a, b multiple) int {
		return cmp.Compare(a.millionths, b.millionths)
	})
	return float64(last[(len(last)-1)/2].millionths+last[len(last)/2].millionths) / (2 * perMillion), true
}

// learn follows a finished trial, and reports whether it forgot a swarm in which a bet was due.
func (f *forecast) learn(swarm model.InfoHash, value float64, usable bool, endedAtMs int64) (forgot bool) {
	f.armed = slices.DeleteFunc(slices.Clone(f.armed), func(key model.InfoHash) bool { return key == swarm })
	if !usable {
		return false
	}
	forgot = len(f.armed) == armedMax
	f.armed = newest(append(f.armed, swarm), armedMax)
	added := multiple{int64(value * perMillion), endedAtMs}
	f.multiples = newest(slices.Insert(slices.Clip(f.multiples), f.endedBy(endedAtMs), added), multiplesMax)
	return forgot
}

func newest[T any](items []T, most int) []T { return items[max(0, len(items)-most):] }
