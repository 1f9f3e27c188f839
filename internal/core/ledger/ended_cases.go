package ledger

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// EndedCase says that a member's suspicion or conviction has ended. It is kept until ForgetEndedCases,
// so that a reader who lists the open cases now and then misses none.
type EndedCase struct {
	Member model.MemberID
	// Last is the place of the latest step that ended either.
	Last Position
	// Cleared is set if the member came to be in good standing.
	Cleared bool
	// ConvictedAtMs is the time of the conviction that ended, or zero.
	ConvictedAtMs int64
}

// Code implements codec.Value.
func (e *EndedCase) Code(c *codec.Coder) {
	e.Member.Code(c)
	e.Last.Code(c)
	codec.Bool(c, &e.Cleared)
	codec.Int(c, &e.ConvictedAtMs)
}

// EndedCases is a list of them.
type EndedCases = codec.List[EndedCase, *EndedCase]

type endedCases map[model.MemberID]EndedCase

func (e *endedCases) Code(c *codec.Coder) {
	codec.Map(c, (*map[model.MemberID]EndedCase)(e), codec.Uint[model.MemberID], func(c *codec.Coder, v *EndedCase) { v.Code(c) })
}

// followCase notes what the account's last step has ended.
func (s *Shard) followCase(account *Account, before *judge.Record) {
	if account.Standing >= before.Standing || !s.policy().Follows(model.EndedCases) {
		return
	}
	if s.endedCases == nil {
		s.endedCases = endedCases{}
	}
	ended := s.endedCases[account.Member]
	ended.Member, ended.Last, ended.Cleared = account.Member, account.Last, ended.Cleared || account.Standing == judge.Good
	if before.Standing == judge.Convicted {
		ended.ConvictedAtMs = before.ConvictedAtMs
	}
	s.endedCases[account.Member] = ended
}

// ReadEndedCases returns the first PageRowsMax by member.
var ReadEndedCases = fsm.Query(230, func(s *Shard, _ *codec.Empty) (page EndedCases, _ error) {
	members := slices.Sorted(maps.Keys(s.endedCases))
	for _, member := range members[:min(len(members), PageRowsMax)] {
		page = append(page, s.endedCases[member])
	}
	return page, nil
}).Since(model.Level(model.EndedCases))

// ForgetEndedCases drops those that have not changed since they were read.
var ForgetEndedCases = fsm.Command(230, func(s *Shard, _ fsm.Stamp, read *EndedCases) (codec.Empty, error) {
	for _, ended := range *read {
		if s.endedCases[ended.Member] == ended {
			delete(s.endedCases, ended.Member)
		}
	}
	return codec.Empty{}, nil
}).Since(model.Level(model.EndedCases))
