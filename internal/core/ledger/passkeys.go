package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// CurrentPasskey is the one that the directory has for a member.
type CurrentPasskey struct {
	Member  model.MemberID
	Passkey model.PasskeyTag
}

// Code implements codec.Value.
func (r *CurrentPasskey) Code(c *codec.Coder) {
	r.Member.Code(c)
	codec.Uint(c, &r.Passkey)
}

// PasskeyStep returns the step that a member's current passkey calls for, if any. Credit that
// was stopped under a passkey goes on only while the member has another.
func (a *Account) PasskeyStep(current model.PasskeyTag) (_ StepKind, needed bool) {
	bets := a.Conviction()
	if current == bets.StoppedPasskey() {
		return StepOldPasskey, bets.Status() == conviction.Retesting
	}
	return StepNewPasskey, a.Referral() == ruling.ReferralNewPasskey
}

// NotePasskey takes that step. A repeat changes nothing.
var NotePasskey = fsm.Command(92, func(s *Shard, at fsm.Stamp, r *CurrentPasskey) (codec.Empty, error) {
	account := s.accounts.get(r.Member)
	if kind, needed := account.PasskeyStep(r.Passkey); needed && s.take(&account, &Step{Kind: kind, AtMs: at.AtMs}) {
		s.save(at.AtMs, &account)
	}
	return codec.Empty{}, nil
}).Since(model.Level5)
