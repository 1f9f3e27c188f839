package torrent

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// From feature level 3 a token that ends at the snatch ends when a download finishes under it.
// The directory hears of that later, so until then the shard takes the token out of each announce.

// spentTokens holds each member's latest spent token on a torrent. Earlier grants are spent too.
type spentTokens map[subject]spentToken

// spentToken is kept until no copy of the directory can have the token.
type spentToken struct {
	grant model.TokenGrant
	// endedAtMs is when the directory was known to have dropped it, or zero.
	endedAtMs int64
}

func (t *spentToken) code(c *codec.Coder) {
	codec.Uint(c, &t.grant)
	codec.Int(c, &t.endedAtMs)
}

// spentTokensMax keeps one command to the directory short.
const spentTokensMax = 4096

// CutSpentTokens takes the tokens that the directory has dropped, and returns some that it has yet to.
var CutSpentTokens = fsm.Command(220, (*Shard).cutSpentTokens).Since(model.Level3)

func (s *Shard) cutSpentTokens(_ fsm.Stamp, ended *model.SpentTokens) (next model.SpentTokens, _ error) {
	for _, t := range *ended {
		if key := (subject{t.Member, t.InfoHash}); t.Grant != 0 && s.spentTokens[key].grant == t.Grant {
			s.spentTokens[key] = spentToken{t.Grant, s.clock.NowMs}
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.spentTokens), subject.compare) {
		if t := s.spentTokens[key]; t.endedAtMs == 0 && len(next) < spentTokensMax {
			next = append(next, model.SpentToken{Member: key.member, InfoHash: key.hash, Grant: t.grant})
		}
	}
	return next, nil
}

// spendToken comes with an announce that finishes a download.
func (s *Shard) spendToken(a *model.Announce) {
	if a.Authorization.Grant != 0 {
		s.spentTokens[subject{a.Member, a.InfoHash}] = spentToken{grant: a.Authorization.Grant}
		s.outbox.AddUsage(&outbox.Usage{
			Member: a.Member, InfoHash: a.InfoHash, SiteID: a.Authorization.SiteID,
			UpPercent: a.Terms.UpPercent, DownPercent: a.Terms.DownPercent, TokenSpent: true,
		})
	}
}

// takeOutOf gives a the terms that apply without its token, if that is spent.
func (tokens spentTokens) takeOutOf(a *model.Announce) {
	if a.Authorization.Grant == 0 {
		return
	}
	key := subject{a.Member, a.InfoHash}
	if spent := tokens[key].grant; a.Authorization.Grant <= spent {
		a.Terms.DownPercent, a.Authorization.Grant = a.Authorization.DownPercent, 0
		tokens[key] = spentToken{grant: spent} // the directory may have been restored with it
	}
}

// expire reports whether the directory has yet to hear of any.
func (tokens spentTokens) expire(f *frame) (waiting bool) {
	beforeMs := f.staleBeforeMs()
	maps.DeleteFunc(tokens, func(_ subject, t spentToken) bool {
		waiting = waiting || t.endedAtMs == 0
		return t.endedAtMs != 0 && t.endedAtMs < beforeMs
	})
	return waiting
}
