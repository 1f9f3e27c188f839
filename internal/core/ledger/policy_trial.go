package ledger

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Outcome is where a member ends up.
type Outcome struct {
	Standing  judge.Standing `json:"standing"`
	Credited  int64          `json:"credited"`
	Held      int64          `json:"held"`
	Forfeited int64          `json:"forfeited"`
	// Compensated is the part of Forfeited that a pardon or a revocation has made up for.
	Compensated int64 `json:"compensated"`
}

// Paid returns the bytes that were credited or made up for.
func (o Outcome) Paid() int64 { return o.Credited + o.Compensated }

// Lost returns the forfeited bytes that were not made up for.
func (o Outcome) Lost() int64 { return o.Forfeited - o.Compensated }

// ChangedOutcome is a member that ends up elsewhere under another policy.
type ChangedOutcome struct {
	Member  model.MemberID `json:"member"`
	Is      Outcome        `json:"is"`
	WouldBe Outcome        `json:"would_be"`
}

// PolicyTrial judges recorded history twice: as it was, and under a changed policy. Findings and staff's
// decisions stay as they were. Give it the pages of History as for a Replayer.
type PolicyTrial struct {
	Change func(model.Policy) model.Policy
	// StepsMax is how many steps it judges before it stops at the end of a member.
	StepsMax int

	steps, members int
	changed        []ChangedOutcome
	member         model.MemberID
	is, wouldBe    judge.Record
}

// Add judges a page. If it stops short, it returns the last member that it judged.
func (t *PolicyTrial) Add(page *HistoryPage) (stoppedAfter model.MemberID, _ error) {
	for i := range page.Steps {
		step := page.Steps[i]
		if step.Member != t.member {
			if t.steps >= t.StepsMax {
				return t.member, nil
			}
			t.endMember()
			t.member, t.members = step.Member, t.members+1
		}
		t.steps++
		policy, err := step.policyAmong(page.Policies)
		if err != nil {
			return 0, err
		}
		step.forgetHolds()
		step.judgeAgain(&t.is, &policy)
		step.judgeAgain(&t.wouldBe, new(t.Change(policy)))
	}
	return 0, nil
}

// policyAmong returns the policy under which a step was judged.
func (s *StoredStep) policyAmong(policies []model.Policy) (model.Policy, error) {
	policy := policyAt(policies, s.PolicyRevision)
	if policy == nil {
		return model.Policy{}, fmt.Errorf("member %d: policy revision %d is missing", s.Member, s.PolicyRevision)
	}
	if s.PolicyRevision&unpermittedRevision != 0 {
		policy = withConvictionsPaused(policy)
	}
	return *policy, nil
}

// forgetHolds drops what fits only the holds that the member really had.
func (s *Step) forgetHolds() {
	s.Price, s.Ages = nil, nil // no Outcome depends on the price, and the judge guesses the ages
	if s.Cover != nil {        // of which only the pardons are the same under any policy
		s.Cover = &ruling.Cover{Pardoned: s.Cover.Pardoned, Excused: s.Cover.Excused, Pooled: true}
	}
}

func (s *Step) judgeAgain(record *judge.Record, policy *model.Policy) {
	record.Claim(max(0, s.After.Claimed-record.Claimed))
	s.judge(record, policy)
}

// Finish returns how many members were judged, and those whose outcomes differ.
func (t *PolicyTrial) Finish() (members int, _ []ChangedOutcome) {
	t.endMember()
	return t.members, t.changed
}

func (t *PolicyTrial) endMember() {
	outcome := func(r *judge.Record) Outcome {
		return Outcome{r.Standing, r.Credited, r.Held(), r.Forfeited, r.Forfeited - r.Lost()}
	}
	if changed := (ChangedOutcome{t.member, outcome(&t.is), outcome(&t.wouldBe)}); changed.Is != changed.WouldBe {
		t.changed = append(t.changed, changed)
	}
	t.is, t.wouldBe = judge.Record{}, judge.Record{}
}
