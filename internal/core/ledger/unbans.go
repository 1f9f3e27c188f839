package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// unbans has, from feature level 4, the place of the step that last lifted each member's ban. A step
// does not say that itself, and a busy member's history soon buries it.
type unbans map[model.MemberID]Position

func (u *unbans) Code(c *codec.Coder) {
	codec.Map(c, (*map[model.MemberID]Position)(u), codec.Uint[model.MemberID], codec.Uint[Position])
}

// followBan sets the account's ban after its last step.
func (s *Shard) followBan(account *Account, kind StepKind) {
	was := account.Banned
	account.Banned = account.KeepsBan() && (was || kind == StepBan || kind == StepBanOnJudgment || kind == StepBanWithoutCase)
	if !was || account.Banned || !s.policy().Follows(model.ExplainedUnbans) {
		return
	}
	if s.unbans == nil {
		s.unbans = unbans{}
	}
	s.unbans[account.Member] = account.Last
}

// ReadUnban returns that place, or zero.
var ReadUnban = fsm.Query(72, func(s *Shard, member *model.MemberID) (Position, error) {
	return s.unbans[*member], nil
}).Since(model.Level4)
