package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

type state uint8

const (
	stateOpen state = iota
	stateStopped
	stateEnded // over, though no stopped came
)

type runFlags uint8

const (
	// flagArmed: a started has arrived in mid-run, so a run may have begun.
	flagArmed runFlags = 1 << iota
	// flagInferred: the run was opened on evidence, and has not risen since.
	flagInferred
	// flagQuiet: for one grace after changedAtMs announces are held back, because
	// stragglers of the previous run may still arrive.
	flagQuiet
	// flagKeyed: the era was opened by a new key.
	flagKeyed
	// flagRotates: the client has changed its key within a run.
	flagRotates

	flagsLasting = flagKeyed | flagRotates
)

// run is the state of the rule for announces without seq.
type run struct {
	uploaded    int64
	downloaded  int64
	changedAtMs int64 // the last rise, stop or arming
	leftAtStart rough
	state       state
	flags       runFlags
	runs        uint8 // wraps; only a change matters
}

func (r *run) code(c *codec.Coder) {
	codec.Int(c, &r.uploaded)
	codec.Int(c, &r.downloaded)
	codec.Int(c, &r.changedAtMs)
	codec.Uint(c, &r.leftAtStart)
	small := [...]byte{byte(r.state), byte(r.flags), r.runs}
	codec.Fixed(c, small[:])
	if c.Decoding() {
		r.state, r.flags, r.runs = state(small[0]), runFlags(small[1]), small[2]
	}
}

func (r *run) above(a *model.Announce) bool {
	return sequence.Fell(a.Uploaded, a.Downloaded, r.uploaded, r.downloaded)
}

func (r *run) armed() bool { return r.flags&flagArmed != 0 }

func (r *run) touch(nowMs int64) {
	r.flags &^= flagQuiet
	r.changedAtMs = nowMs
}

// observe applies one announce. dup says that its fingerprint was seen before.
func (r *run) observe(a *model.Announce, dup bool, at Time) Outcome {
	lower := r.above(a)
	atMarks := a.Uploaded == r.uploaded && a.Downloaded == r.downloaded
	// Before anything was counted a restart cannot lower the counters, though the
	// stopped that it overtook may still bring some.
	overtakes := startsAtZero(a) && atMarks && r.state == stateOpen && at.NowMs-r.changedAtMs > at.GraceMs
	if a.Event == model.EventStarted && lower || overtakes {
		r.flags |= flagArmed
		r.touch(at.NowMs)
		if !dup && lower && startsAtZero(a) && roughly(a.Left) < r.leftAtStart && r.state == stateOpen {
			r.state = stateEnded
		}
	}
	switch {
	case dup && atMarks:
		return Outcome{Age: Repeated}
	case dup && r.armed():
		return Outcome{Age: Ambiguous}
	case dup:
		return Outcome{Age: Stale}
	case a.Event == model.EventStarted && atMarks && !overtakes:
		r.flags &^= flagArmed
		r.state = stateOpen
	}
	runs, recent := r.runs, at.NowMs-r.changedAtMs <= at.GraceMs
	if !r.assignRun(a, lower, recent, at.NowMs) {
		return Outcome{Age: Ambiguous}
	}
	out := r.raise(a, at.NowMs)
	if r.runs != runs && recent {
		r.flags |= flagQuiet
	}
	return out
}

// assignRun decides which run a never-seen announce belongs to, and opens a new
// one if need be. It returns false to hold the announce back, which loses
// nothing once another follows.
func (r *run) assignRun(a *model.Announce, lower, recent bool, nowMs int64) bool {
	switch {
	case !r.armed():
		return r.flags&flagQuiet == 0 || !recent
	case r.uploaded|r.downloaded != 0 && (lower || r.state == stateStopped || r.state == stateEnded && !recent):
		if recent && a.Event != model.EventStopped {
			return false
		}
		r.open(model.Add(a.Left, a.Downloaded), nowMs)
		r.flags |= flagInferred
	case !recent:
		r.flags &^= flagArmed
	}
	return true
}

func (r *run) open(left, nowMs int64) {
	*r = run{leftAtStart: roughly(left), changedAtMs: nowMs, flags: r.flags & flagsLasting, runs: r.runs + 1}
}

func (r *run) raise(a *model.Announce, nowMs int64) Outcome {
	out := Outcome{
		Uploaded: max(0, a.Uploaded-r.uploaded), Downloaded: max(0, a.Downloaded-r.downloaded), Age: Newest,
	}
	lower := r.above(a)
	if lower {
		out.Age = Ambiguous
	}
	if out.Uploaded > 0 || out.Downloaded > 0 {
		r.uploaded += out.Uploaded
		r.downloaded += out.Downloaded
		r.touch(nowMs)
		if r.state == stateStopped {
			r.state = stateOpen
		}
		out.AfterReset = r.flags&flagInferred != 0
		r.flags &^= flagInferred
	}
	if a.Event == model.EventStopped && !lower {
		r.state = stateStopped
		r.touch(nowMs)
	}
	return out
}
