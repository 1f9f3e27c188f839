package api

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const (
	differencesListedMax = 100
	// A node replays only so much for one request. lanternhold replay --all has no limit.
	replayVerdictsMax = 20_000
	replayWindowsMax  = 200
	// A storm's window takes a core for a second, and the node has announces to serve.
	replayRunsAtOnce = 2
)

// Replay is the result of recomputing from recorded inputs.
type Replay struct {
	Windows     int64    `json:"windows"`
	Verdicts    int64    `json:"verdicts"`
	Draws       int64    `json:"storage_draws,omitempty"`
	Expired     int64    `json:"expired_windows,omitempty" help:"Windows whose inputs are past retention."`
	Differences int64    `json:"differences"`
	Details     []string `json:"details" help:"The first 100 differences."`
}

// Note counts the differences that are not nil.
func (r *Replay) Note(differences ...error) {
	for _, difference := range differences {
		if difference == nil {
			continue
		}
		r.Differences++
		if len(r.Details) < differencesListedMax {
			r.Details = append(r.Details, difference.Error())
		}
	}
}

// ReplayMember recomputes both stages for one member.
var ReplayMember = operation("members.replay", "GET /v1/members/{id}/replay", ScopeReview,
	"Recompute a member's latest 20,000 verdicts, and up to 200 of the windows behind them, the doubtful ones first.",
	func(c call, r *MemberRef) (Replay, error) {
		report, steps, err := c.replayHistory(r)
		if err != nil {
			return report, err
		}
		slices.Reverse(steps)
		slices.SortStableFunc(steps, func(a, b ledger.StoredStep) int { return replayRank(&b) - replayRank(&a) })
		runs := inRuns(steps[:min(len(steps), replayWindowsMax)], new(c.Directory.Policy()))
		for some := range slices.Chunk(runs, replayRunsAtOnce) {
			checks, err := fanout.Each(some, c.replayRun)
			if err != nil {
				return report, err
			}
			for _, check := range checks {
				report.Note(check.differences...)
				report.Windows += check.windows
				report.Expired += check.expired
			}
		}
		err = c.replayDraws(r.ID, &report)
		return report, err
	}, slow)

// replayHistory recomputes the second stage, and returns the steps that had findings.
func (s *Service) replayHistory(member *MemberRef) (report Replay, findings []ledger.StoredStep, _ error) {
	account, err := askLedger(s, member.ID, ledger.GetMember, &member.ID)
	if err != nil {
		return report, nil, err
	}
	request := ledger.HistoryRequest{Member: member.ID, After: verdictsBefore(account.Last, replayVerdictsMax)}
	replayer := ledger.Replayer{Midway: request.After > 0}
	for request.After < account.Last {
		page, err := askLedger(s, member.ID, ledger.History, &request)
		if err != nil {
			return report, nil, err
		}
		if len(page.Steps) == 0 {
			report.Note(fmt.Errorf("the history ends before step %d", account.Last.Steps()))
			break
		}
		report.Note(replayer.Check(&page)...)
		request.After = page.Steps[len(page.Steps)-1].Position
		findings = append(findings, slices.DeleteFunc(page.Steps, func(p ledger.StoredStep) bool { return p.Kind != ledger.StepFinding })...)
	}
	report.Verdicts = replayer.Verdicts
	return report, findings, nil
}

// verdictsBefore returns the place after which a history has the given number of verdicts, or fewer.
func verdictsBefore(end ledger.Position, count uint32) ledger.Position {
	if end.Verdicts() <= count {
		return 0
	}
	return ledger.AfterVerdict(end.Verdicts() - count)
}

func replayRank(step *ledger.StoredStep) int {
	if step.Outcome.Verdict.Credited < step.Outcome.Verdict.Claimed {
		return 1
	}
	return 0
}

// inRuns groups the steps whose windows are replayed from the same record, each group oldest first.
func inRuns(steps []ledger.StoredStep, policy *model.Policy) (runs [][]ledger.StoredStep) {
	slices.SortFunc(steps, func(a, b ledger.StoredStep) int {
		return cmp.Or(a.Finding.InfoHash.Compare(b.Finding.InfoHash), cmp.Compare(a.Finding.WindowStartMs, b.Finding.WindowStartMs))
	})
	var current window.ID
	for _, step := range steps {
		if id := (window.ID{InfoHash: step.Finding.InfoHash, StartMs: window.NeededFromMs(step.Finding.WindowStartMs, policy)}); id != current || runs == nil {
			current, runs = id, append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], step)
	}
	return runs
}

// runCheck is what came of one run of windows.
type runCheck struct {
	windows, expired int64
	differences      []error // nil for a window that is the same
}

// replayRun scores the steps' windows again.
func (c call) replayRun(steps []ledger.StoredStep) (check runCheck, _ error) {
	first := &steps[0].Finding
	request := torrent.RecordedRequest{InfoHash: &first.InfoHash, FromMs: first.WindowStartMs, Limit: len(steps)}
	var absent []ledger.StoredStep
	for replayed, err := range c.replayRecorded(request) {
		if err != nil {
			return check, err
		}
		for startMs := replayed.Inputs.Window.FromMs; len(steps) > 0 && steps[0].Finding.WindowStartMs <= startMs; steps = steps[1:] {
			if steps[0].Finding.WindowStartMs < startMs {
				absent = append(absent, steps[0])
				continue
			}
			check.windows++
			check.differences = append(check.differences, cmp.Or(replayed.Difference, checkGiven(&steps[0], &replayed.Result)))
		}
		if len(steps) == 0 {
			break
		}
	}
	if absent = append(absent, steps...); len(absent) == 0 {
		return check, nil
	}
	keptFromMs, err := fanout.Each(c.Layout.Lineage(first.InfoHash), c.keptFromMs)
	for i := range absent {
		if absent[i].Finding.WindowStartMs < slices.Max(keptFromMs) {
			check.expired++
		} else {
			check.differences = append(check.differences, fmt.Errorf("step %d: its window is missing, and has not expired", absent[i].Position.Steps()))
		}
	}
	return check, err
}

// checkGiven checks that the judge was given the very finding that its window gives.
func checkGiven(step *ledger.StoredStep, result *evidence.Result) error {
	given := &step.Finding
	same := func(f evidence.Finding) bool {
		return f.Member == given.Member && bytes.Equal(codec.Encode(&f), codec.Encode(given))
	}
	if !slices.ContainsFunc(result.Findings, same) {
		return fmt.Errorf("step %d: its finding is not the one that its window gives", step.Position.Steps())
	}
	return nil
}
