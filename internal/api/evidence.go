package api

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
)

const (
	evidenceVerdictsSearched = 2000
	evidenceClaimsMax        = 10
	evidenceTestsMax         = 100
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
	Addresses  Addresses `json:"addresses"`
	Timeline   []Moment  `json:"timeline"`
	Claims     []Verdict `json:"deciding_claims" help:"The ten of which the most was not credited, among the latest 2,000 verdicts and the 2,000 up to any conviction."`
	Tests      []Test    `json:"tests" help:"The latest 100 audits, up to any conviction."`
	Decisions  []Entry   `json:"decisions" help:"Pardons, dismissals, bans, expiries and voidings during the latest 2,000 verdicts."`
	BanLifted  *Entry    `json:"ban_lifted,omitempty" help:"The decision that last lifted a ban of the member, however long ago."`
}

// GetEvidence gathers what staff need for a case or an appeal.
var GetEvidence = operation("members.evidence", "GET /v1/members/{id}/evidence", ScopeReview,
	"What a member's standing rests on: totals over time, and the deciding claims and audits.",
	func(c call, r *MemberRef) (e Evidence, _ error) {
		account, err := askLedger(c.Service, r.ID, ledger.GetMember, &r.ID)
		if err != nil {
			return e, err
		}
		concerns, err := c.concerns(r.ID)
		if err != nil {
			return e, err
		}
		e.Dossier = dossierOf(&ledger.Party{Account: account, Concerns: concerns}, new(c.Directory.Policy()))
		e.PardonPays = ledger.SeenOf(&account).PardonPays
		if e.Addresses, err = c.addresses(r.ID); err != nil {
			return e, err
		}
		if e.BanLifted, err = c.lastUnban(r.ID); err != nil {
			return e, err
		}
		moments, err := askLedger(c.Service, r.ID, ledger.Timeline, &r.ID)
		if err != nil {
			return e, err
		}
		for _, m := range moments {
			e.Timeline = append(e.Timeline, Moment{m.AtMs, m.Claimed, m.Credited, m.Forfeited})
		}
		err = e.readHistory(c.Service, &account)
		slices.SortFunc(e.Timeline, func(a, b Moment) int {
			return cmp.Or(cmp.Compare(a.AtMs, b.AtMs), cmp.Compare(a.Claimed, b.Claimed), cmp.Compare(a.Forfeited, b.Forfeited), cmp.Compare(a.Credited, b.Credited))
		})
		e.Timeline = append(slices.Compact(e.Timeline), Moment{c.NowMs(), account.Claimed, account.Credited, account.Forfeited})
		return e, err
	})

// readHistory reads the latest steps and, if a conviction lies further back, those up to it.
func (e *Evidence) readHistory(s *Service, account *ledger.Account) error {
	decisive, latest := account.Decisive(), verdictsBefore(account.Last, evidenceVerdictsSearched)
	var read ledger.Position
	for _, end := range []ledger.Position{decisive, account.Last} {
		if read == end {
			continue
		}
		err := s.walk(account.Member, max(read, verdictsBefore(end, evidenceVerdictsSearched)), func(step *ledger.StoredStep) bool {
			e.add(s, step, step.Position <= decisive, step.Position > latest)
			return step.Position < end
		})
		if err != nil {
			return err
		}
		read = end
	}
	slices.SortStableFunc(e.Claims, func(a, b Verdict) int { return cmp.Compare(b.Claimed-b.Credited, a.Claimed-a.Credited) })
	e.Claims, e.Tests = e.Claims[:min(len(e.Claims), evidenceClaimsMax)], e.Tests[max(0, len(e.Tests)-evidenceTestsMax):]
	policy := s.Directory.Policy()
	for i := range e.Tests {
		e.Tests[i].Void = policy.Revokes(e.Tests[i].Host)
	}
	return nil
}

func (e *Evidence) add(s *Service, step *ledger.StoredStep, deciding, recent bool) {
	if step.Kind == ledger.StepPardon {
		e.Claims, e.Tests = nil, nil
	}
	if v := &step.Outcome.Verdict; v.Credited < v.Claimed {
		e.Claims = append(e.Claims, VerdictOf(step))
	}
	// The ledger's samples would spread a forfeit or a pardon over the time between two of them.
	if moved, after := step.Outcome.Later, step.After; !moved.Empty() && (moved.Cause == ruling.CauseConviction || step.Kind != ledger.StepFinding) {
		e.Timeline = append(e.Timeline,
			Moment{step.AtMs, after.Claimed, after.Credited - moved.Credited, after.Forfeited - moved.Forfeited},
			Moment{step.AtMs, after.Claimed, after.Credited, after.Forfeited})
	}
	if deciding {
		e.Tests = append(e.Tests, testsOf(&step.Finding)...)
	}
	if recent && step.Kind != ledger.StepFinding {
		e.Decisions = append(e.Decisions, s.decisionOf(step))
	}
}
