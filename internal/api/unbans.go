package api

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// lastUnban returns the decision that last lifted a member's ban, or nil.
func (s *Service) lastUnban(id model.MemberID) (entry *Entry, _ error) {
	if !new(s.Directory.Policy()).Follows(model.ExplainedUnbans) {
		return entry, nil
	}
	place, err := askLedger(s, id, ledger.ReadUnban, &id)
	if err != nil || place == 0 {
		return entry, err
	}
	err = s.walk(id, place-1, func(step *ledger.StoredStep) bool {
		entry = new(s.decisionOf(step))
		return false
	})
	return entry, err
}

// decisionOf describes a step to staff. Only admins can read the audit log, so it gives a revocation's reason too.
func (s *Service) decisionOf(step *ledger.StoredStep) Entry {
	if step.Kind == ledger.StepFinding {
		return Entry{AtMs: step.AtMs, Cause: "verdict", Verdict: step.Position.Verdicts(), Reason: VerdictOf(step).Reason}
	}
	entry := entriesOf(step, true)[0]
	if machine, err := s.Directory.Host(step.Host); err == nil && step.Kind == ledger.StepVoid {
		entry.Reason = fmt.Sprintf("Witness machine %d, %s, was revoked: %s", machine.ID, machine.Name, machine.Flag)
	}
	return entry
}
