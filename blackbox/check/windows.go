package check

import (
	"fmt"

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

// unreported calls visit with each trial's verdict that was seen before the
// witness's reports were complete. The claim spans the missing report, however old that is.
// Only at feature level 1 is a witness excused that may have been given up before the window began.
func (x *run) unreported(visit func(trial record.Trial, verdict peerObservation)) {
	for _, trial := range x.Trials {
		for _, verdict := range x.history[trial.Member] {
			expected := !trial.Level1 || verdict.WindowStart.Add(x.clockSlack) < trial.Joined.From.Add(x.Deadline())
			if verdict.Torrent == trial.Torrent && expected && (trial.Reported == 0 || verdict.at < trial.Reported) {
				visit(trial, verdict)
			}
		}
	}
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
		result.expect(verdict.Kind == record.Insufficient, func() string {
			return fmt.Sprintf("%+v: %+v was seen at %v", trial, verdict.Verdict, verdict.at)
		})
	})
}

// sufficientWithReports is the control of insufficientWithoutReports, which would
// show nothing if the trials at level 2 read insufficient evidence anyway.
func (x *run) sufficientWithReports(result *Result) {
	for _, trial := range x.Trials {
		for _, verdict := range x.history[trial.Member] {
			if verdict.Torrent == trial.Torrent && !trial.Level1 && verdict.Kind != record.Insufficient {
				result.Cases++
			}
		}
	}
	if result.Cases == 0 {
		result.expect(false, func() string { return "every witnessed swarm's verdict reads insufficient evidence" })
	}
}

func (x *run) honestNotGuilty(result *Result) {
	cheats := map[int32]bool{}
	for _, trial := range x.Trials {
		cheats[trial.Member] = cheats[trial.Member] || trial.Cheat
	}
	for member, history := range x.history {
		for _, verdict := range history {
			if !cheats[member] {
				result.expect(verdict.Kind != record.Guilty, func() string { return fmt.Sprintf("member %d: %+v", member, verdict.Verdict) })
			}
		}
	}
}
