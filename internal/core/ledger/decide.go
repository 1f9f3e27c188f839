package ledger

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Decision is staff's word on a member: StepPardon, StepDismissal, StepBan, StepBanOnJudgment or StepBanWithoutCase.
type Decision struct {
	ID     uint64 // random, and the same when the command is sent again
	Member model.MemberID
	Kind   StepKind
	Actor  string
	Reason string
}

// Code implements codec.Value.
func (d *Decision) Code(c *codec.Coder) {
	codec.Uint(c, &d.ID)
	d.Member.Code(c)
	codec.Uint(c, &d.Kind)
	codec.String(c, &d.Actor)
	codec.String(c, &d.Reason)
}

// Check says whether the decision can be made on an account as it stands, with its open concerns.
func (d *Decision) Check(account *Account, concerns Concerns) error {
	convicted := account.Standing == judge.Convicted
	inQuestion := account.Standing == judge.Suspect || !convicted && len(concerns) > 0
	switch {
	case d.Actor == "" || !slices.Contains([]StepKind{StepPardon, StepDismissal, StepBan, StepBanOnJudgment, StepBanWithoutCase}, d.Kind):
		return fsm.Refuse(fsm.Invalid, "not a staff decision")
	case d.Kind == StepBan && !convicted:
		return fsm.Refuse(fsm.Conflict, "member %d is not convicted, so there is no ban to confirm; a suspect can be banned on your own judgment, with on_judgment", d.Member)
	case d.Kind == StepDismissal && convicted:
		return fsm.Refuse(fsm.Conflict, "member %d is convicted; only a pardon undoes that", d.Member)
	case d.Kind == StepDismissal && account.Referral().StopsCredit():
		return fsm.Refuse(fsm.Conflict, "member %d's credit is stopped (%s); a dismissal does not undo that, and a pardon does", d.Member, account.Referral())
	case d.Kind == StepBanOnJudgment && !inQuestion:
		return fsm.Refuse(fsm.Conflict, "member %d is not a suspect, so it cannot be banned on staff's judgment", d.Member)
	}
	return nil
}

// Decide adds a decision to the member's history, and returns the account.
var Decide = fsm.Command(3, func(s *Shard, at fsm.Stamp, d *Decision) (Account, error) {
	account := s.accounts.get(d.Member)
	if s.decisions.Has(d.ID) {
		return account, nil
	}
	err := s.decide(at, d, nil, &account)
	if err == nil {
		s.decisions.Add(d.ID)
	}
	return account, err
})

func (s *Shard) decide(at fsm.Stamp, d *Decision, seen *Seen, account *Account) error {
	if err := s.checkOwner(d.Member); err != nil {
		return err
	}
	if d.Kind == StepBanOnJudgment && !s.policy().Follows(model.StaffBans) {
		return errLevelNotReached
	}
	if d.Kind == StepBanWithoutCase && !s.policy().Follows(model.BansWithoutCase) {
		return errLevelNotReached
	}
	if err := d.Check(account, s.concerns.open(d.Member)); err != nil {
		return err
	}
	step := Step{Kind: d.Kind, AtMs: at.AtMs, Actor: d.Actor, Reason: d.Reason}
	if d.Kind == StepPardon && seen != nil && s.policy().Follows(model.PardonsAsShown) {
		step.Unpaid.Bytes = s.unpaidWithin(account, seen.PardonPays)
		if h := s.holds[d.Member]; seen.Judged > 0 {
			step.Unpaid.Bytes = max(step.Unpaid.Bytes, h.held.judgedSince(seen.Judged)+h.lost.judgedSince(seen.Judged))
		}
	}
	if d.Kind.closesConcerns() {
		s.concerns.close(d.Member)
	}
	s.take(account, &step)
	s.save(at.AtMs, account)
	return nil
}

// unpaidWithin returns the fewest bytes that a pardon must leave withheld, to pay no more than staff were shown.
// A payment cannot be taken back, and another pardon can pay the rest.
func (s *Shard) unpaidWithin(account *Account, shown int64) int64 {
	fits := func(unpaid int64) bool {
		pardoned := *account
		return s.previewAward(&account.Record, &pardoned, pardoned.PardonAllBut(ruling.Rest{Bytes: unpaid}, s.policy(), 0)) <= shown
	}
	if fits(0) {
		return 0
	}
	tooFew, enough := int64(0), account.Withheld()
	for enough-tooFew > 1 {
		if middle := tooFew + (enough-tooFew)/2; fits(middle) {
			enough = middle
		} else {
			tooFew = middle
		}
	}
	return enough
}
