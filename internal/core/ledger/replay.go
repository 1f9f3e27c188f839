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
	lost    bool
	scratch []byte
}

// Check recomputes a page, and returns one error for each step that differs.
func (r *Replayer) Check(page *HistoryPage) []error {
	var differences []error
	for i := range page.Steps {
		step := &page.Steps[i]
		if step.Member != r.member {
			r.member, r.position, r.record, r.lost = step.Member, 0, judge.Record{}, r.Midway
			if r.Midway {
				r.position = step.Position - 1
			}
		}
		if err := r.checkStep(step, page.Policies); err != nil {
			differences = append(differences, fmt.Errorf("member %d, step %d: %w", step.Member, step.Position.Steps(), err))
			r.lost = true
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
	outcome := step.judge(&r.record, policy)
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
