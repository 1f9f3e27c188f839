package count

import (
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func stepOf(x *report, seq uint64) sequence.Step {
	step := sequence.Step{First: seq, Last: seq, Uploaded: x.up, Downloaded: x.down, Kind: sequence.Kind(x.event)}
	if mayStart(x.event) {
		step.Kind |= sequence.MayStart
	}
	return step
}

// exactStep is a step of feature level 3, which depends on nothing that arrived before it.
func exactStep(x *report, a *model.Announce) sequence.Step {
	step := stepOf(x, a.Seq)
	step.Kind, step.Left = step.Kind|sequence.Exact, x.left
	if x.knownToReset {
		step.Kind |= sequence.Resets
	}
	if a.Corrupt > 0 {
		step.Kind |= sequence.Wasteful
	}
	return step
}

func (r *Record) observeNumbered(x *report, a *model.Announce) reading {
	c, seq := &r.counter, a.Seq
	step := stepOf(x, seq)
	if x.level3 {
		step = exactStep(x, a)
	} else if x.down > 0 && x.wanted() == c.wanted {
		step.Kind |= sequence.MayBeOnDisk
	}
	tally := sequence.Tally{
		Seq: r.seq, Uploaded: c.marks.up, Downloaded: c.marks.down, Left: c.left, Wanted: c.wanted, Stopped: c.is(stopped),
	}
	if r.gaps != nil {
		tally.Runs = r.gaps.Runs()
	}
	result, fresh := sequence.Observe(tally, r.gaps, step)
	if !fresh {
		return reading{age: Stale}
	}
	read := reading{rise: amounts{result.Uploaded, result.Downloaded}, opened: result.Tally.Runs != tally.Runs}
	read.afterReset = read.opened && x.event != model.EventStarted
	if seq > r.seq {
		read.age, c.left, c.wanted, r.leftOver = Newest, x.left, x.wanted(), 0
	}
	if read.rise != (amounts{}) || x.event != model.EventNone {
		c.changedAtMs = x.nowMs
	}
	r.seq, r.gaps, r.split = result.Tally.Seq, result.Gaps, nil
	c.marks = amounts{result.Tally.Uploaded, result.Tally.Downloaded}
	c.floor = c.marks
	c.set(stopped, result.Tally.Stopped)
	c.disarm()
	return read
}
