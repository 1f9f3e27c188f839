package account

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// From feature level 3 a token that ends at the snatch ends when a download finishes under it.
// The directory hears of that later, so until then the shard takes the token out of each announce.

// SpentTokens holds each member's latest spent token on a torrent. Earlier grants are spent too.
type SpentTokens map[frame.Subject]spentToken

// spentToken is kept until no copy of the directory can have the token.
type spentToken struct {
	grant model.TokenGrant
	// EndedAtMs is when the directory was known to have dropped it, or zero.
	EndedAtMs int64
}

func (t *spentToken) code(c *codec.Coder) {
	codec.Uint(c, &t.grant)
	codec.Int(c, &t.EndedAtMs)
}

// spentTokensMax keeps one command to the directory short.
const spentTokensMax = 4096

// CutSpentTokens implements the operation of that name.
func (s *Teller) CutSpentTokens(_ fsm.Stamp, ended *model.SpentTokens) (next model.SpentTokens, _ error) {
	for _, t := range *ended {
		if key := (frame.Subject{Member: t.Member, Hash: t.InfoHash}); t.Grant != 0 && s.SpentTokens[key].grant == t.Grant {
			s.SpentTokens[key] = spentToken{t.Grant, s.Clock.NowMs}
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.SpentTokens), frame.Subject.Compare) {
		if t := s.SpentTokens[key]; t.EndedAtMs == 0 && len(next) < spentTokensMax {
			next = append(next, model.SpentToken{Member: key.Member, InfoHash: key.Hash, Grant: t.grant})
		}
	}
	return next, nil
}

// SpendToken comes with an announce that finishes a download.
func (s *Teller) SpendToken(a *model.Announce) {
	if a.Authorization.Grant != 0 {
		s.SpentTokens[frame.Subject{Member: a.Member, Hash: a.InfoHash}] = spentToken{grant: a.Authorization.Grant}
		s.outbox.AddUsage(&outbox.Usage{
			Member: a.Member, InfoHash: a.InfoHash, SiteID: a.Authorization.SiteID,
			UpPercent: a.Terms.UpPercent, DownPercent: a.Terms.DownPercent, TokenSpent: true,
		})
	}
}

// TakeOutOf gives a the terms that apply without its token, if that is spent.
func (tokens SpentTokens) TakeOutOf(a *model.Announce) {
	if a.Authorization.Grant == 0 {
		return
	}
	key := frame.Subject{Member: a.Member, Hash: a.InfoHash}
	if spent := tokens[key].grant; a.Authorization.Grant <= spent {
		a.Terms.DownPercent, a.Authorization.Grant = a.Authorization.DownPercent, 0
		tokens[key] = spentToken{grant: spent} // the directory may have been restored with it
	}
}

// expire reports whether the directory has yet to hear of any.
func (tokens SpentTokens) expire(f *frame.Frame) (waiting bool) {
	beforeMs := f.StaleBeforeMs()
	maps.DeleteFunc(tokens, func(_ frame.Subject, t spentToken) bool {
		waiting = waiting || t.EndedAtMs == 0
		return t.EndedAtMs != 0 && t.EndedAtMs < beforeMs
	})
	return waiting
}
