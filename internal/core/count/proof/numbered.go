package proof

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// numbers is what is kept of a client that numbers its announces with seq.
type numbers struct {
	tally sequence.Tally
	gaps  *sequence.Gaps
}

func numbersAfter(seq uint64, l *Reading) *numbers {
	return &numbers{tally: sequence.Tally{
		Seq: seq, Uploaded: l.Uploaded, Downloaded: l.Downloaded, Left: l.Left, Wanted: model.Add(l.Left, l.Downloaded), Stopped: l.Stopped,
	}}
}

// Code implements codec.Value.
func (n *numbers) Code(c *codec.Coder) {
	t := &n.tally
	codec.Uint(c, &t.Seq)
	for _, v := range [...]*int64{&t.Uploaded, &t.Downloaded, &t.Left, &t.Wanted} {
		codec.Int(c, v)
	}
	codec.Bool(c, &t.Stopped)
	codec.Optional(c, &n.gaps)
}

func (r *Record) observeNumbered(a *model.Announce, q *request, _ Arrival, out *Outcome) {
	step := sequence.Step{First: a.Seq, Last: a.Seq, Uploaded: a.Uploaded, Downloaded: a.Downloaded, Left: a.Left, Kind: sequence.Kind(a.Event) | sequence.Exact}
	if a.Event == model.EventStarted || a.Event == model.EventPaused || a.Event == model.EventStopped {
		step.Kind |= sequence.MayStart
	}
	if q.habit != unmeasured {
		step.Kind |= sequence.Resets
	}
	if a.Corrupt > 0 {
		step.Kind |= sequence.Wasteful
	}
	if r.numbers == nil && r.latest.ChangedAtMs == 0 {
		if r.numbers = numbersAfter(a.Seq, &Reading{a.Uploaded, a.Downloaded, a.Left, q.stopped, 0}); a.Seq > 1 {
			r.numbers.gaps = sequence.BeginAt(step)
		}
		return
	}
	if r.numbers == nil {
		r.numbers = numbersAfter(0, &r.latest)
	}
	n := r.numbers
	result, fresh := sequence.Observe(n.tally, n.gaps, step)
	if fresh && a.Seq > n.tally.Seq {
		out.Age = Newest
	}
	if fresh {
		t := &result.Tally
		n.tally = sequence.Tally{Seq: t.Seq, Uploaded: t.Uploaded, Downloaded: t.Downloaded, Left: t.Left, Wanted: t.Wanted, Stopped: t.Stopped}
		n.gaps, r.paid = result.Gaps, r.paid.plus(Pair{result.Uploaded, result.Downloaded})
	}
}
