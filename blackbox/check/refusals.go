package check

import (
	"cmp"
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

// answersInTime also catches a node that has died by itself. Broken connections are left to keepsConnections.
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

// keepsConnections excuses a broken connection only if its own node was down at some time since it was made.
func (x *run) keepsConnections(result *Result) {
	outages := x.outages()
	for _, attempt := range slices.Concat(x.Attempts, x.Readiness) {
		since := cmp.Or(attempt.Connected, attempt.From)
		excused := slices.ContainsFunc(outages[int(attempt.Node)], func(s record.Span) bool { return s.From <= attempt.To && since <= s.To })
		if !excused {
			result.expect(attempt.Outcome != record.Broken, func() string { return fmt.Sprintf("%+v", attempt) })
		}
	}
}

// outages returns when each node was down. That lasts until it answers again, since
// the TLS process of a killed node may accept connections for a moment longer.
func (x *run) outages() map[int][]record.Span {
	outages := map[int][]record.Span{}
	for _, fault := range x.faults {
		for _, node := range fault.Down {
			back := fault.To.Add(recovery)
			for _, a := range x.Readiness {
				if int(a.Node) == node && a.From > fault.To && (a.Outcome == record.Served || a.Outcome == record.TryAgain) {
					back = min(back, a.To)
				}
			}
			outages[node] = append(outages[node], record.Span{From: fault.From, To: back})
		}
	}
	return outages
}

func (x *run) noSurprises(result *Result) {
	result.Cases = len(x.Attempts) - len(x.Surprises)
	for _, surprise := range x.Surprises {
		result.expect(false, func() string { return fmt.Sprintf("%+v", surprise) })
	}
}
