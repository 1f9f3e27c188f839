package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Restaged is one member's record as it would be under one stage of enforcement. The zero value is a new member's.
type Restaged struct {
	judge.Record
	// departed is set once a step has ended otherwise than it did. Until then the member's real holds are this record's.
	departed bool
}

// Take judges the member's next step, which is one of a page with these policies.
func (r *Restaged) Take(step StoredStep, policies []model.Policy, stage model.Enforcement) error {
	policy, err := step.policyAmong(policies)
	if err != nil {
		return err
	}
	if r.departed {
		step.forgetHolds()
	}
	policy.Enforcement = stage
	step.judgeAgain(&r.Record, &policy)
	r.departed = r.departed || r.Credited != step.After.Credited || r.Forfeited != step.After.Forfeited
	return nil
}
