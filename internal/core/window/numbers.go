package window

import (
	"iter"
	"slices"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// numberRun is the reports of one session that have consecutive numbers, and the time that they span.
type numberRun struct {
	firstSeq, lastSeq uint64
	model.Period
}

func (r *numberRun) Code(c *codec.Coder) {
	codec.Uint(c, &r.firstSeq)
	codec.Uint(c, &r.lastSeq)
	r.Period.Code(c)
}

// numberRuns is a set of report numbers, in order. It shows the missing reports that
// periods do not: one that covers no time, or one during which the clock was set back.
type numberRuns []numberRun

// find returns the first run that does not end before seq, and whether seq is in it.
func (runs numberRuns) find(seq uint64) (int, bool) {
	i := sort.Search(len(runs), func(i int) bool { return runs[i].lastSeq >= seq })
	return i, i < len(runs) && runs[i].firstSeq <= seq
}

// lacks is false for every number if none has been recorded.
func (runs numberRuns) lacks(seq uint64) bool {
	_, found := runs.find(seq)
	return len(runs) > 0 && !found
}

// with returns the set with a report's number added. It never writes to runs.
func (runs numberRuns) with(report *model.WitnessReport) numberRuns {
	first, found := runs.find(report.Seq)
	if found {
		return runs
	}
	end, run := first, numberRun{report.Seq, report.Seq, report.Period}
	if first > 0 && runs[first-1].lastSeq+1 == report.Seq {
		first--
		run.firstSeq, run.FromMs = runs[first].firstSeq, runs[first].FromMs
	}
	if end < len(runs) && runs[end].firstSeq == report.Seq+1 {
		run.lastSeq, run.ToMs = runs[end].lastSeq, runs[end].ToMs
		end++
	}
	return slices.Concat(runs[:first], numberRuns{run}, runs[end:])
}

// skips yields the start of each run that follows missing numbers, and leaves no time for them.
func (runs numberRuns) skips() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for i := 1; i < len(runs); i++ {
			if runs[i].FromMs <= runs[i-1].ToMs && !yield(runs[i].FromMs) {
				return
			}
		}
	}
}

func (runs numberRuns) skipsAny() bool {
	for range runs.skips() {
		return true
	}
	return false
}
