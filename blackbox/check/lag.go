package check

import (
	"math"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// FinalizationLag returns the longest that a verdict was still missing from its member's history after it
// was due, and how many pages had a verdict yet to come. It leaves out witnessed swarms, which may wait
// for reports, and windows that a fault touched. It is a target and no promise, so it fails no run.
func FinalizationLag(r *record.Record, faults []record.Fault) (lag time.Duration, pages int) {
	x := newRun(r, faults, 0)
	witnessed := groupBy(r.Trials, func(t record.Trial) int32 { return t.Torrent })
	audited := groupBy(r.Audited, func(a record.Audited) int32 { return a.Member })
	const none = record.Time(math.MaxInt64)
	for member, history := range x.history {
		// oldest[n] is the start of the oldest window among the verdicts after number n.
		oldest := make([]record.Time, len(history)+1)
		oldest[len(history)] = none
		for n := len(history) - 1; n >= 0; n-- {
			oldest[n] = oldest[n+1]
			if verdict, seen := history[n+1]; seen && witnessed[verdict.Torrent] == nil && audited[member] == nil {
				oldest[n] = min(oldest[n], verdict.WindowStart)
			}
		}
		for _, page := range x.pages[member] {
			start := oldest[min(page.After+len(page.Verdicts), len(history))]
			if start != none && len(page.Verdicts) < pageVerdictsMax && calm(faults, record.Span{From: start, To: page.To}) {
				lag, pages = max(lag, page.From.Sub(start)-r.Due()), pages+1
			}
		}
	}
	return lag, pages
}
