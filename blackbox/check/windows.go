package check

import (
	"fmt"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

func (x *run) notBeforeDue(result *Result) {
	for member, history := range x.history {
		for _, verdict := range history {
			due := verdict.WindowStart.Add(x.Due())
			result.expect(verdict.at.Add(x.clockSlack) >= due, func() string {
				return fmt.Sprintf("member %d: %+v was seen at %v and is due at %v", member, verdict.Verdict, verdict.at, due)
			})
		}
	}
}

func describeTrial(trial record.Trial, verdict peerObservation) string {
	return fmt.Sprintf("%+v: %+v was seen at %v", trial, verdict.Verdict, verdict.at)
}

func (x *run) inWindow(span record.Span, verdict peerObservation) bool {
	return verdict.WindowStart <= span.From.Add(-x.clockSlack) && span.To.Add(x.clockSlack) < verdict.WindowStart.Add(x.Window)
}

func (x *run) trialVerdicts(visit func(trial record.Trial, verdict peerObservation)) {
	for _, trial := range x.Trials {
		for _, verdict := range x.history[trial.Member] {
			if verdict.Torrent == trial.Torrent && (!trial.Shared || x.inWindow(trial.Claimed, verdict)) {
				visit(trial, verdict)
			}
		}
	}
}

// unreported calls visit with each trial's verdict that was seen before the
// witness's reports were complete. The claim spans the missing report, however old that is.
// Only at feature level 1 is a witness excused that may have been given up before the window began.
func (x *run) unreported(visit func(trial record.Trial, verdict peerObservation)) {
	x.trialVerdicts(func(trial record.Trial, verdict peerObservation) {
		expected := !trial.Level1 || verdict.WindowStart.Add(x.clockSlack) < trial.Joined.From.Add(x.Deadline())
		if expected && (trial.Reported.From == 0 || verdict.at < trial.Reported.From) {
			visit(trial, verdict)
		}
	})
}

func (x *run) waitsForReports(result *Result) {
	x.unreported(func(trial record.Trial, verdict peerObservation) {
		deadline := verdict.WindowStart.Add(x.Due() + x.Deadline())
		result.expect(verdict.at.Add(x.clockSlack) >= deadline, func() string {
			return fmt.Sprintf("%+v: %+v was seen at %v, and its deadline is %v", trial, verdict.Verdict, verdict.at, deadline)
		})
	})
}

func (x *run) insufficientWithoutReports(result *Result) {
	x.unreported(func(trial record.Trial, verdict peerObservation) {
		result.expect(verdict.Kind == record.Insufficient, func() string { return describeTrial(trial, verdict) })
	})
}

// reported calls visit with each verdict of a trial at level 2 that nothing can have lacked: both claims arrived in
// its window, and the reports were acknowledged before the deadline. Below level 3, those of a witness
// whose clock is over 2 s ahead leave the time from its join uncovered, so they are not complete.
func (x *run) reported(visit func(trial record.Trial, verdict peerObservation)) {
	x.trialVerdicts(func(trial record.Trial, verdict peerObservation) {
		inTime := trial.Reported.To != 0 && trial.Reported.To.Add(x.clockSlack) < verdict.WindowStart.Add(x.Due()+x.Deadline())
		uncovered := trial.BelowLevel3 && trial.ClockError > 2*time.Second || trial.JoinRetried
		if !trial.Level1 && !trial.Shared && !uncovered && inTime && x.inWindow(trial.Claimed, verdict) {
			visit(trial, verdict)
		}
	})
}

// sufficientWithReports is the control of insufficientWithoutReports, which would show nothing
// if the same trials read insufficient evidence with their reports too.
func (x *run) sufficientWithReports(result *Result) {
	x.reported(func(trial record.Trial, verdict peerObservation) {
		if !trial.Cheat {
			result.expect(verdict.Kind != record.Insufficient, func() string { return describeTrial(trial, verdict) })
		}
	})
}

func (x *run) honestNotGuilty(result *Result) {
	cheats := map[int32]bool{}
	for _, trial := range x.Trials {
		cheats[trial.Member] = cheats[trial.Member] || trial.Cheat
	}
	for _, a := range x.withRole(record.Inflates) {
		cheats[a.Member] = true
	}
	for member, history := range x.history {
		for _, verdict := range history {
			if !cheats[member] {
				result.expect(verdict.Kind != record.Guilty, func() string { return fmt.Sprintf("member %d: %+v", member, verdict.Verdict) })
			}
		}
	}
}
