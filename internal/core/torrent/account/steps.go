package account

import (
	"cmp"
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An account keeps steps behind its missing numbers for as long as its client announces. So all but the first few come out
// of a quota of its member's. Once that is spent, an account grows no further, and gives up its oldest numbers instead.
const (
	// ExtraStepsMax is shared among the shards. It is about 36 MB.
	ExtraStepsMax = 2_400_000
	// extraStepsMin is a shard's least share.
	extraStepsMin = 16_384
)

// stepsUsed is what a member has used of that quota, and when an account with such steps was last stored. It
// does not learn of records that have ended, until all are past the horizon.
type stepsUsed struct {
	steps int
	atMs  int64
}

// extraSteps is empty below feature level 7.
type extraSteps map[model.MemberID]stepsUsed

func (e *extraSteps) Code(c *codec.Coder) {
	codec.MapFunc(c, (*map[model.MemberID]stepsUsed)(e), cmp.Compare, func(c *codec.Coder, member *model.MemberID) { member.Code(c) },
		func(c *codec.Coder, used *stepsUsed) {
			codec.Int(c, &used.steps)
			codec.Int(c, &used.atMs)
		})
}

// HasSpentSteps reports whether a member's accounts may grow no further.
func (s *Teller) HasSpentSteps(member model.MemberID) bool {
	return s.extraSteps[member].steps >= max(ExtraStepsMax/s.Layout.Modulus(), extraStepsMin)
}

// NoteSteps follows the storing of an account that had and has so many extra steps.
func (s *Teller) NoteSteps(member model.MemberID, had, has int) {
	if !s.Policy.Follows(model.StepQuotas) {
		return
	}
	if s.extraSteps == nil {
		s.extraSteps = extraSteps{}
	}
	s.extraSteps[member] = stepsUsed{max(has, s.extraSteps[member].steps+has-had), s.Clock.NowMs}
}

// ExpireSteps forgets the members whose large accounts are all past the horizon.
func (s *Teller) ExpireSteps(horizonMs int64) {
	maps.DeleteFunc(s.extraSteps, func(_ model.MemberID, used stepsUsed) bool { return used.steps == 0 || used.atMs < horizonMs })
}
