package ledger

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Replayer recomputes recorded history. Give it the pages of History in order,
// each member's from the start. Its zero value is ready.
type Replayer struct {
	// Midway lets a history start anywhere. Checking then starts at a checkpoint.
	Midway bool
	// Verdicts counts those recomputed.
	Verdicts int64

	member   model.MemberID
	position Position
	record   judge.Record
	// lost is set after a difference, until the next checkpoint gives a record to go on from.
	lost bool
	// holds is the member's, from which the steps of feature level 5 are priced anew. While it is nil, their recorded prices are taken.
	holds   *holds
	scratch []byte
}

// Check recomputes a page, and returns one error for each step that differs.
func (r *Replayer) Check(page *HistoryPage) []error {
	var differences []error
	for i := range page.Steps {
		step := &page.Steps[i]
		if step.Member != r.member {
			r.member, r.position, r.record, r.lost = step.Member, 0, judge.Record{}, r.Midway
			if r.holds = new(holds); r.Midway {
				r.position, r.holds = step.Position-1, nil
			}
		}
		if err := r.checkStep(step, page.Policies); err != nil {
			differences = append(differences, fmt.Errorf("member %d, step %d: %w", step.Member, step.Position.Steps(), err))
			r.lost, r.holds = true, nil
		}
		r.position = step.Position
	}
	return differences
}

func (r *Replayer) checkStep(step *StoredStep, policies []model.Policy) error {
	policy := policyAt(policies, step.PolicyRevision)
	switch {
	case step.Position.Steps() != r.position.Steps()+1:
		return errors.New("the step before it is missing")
	case policy == nil:
		return fmt.Errorf("policy revision %d is missing", step.PolicyRevision)
	case r.lost && step.Before == nil:
		return nil
	case r.lost:
		r.record, r.lost = *step.Before, false
	}
	// Claims are not steps. Their sum is all that the judge sees of them.
	r.record.Claim(max(0, step.After.Claimed-r.record.Claimed))
	if step.Before != nil && !bytes.Equal(codec.Encode(step.Before), codec.Encode(&r.record)) {
		return errors.New("the recorded previous state does not follow from the steps before it")
	}
	if step.PolicyRevision&unpermittedRevision != 0 {
		policy = withConvictionsPaused(policy)
	}
	outcome := r.judge(&step.Step, policy)
	r.scratch = codec.Append(r.scratch[:0], &r.record)
	digest := digestOf(r.scratch, policy)
	if outcome.HasVerdict {
		r.Verdicts++
	}
	if outcome != step.Outcome || totalsOf(&r.record) != step.After || digest != step.Digest {
		return fmt.Errorf("recorded %+v with state %x, recomputed %+v with state %x", step.Outcome, step.Digest, outcome, digest)
	}
	return nil
}

// judge runs a step. Where the holds are known, it uses nothing that the ledger took from them.
func (r *Replayer) judge(recorded *Step, policy *model.Policy) judge.Outcome {
	if recorded.opening != nil {
		r.holds = new(recorded.opening.clone())
	}
	if r.holds == nil || !policy.Follows(model.NamedReleases) {
		return recorded.judge(&r.record, policy)
	}
	step, before := *recorded, r.record
	step.Cover, step.Price, step.Ages = nil, nil, nil
	r.holds.judgeNamed(&before, &r.record, &step, policy, func() { step.Outcome = step.judge(&r.record, policy) })
	if r.holds.empty() {
		*r.holds = holds{}
	}
	return step.Outcome
}
