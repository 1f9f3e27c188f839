package api

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	evidenceVerdictsSearched = 2000
	evidenceClaimsMax        = 10
	evidenceTestsMax         = 100
	exportVerdictsMax        = 50_000
)

// Moment is a member's totals at one time.
type Moment struct {
	AtMs      int64 `json:"at"`
	Claimed   int64 `json:"claimed"`
	Credited  int64 `json:"credited"`
	Forfeited int64 `json:"forfeited"`
}

// Evidence is what a member's standing rests on. It names witness hosts, so
// it is not for the member's eyes.
type Evidence struct {
	Dossier
	PardonPays int64     `json:"pardon_pays" help:"What a pardon would add to awarded."`
	Timeline   []Moment  `json:"timeline"`
	Claims     []Verdict `json:"deciding_claims" help:"The claims of which the most was not credited."`
	Tests      []Test    `json:"tests" help:"The latest audits, up to any conviction."`
	Decisions  []Entry   `json:"decisions" help:"Recent pardons, dismissals, bans, expiries and voidings."`
}

// GetEvidence gathers what staff need for a case or an appeal.
var GetEvidence = operation("members.evidence", "GET /v1/members/{id}/evidence", ScopeReview,
	"What a member's standing rests on: totals over time, and the deciding claims and audits.",
	func(c call, r *MemberRef) (e Evidence, _ error) {
		account, err := askLedger(c.Service, r.ID, ledger.GetMember, &r.ID)
		if err != nil {
			return e, err
		}
		e.Dossier = dossierOf(&account, new(c.Directory.Policy()))
		e.PardonPays = new(account).Pardon(c.NowMs()).Awarded
		moments, err := askLedger(c.Service, r.ID, ledger.Timeline, &r.ID)
		if err != nil {
			return e, err
		}
		for _, m := range moments {
			e.Timeline = append(e.Timeline, Moment{m.AtMs, m.Claimed, m.Credited, m.Forfeited})
		}
		e.Timeline = append(e.Timeline, Moment{c.NowMs(), account.Claimed, account.Credited, account.Forfeited})
		if err := e.findDeciding(c.Service, &account); err != nil {
			return e, err
		}
		err = c.walk(r.ID, verdictsBefore(account.Last, evidenceVerdictsSearched), func(step *ledger.StoredStep) bool {
			if step.Kind != ledger.StepFinding {
				e.Decisions = append(e.Decisions, entriesOf(step, true)...)
			}
			return step.Position < account.Last
		})
		return e, err
	})

func (e *Evidence) findDeciding(s *Service, account *ledger.Account) error {
	end := account.Decisive()
	err := s.walk(account.Member, verdictsBefore(end, evidenceVerdictsSearched), func(step *ledger.StoredStep) bool {
		if step.Kind == ledger.StepPardon {
			e.Claims, e.Tests = nil, nil
		}
		if v := &step.Outcome.Verdict; v.Credited < v.Claimed {
			e.Claims = append(e.Claims, verdictOf(step))
		}
		e.Tests = append(e.Tests, testsOf(&step.Finding)...)
		return step.Position < end
	})
	slices.SortStableFunc(e.Claims, func(a, b Verdict) int { return cmp.Compare(b.Claimed-b.Credited, a.Claimed-a.Credited) })
	e.Claims, e.Tests = e.Claims[:min(len(e.Claims), evidenceClaimsMax)], e.Tests[max(0, len(e.Tests)-evidenceTestsMax):]
	policy := s.Directory.Policy()
	for i := range e.Tests {
		e.Tests[i].Void = policy.Revokes(e.Tests[i].Host)
	}
	return err
}

// ExportedClaim is a verdict without a trace of witnesses. Whether a window was
// verified, and where the score moved, would show which swarms had one.
type ExportedClaim struct {
	N             uint32         `json:"n"`
	InfoHash      model.InfoHash `json:"info_hash"`
	WindowStartMs int64          `json:"window_start"`
	Claimed       int64          `json:"claimed"`
	Credited      int64          `json:"credited"`
	Outcome       string         `json:"outcome" help:"credited, held or forfeited when its verdict was given, or pardoned if a pardon has paid for it since."`
}

// Export is a member's record as the member may see it.
type Export struct {
	Totals
	Reason  string          `json:"reason"`
	Claims  []ExportedClaim `json:"claims"`
	Entries []Entry         `json:"entries" help:"Credit that moved after its verdict, and staff's decisions without names or notes."`
	Next    uint32          `json:"next,omitempty" help:"The after that gives the rest, if there is more."`
}

// ExportMember is for appeals.
var ExportMember = operation("members.export", "GET /v1/members/{id}/export", ScopeReview,
	"A member's record to hand to the member, 50,000 verdicts at a time. It hides witnesses, staff and other members.",
	func(c call, r *MemberListing) (export Export, _ error) {
		account, err := askLedger(c.Service, r.ID, ledger.GetMember, &r.ID)
		if err != nil {
			return export, err
		}
		export.Totals, export.Reason = totalsOf(&account), account.Reason(new(c.Directory.Policy()))
		after := ledger.Position(0)
		if r.After > 0 {
			after = ledger.AfterVerdict(uint32(min(r.After, math.MaxUint32)))
		}
		err = c.walk(r.ID, after, func(step *ledger.StoredStep) bool {
			if step.Outcome.HasVerdict && len(export.Claims) == exportVerdictsMax {
				export.Next = step.Position.Verdicts() - 1
				return false
			}
			export.add(step)
			return step.Position < account.Last
		})
		return export, err
	})

func (e *Export) add(step *ledger.StoredStep) {
	if v := &step.Outcome.Verdict; step.Outcome.HasVerdict {
		outcome := "credited"
		if v.Kind == judge.Guilty {
			outcome = "forfeited"
		} else if v.Credited < v.Claimed {
			outcome = "held"
		}
		e.Claims = append(e.Claims, ExportedClaim{step.Position.Verdicts(), v.InfoHash, v.WindowStartMs, v.Claimed, v.Credited, outcome})
	}
	for i := len(e.Claims) - 1; step.Kind == ledger.StepPardon && i >= 0 && e.Claims[i].Outcome != "pardoned"; i-- {
		if e.Claims[i].Outcome != "credited" {
			e.Claims[i].Outcome = "pardoned"
		}
	}
	for _, entry := range entriesOf(step, false) {
		// A voiding that moved nothing would only say that a witness had met the member.
		hidden := step.Kind == ledger.StepVoid && step.Outcome.Later.Empty()
		if entry.Cause != judge.CauseVerdict.String() && !hidden {
			e.Entries = append(e.Entries, entry)
		}
	}
}
