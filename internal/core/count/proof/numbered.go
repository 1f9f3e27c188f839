package proof

import (
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func numbersAfter(seq uint64, l *Reading) *sequence.Numbers {
	last := sequence.Step{Last: seq, Uploaded: l.Uploaded, Downloaded: l.Downloaded, Left: l.Left}
	if l.Stopped {
		last.Kind = sequence.Kind(model.EventStopped)
	}
	return sequence.After(last)
}

func stepOf(a *model.Announce, h habit) sequence.Step {
	step := sequence.Step{
		First: a.Seq, Last: a.Seq, Uploaded: a.Uploaded, Downloaded: a.Downloaded, Left: a.Left, Kind: sequence.Kind(a.Event) | sequence.Exact,
	}
	if a.Event == model.EventStarted || a.Event == model.EventPaused || a.Event == model.EventStopped {
		step.Kind |= sequence.MayStart
	}
	if h != unmeasured {
		step.Kind |= sequence.Resets
	}
	if a.Corrupt > 0 {
		step.Kind |= sequence.Wasteful
	}
	return step
}

// ExtraSteps returns how many steps r keeps behind missing numbers, beyond sequence.WaitingMin.
func (r *Record) ExtraSteps() int {
	if r.numbers == nil {
		return 0
	}
	return r.numbers.ExtraSteps()
}

// observeNumbered counts an announce with seq, which needs no receipt.
func (r *Record) observeNumbered(a *model.Announce, q *request, at Arrival, out *Outcome) {
	r.series = series{}
	if r.numbers == nil && r.latest.ChangedAtMs == 0 {
		r.numbers = sequence.Unheard()
	} else if r.numbers == nil {
		r.numbers = numbersAfter(0, &r.latest)
	}
	if out.Forgotten = r.numbers.Forgot(a.Seq); out.Forgotten {
		return
	}
	if a.Seq > r.numbers.Last() {
		out.Age = Newest
	}
	if at.Crowded {
		r.numbers.StopGrowing()
	}
	rise := r.numbers.Observe(stepOf(a, q.habit), at.NowMs, numberWaitMs(at.Policy), at.Policy)
	r.paid, out.Inferred = r.paid.plus(Pair{rise.Uploaded, rise.Downloaded}), rise.Opened && a.Event != model.EventStarted
	if at.Policy.Follows(model.WaitsEnd) {
		out.Pending = r.Waiting()
	}
	// Should the client go on without seq, it does so from here.
	if out.Age == Newest {
		r.factCount, r.facts[0] = 1, q.fact
		r.facts[0].total = r.paid.higher(q.counter)
	}
}
