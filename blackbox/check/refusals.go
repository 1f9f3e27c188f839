package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	answerMax  = 10 * time.Second
	unreadyLag = 2 * time.Second
)

func (x *run) minorityServesNothing(result *Result) {
	cuts := map[int][]record.Fault{}
	for _, fault := range x.faults {
		for _, node := range fault.CutOff {
			cuts[node] = append(cuts[node], fault)
		}
	}
	for _, attempt := range x.Attempts {
		if attempt.Outcome != record.Served && attempt.Outcome != record.TryAgain {
			continue
		}
		for _, fault := range cuts[int(attempt.Node)] {
			if fault.From <= attempt.From && attempt.To <= fault.To {
				result.expect(attempt.Outcome == record.TryAgain, func() string { return fmt.Sprintf("%+v was served during %+v", attempt, fault) })
			}
		}
	}
}

// minorityIsUnready also requires that each node was ready at some time, or a route that always fails would pass.
func (x *run) minorityIsUnready(result *Result) {
	asked := groupBy(x.Readiness, func(a record.Attempt) int { return int(a.Node) })
	for _, fault := range x.faults {
		for _, node := range fault.CutOff {
			everReady := slices.ContainsFunc(asked[node], func(a record.Attempt) bool { return a.Outcome == record.Served })
			for _, a := range asked[node] {
				if fault.From.Add(unreadyLag) <= a.From && a.To <= fault.To && (a.Outcome == record.Served || a.Outcome == record.TryAgain) {
					result.expect(everReady && a.Outcome == record.TryAgain, func() string {
						return fmt.Sprintf("/readyz gave %+v during %+v; ready at any time: %t", a, fault, everReady)
					})
				}
			}
		}
	}
}

// answersInTime also catches a node that has died by itself. A broken
// connection is let pass: a kept one may date from before any earlier restart.
func (x *run) answersInTime(result *Result) {
	for _, attempt := range x.Attempts {
		if attempt.Torrent == record.NoTorrent {
			continue
		}
		answered := attempt.Outcome != record.Unreachable && attempt.Outcome != record.TimedOut && attempt.Length() <= answerMax
		excused := !answered && slices.ContainsFunc(x.faults, func(f record.Fault) bool {
			return touches(f, attempt.Span) && slices.Contains(f.Down, int(attempt.Node))
		})
		if !excused {
			result.expect(answered, func() string { return fmt.Sprintf("%+v", attempt) })
		}
	}
}

func (x *run) noSurprises(result *Result) {
	result.Cases = len(x.Attempts) - len(x.Surprises)
	for _, surprise := range x.Surprises {
		result.expect(false, func() string { return fmt.Sprintf("%+v", surprise) })
	}
}
