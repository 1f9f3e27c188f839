package api

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	differencesListedMax = 100
	// A node replays only so much for one request. lanternhold replay --all has no limit.
	replayVerdictsMax = 20_000
	replayWindowsMax  = 200
	// A storm's window takes a core for a second, and the node has announces to serve.
	replayWindowsAtOnce = 2
)

// Replay is the result of recomputing from recorded inputs.
type Replay struct {
	Windows     int64    `json:"windows"`
	Verdicts    int64    `json:"verdicts"`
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
		if r.Differences++; len(r.Details) < differencesListedMax {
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
		slices.SortStableFunc(steps, func(a, b ledger.PlacedStep) int { return doubtRank(&b) - doubtRank(&a) })
		for some := range slices.Chunk(steps[:min(len(steps), replayWindowsMax)], replayWindowsAtOnce) {
			checks, err := each(some, c.replayFinding)
			if err != nil {
				return report, err
			}
			for _, check := range checks {
				if report.Note(check.difference); check.expired {
					report.Expired++
				} else {
					report.Windows++
				}
			}
		}
		return report, nil
	})

// replayHistory recomputes the second stage, and returns the steps that had findings.
func (s *Service) replayHistory(member *MemberRef) (report Replay, findings []ledger.PlacedStep, _ error) {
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
		request.After = page.Steps[len(page.Steps)-1].Place
		findings = append(findings, slices.DeleteFunc(page.Steps, func(p ledger.PlacedStep) bool { return p.Kind != ledger.StepFinding })...)
	}
	report.Verdicts = replayer.Verdicts
	return report, findings, nil
}

// verdictsBefore returns the place after which a history has the given number of verdicts, or fewer.
func verdictsBefore(end ledger.Place, count uint32) ledger.Place {
	if end.Verdicts() <= count {
		return 0
	}
	return ledger.AfterVerdict(end.Verdicts() - count)
}

func doubtRank(step *ledger.PlacedStep) int {
	if step.Outcome.Verdict.Credited < step.Outcome.Verdict.Claimed {
		return 1
	}
	return 0
}

type findingCheck struct {
	expired    bool
	difference error
}

// replayFinding scores a step's window again, and checks that the judge was given
// the very finding that comes out.
func (s *Service) replayFinding(step ledger.PlacedStep) (findingCheck, error) {
	given := &step.Finding
	request := torrent.RecordedRequest{InfoHash: &given.InfoHash, FromMs: given.WindowStartMs, Limit: 1}
	same := func(f score.Finding) bool {
		return f.Member == given.Member && bytes.Equal(codec.Encode(&f), codec.Encode(given))
	}
	for replayed, err := range torrent.Replay(s.Cluster, s.Layout.TorrentGroup(given.InfoHash), request) {
		switch {
		case err != nil || replayed.Inputs.Window.FromMs != given.WindowStartMs:
			return findingCheck{expired: true}, err
		case replayed.Difference == nil && !slices.ContainsFunc(replayed.Result.Findings, same):
			return findingCheck{difference: fmt.Errorf("step %d: its finding is not the one that its window gives", step.Place.Steps())}, nil
		}
		return findingCheck{difference: replayed.Difference}, nil
	}
	return findingCheck{expired: true}, nil
}
