package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ReplacedPasskey is one that a member no longer has.
type ReplacedPasskey struct {
	Member  model.MemberID
	Passkey model.PasskeyTag
}

// Code implements codec.Value.
func (r *ReplacedPasskey) Code(c *codec.Coder) {
	r.Member.Code(c)
	codec.Uint(c, &r.Passkey)
}

// NoteNewPasskey lets a member's credit go on, if it was stopped under that passkey. A repeat changes nothing.
var NoteNewPasskey = fsm.Command(92, func(s *Shard, at fsm.Stamp, r *ReplacedPasskey) (codec.Empty, error) {
	account := s.accounts.get(r.Member)
	stopped := account.Referral() == ruling.ReferralNewPasskey && account.Conviction().StoppedPasskey() == r.Passkey
	if stopped && s.take(&account, &Step{Kind: StepNewPasskey, AtMs: at.AtMs}) {
		s.save(at.AtMs, &account)
	}
	return codec.Empty{}, nil
}).Since(model.Level5)
