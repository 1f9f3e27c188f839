package conviction

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// medianTrials is how many usable trials give the multiple that a bet is on.
	medianTrials = 5
	// multiplesMax bounds those that are kept (derived: medianTrials for the next bet, and one
	// for each result that can wait).
	multiplesMax = waitingMax + medianTrials
	// armedMax bounds the swarms in which the next trial is a bet (chosen: ten times as many
	// as are tried at once).
	armedMax = 256
	// perMillion is the unit of a stored multiple.
	perMillion = 1e6
)

// forecast says whether a trial is a bet, and on which multiple. Both answers rest only on
// trials that had closed before it was numbered, and no clock is needed to tell which had: the
// earlier trials in its own swarm, and those whose results the member's shard already had.
type forecast struct {
	multiples []multiple   // of usable trials, in order of number
	armed     []armedSwarm // oldest first
}

type multiple struct {
	millionths int64
	swarm      model.InfoHash
	// numbered is how many trials had been numbered when this one's result arrived.
	numbered uint64
}

func (m *multiple) Code(c *codec.Coder) {
	codec.Int(c, &m.millionths)
	m.swarm.Code(c)
	codec.Uint(c, &m.numbered)
}

// armedSwarm is one in which the last finished trial was usable.
type armedSwarm struct {
	hash model.InfoHash
	// vacant is the slot that a discarded trial has left to the next one here, or zero.
	vacant uint64
}

func (a *armedSwarm) Code(c *codec.Coder) {
	a.hash.Code(c)
	codec.Uint(c, &a.vacant)
}

// findArmed returns a swarm's index in armed, or -1 if its next trial is no bet.
func (f *forecast) findArmed(swarm model.InfoHash) int {
	return slices.IndexFunc(f.armed, func(a armedSwarm) bool { return a.hash == swarm })
}

func (f *forecast) setVacant(i int, slot uint64) {
	if f.armed[i].vacant != slot {
		f.armed = slices.Clone(f.armed)
		f.armed[i].vacant = slot
	}
}

// expect returns the multiple that a bet is on. It is zero, which nothing matches, if none is known.
func (f *forecast) expect(t *queued) float64 {
	last := make([]int64, 0, medianTrials)
	for i := len(f.multiples) - 1; i >= 0 && len(last) < medianTrials; i-- {
		if m := &f.multiples[i]; m.numbered < t.Number || m.swarm == t.swarm {
			last = append(last, m.millionths)
		}
	}
	if len(last) == 0 {
		return 0
	}
	slices.Sort(last)
	return float64(last[(len(last)-1)/2]+last[len(last)/2]) / (2 * perMillion)
}

// learn follows a finished trial, and reports whether a bound made it forget what a later bet might need.
func (f *forecast) learn(t *queued) (forgot bool) {
	f.armed = slices.DeleteFunc(slices.Clone(f.armed), func(a armedSwarm) bool { return a.hash == t.swarm })
	value, usable := t.Multiple()
	if !usable {
		return false
	}
	f.armed = append(f.armed, armedSwarm{hash: t.swarm})
	f.multiples = append(slices.Clip(f.multiples), multiple{int64(value * perMillion), t.swarm, t.passkeyUse.Numbered})
	f.dropNeedless(t.Number)
	if len(f.armed) <= armedMax && len(f.multiples) <= multiplesMax {
		return false
	}
	// Forgetting half at a time makes it rare.
	f.armed, f.multiples = newest(f.armed, armedMax/2), newest(f.multiples, multiplesMax/2)
	return true
}

// dropNeedless drops the multiples that lie before medianTrials which every later bet may use.
func (f *forecast) dropNeedless(judged uint64) {
	first := len(f.multiples)
	for known := 0; first > 0 && known < medianTrials; {
		first--
		if f.multiples[first].numbered <= judged {
			known++
		}
	}
	f.multiples = f.multiples[first:]
}

func newest[T any](items []T, most int) []T { return items[max(0, len(items)-most):] }
