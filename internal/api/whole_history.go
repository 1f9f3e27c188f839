package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"iter"
	"net/http"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// All members' history is read by shard, then by member, and then oldest first. An id names its shard, so it serves as a cursor.

const (
	// TypeLines is the media type of JSON lines.
	TypeLines = "application/x-ndjson"
	// A page of a trial ends with the member in whose history it has judged this many steps.
	trialStepsMax = 100_000
)

// historyAfter yields the pages that follow a place in a member's history, through all later shards. Member 0 is before all.
func (s *Service) historyAfter(member model.MemberID, after ledger.Position) iter.Seq2[*ledger.HistoryPage, error] {
	return func(yield func(*ledger.HistoryPage, error) bool) {
		shards, request := s.Layout.MemberGroups(), ledger.HistoryRequest{Member: member, After: after, Onward: true}
		if member != 0 {
			shards = shards[s.Layout.MemberGroup(member).Index():]
		}
		for len(shards) > 0 {
			page, err := ledger.History.Call(s.Cluster, shards[0], &request)
			if err == nil && len(page.Steps) == 0 {
				shards, request = shards[1:], ledger.HistoryRequest{Onward: true}
				continue
			}
			if !yield(&page, err) || err != nil {
				return
			}
			last := &page.Steps[len(page.Steps)-1]
			request.Member, request.After = last.Member, last.Position
		}
	}
}

// VerdictCursor names the last line of an export that has been read.
type VerdictCursor struct {
	Member model.MemberID `query:"member" help:"The member of the last line already read."`
	After  uint32         `query:"after" help:"The n of that line."`
}

// VerdictLine is one line of an export.
type VerdictLine struct {
	Member model.MemberID `json:"member"`
	Verdict
}

// VerdictLines is a page of an export, which is empty or ends with a line feed.
type VerdictLines []byte

func (l VerdictLines) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	writeBody(w, http.StatusOK, TypeLines, l)
}

// ExportVerdicts replies with VerdictLines.
var ExportVerdicts = operation("verdicts.export", "GET /v1/verdicts", ScopeReview,
	"All members' final verdicts as JSON lines, until an empty page. Each member's come together, oldest first.",
	func(c call, r *VerdictCursor) (http.Handler, error) {
		var lines bytes.Buffer
		encoder := json.NewEncoder(&lines)
		for page, err := range c.historyAfter(r.Member, ledger.AfterVerdict(r.After)) {
			for i := 0; err == nil && i < len(page.Steps); i++ {
				if step := &page.Steps[i]; step.Outcome.HasVerdict {
					err = encoder.Encode(VerdictLine{step.Member, VerdictOf(step)})
				}
			}
			if err != nil {
				return nil, err
			}
			if lines.Len() > 0 {
				break
			}
		}
		return VerdictLines(lines.Bytes()), nil
	}, replies(TypeLines))

// CopyVerdicts passes each page of ExportVerdicts from fetch to write.
func CopyVerdicts(fetch func(*VerdictCursor) ([]byte, error), write func([]byte) (int, error)) error {
	for last := new(VerdictLine); ; {
		page, err := fetch(&VerdictCursor{last.Member, last.N})
		if err != nil || len(page) == 0 {
			return err
		}
		if err := json.Unmarshal(page[bytes.LastIndexByte(page[:len(page)-1], '\n')+1:], last); err != nil {
			return err
		}
		if _, err := write(page); err != nil {
			return err
		}
	}
}

// TriedPolicy is the part of the policy that can be tried on recorded history. What is not given stays as it was at the time.
type TriedPolicy struct {
	Enforcement         model.Enforcement `json:"enforcement,omitempty" help:"observe, hold or convict."`
	AllowancePercent    *int64            `json:"allowance_percent"`
	AllowanceBytes      *int64            `json:"allowance_bytes"`
	AllowanceFloorBytes *int64            `json:"allowance_floor_bytes"`
}

// Check refuses what could not be set.
func (p *TriedPolicy) Check() error {
	if !slices.Contains([]model.Enforcement{"", model.EnforceObserve, model.EnforceHold, model.EnforceConvict}, p.Enforcement) {
		return invalid("enforcement", "must be observe, hold or convict")
	}
	return directory.CheckAllowance(p.AllowancePercent, p.AllowanceBytes, p.AllowanceFloorBytes)
}

// Change returns a policy with the fields that are given.
func (p *TriedPolicy) Change(policy model.Policy) model.Policy {
	policy.Enforcement = cmp.Or(p.Enforcement, policy.Enforcement)
	policy.ChangeAllowance(p.AllowancePercent, p.AllowanceBytes, p.AllowanceFloorBytes)
	return policy
}

// TrialRequest asks for a page of a policy's trial.
type TrialRequest struct {
	TriedPolicy
	After model.MemberID `query:"after" help:"The previous page's next."`
}

// TrialReport is what another policy would have changed.
type TrialReport struct {
	Members int                     `json:"members" help:"How many members were judged."`
	Changed []ledger.ChangedOutcome `json:"changed"`
}

// TrialPage is the report on some members.
type TrialPage struct {
	TrialReport
	Next model.MemberID `json:"next,omitempty" help:"Absent on the last page."`
}

// TryPolicy judges recorded history again under another policy.
var TryPolicy = operation("rules.try_policy", "POST /v1/policy/dry-run", ScopeReview,
	"List the members whose outcome another policy would have changed, until a page has no next. Nothing changes.",
	func(c call, r *TrialRequest) (TrialPage, error) { return c.tryPolicy(r, trialStepsMax) }, readOnly, in(pagesRoom), slow)

func (s *Service) tryPolicy(r *TrialRequest, stepsMax int) (result TrialPage, _ error) {
	if err := r.Check(); err != nil {
		return result, err
	}
	trial := ledger.PolicyTrial{Change: r.Change, StepsMax: stepsMax}
	for page, err := range s.historyAfter(r.After, ledger.AfterAll) {
		if err == nil {
			result.Next, err = trial.Add(page)
		}
		if err != nil {
			return result, err
		}
		if result.Next != 0 {
			break
		}
	}
	result.Members, result.Changed = trial.Finish()
	return result, nil
}
