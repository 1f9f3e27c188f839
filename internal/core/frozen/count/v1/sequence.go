package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (m *Memory) gaps(r *Record) *sequence.Gaps {
	if r.rare == 0 {
		return nil
	}
	return m.rare.at(r.rare).gaps
}

func (m *Memory) observeNumbered(r *Record, a *model.Announce, nowMs int64) Outcome {
	var out Outcome
	if a.Seq > r.seq {
		out.Age = Newest
	}
	result, fresh := sequence.Observe(
		sequence.Tally{Seq: r.seq, Uploaded: r.uploaded, Downloaded: r.downloaded, Stopped: r.state == stateStopped, Runs: r.runs},
		m.gaps(r),
		sequence.Step{First: a.Seq, Last: a.Seq, Uploaded: a.Uploaded, Downloaded: a.Downloaded, Kind: sequence.Kind(a.Event)},
	)
	if !fresh {
		return out
	}
	if result.Gaps != m.gaps(r) {
		m.rareOf(r).gaps = result.Gaps
		m.trimRare(r)
	}
	all := result.Tally
	out.Uploaded, out.Downloaded = result.Uploaded, result.Downloaded
	out.AfterReset = all.Runs != r.runs && a.Event != model.EventStarted
	changedAtMs := nowMs
	if out.Uploaded|out.Downloaded == 0 && a.Event == model.EventNone {
		changedAtMs = r.changedAtMs
	}
	r.seq = all.Seq
	r.run = run{
		uploaded: all.Uploaded, downloaded: all.Downloaded, leftAtStart: r.leftAtStart, changedAtMs: changedAtMs,
		flags: r.flags & flagsLasting, runs: all.Runs,
	}
	if all.Stopped {
		r.state = stateStopped
	}
	return out
}
