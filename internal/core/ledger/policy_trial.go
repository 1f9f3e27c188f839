package ledger

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Outcome is where a member ends up.
type Outcome struct {
	Standing  judge.Standing `json:"standing"`
	Credited  int64          `json:"credited"`
	Held      int64          `json:"held"`
	Forfeited int64          `json:"forfeited"`
}

// ChangedOutcome is a member that ends up elsewhere under another policy.
type ChangedOutcome struct {
	Member  model.MemberID `json:"member"`
	Is      Outcome        `json:"is"`
	WouldBe Outcome        `json:"would_be"`
}

// PolicyTrial judges recorded history twice: as it was, and under a changed policy. Findings and staff's
// decisions stay as they were. Give it the pages of History as for a Replayer, the empty last one too.
type PolicyTrial struct {
	Change  func(model.Policy) model.Policy
	Members int
	Changed []ChangedOutcome

	member      model.MemberID
	is, wouldBe judge.Record
}

// Add judges a page.
func (t *PolicyTrial) Add(page *HistoryPage) error {
	for i := range page.Steps {
		step := page.Steps[i]
		if step.Member != t.member {
			t.endMember()
			t.member, t.Members = step.Member, t.Members+1
		}
		policy := policyAt(page.Policies, step.PolicyRevision)
		if policy == nil {
			return fmt.Errorf("member %d: policy revision %d is missing", step.Member, step.PolicyRevision)
		}
		if step.PolicyRevision&unpermittedRevision != 0 {
			policy = withConvictionsPaused(policy)
		}
		step.Price = nil // it fits only the recorded holds, and no Outcome depends on it
		take := func(record *judge.Record, policy model.Policy) {
			record.Claim(max(0, step.After.Claimed-record.Claimed))
			step.judge(record, &policy)
		}
		take(&t.is, *policy)
		take(&t.wouldBe, t.Change(*policy))
	}
	if len(page.Steps) == 0 {
		t.endMember()
	}
	return nil
}

func (t *PolicyTrial) endMember() {
	outcome := func(r *judge.Record) Outcome { return Outcome{r.Standing, r.Credited, r.Held(), r.Forfeited} }
	if changed := (ChangedOutcome{t.member, outcome(&t.is), outcome(&t.wouldBe)}); changed.Is != changed.WouldBe {
		t.Changed = append(t.Changed, changed)
	}
	t.is, t.wouldBe = judge.Record{}, judge.Record{}
}
