package directory

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A site learns from the feed that a token is spent, and until then may repeat its grant. A member has one token for
// a torrent at a time, so the time of its purchase tells that repeat from a new token.

// spentKeptMs is as long as Gazelle keeps a token by default.
const spentKeptMs = 30 * model.DayMs

// spentTokens has when each member last spent a token on each torrent.
type spentTokens struct {
	atMs      map[tokenKey]int64
	sweptAtMs int64
}

func (s *spentTokens) Code(c *codec.Coder) {
	codec.MapFunc(c, &s.atMs, tokenKey.compare, codeValue[tokenKey], codec.Int[int64])
	codec.Int(c, &s.sweptAtMs)
}

func (s *spentTokens) note(key tokenKey, nowMs int64) {
	if nowMs-s.sweptAtMs > model.DayMs {
		maps.DeleteFunc(s.atMs, func(_ tokenKey, atMs int64) bool { return atMs < nowMs-spentKeptMs })
		s.sweptAtMs = nowMs
	}
	put(&s.atMs, key, nowMs)
}

// has reports whether a grant repeats that of a token which is spent.
func (s *spentTokens) has(t *FreeleechToken) bool {
	return t.BoughtAtMs != 0 && t.BoughtAtMs <= s.atMs[t.key()]
}

func (s *spentTokens) erase(member model.MemberID) {
	maps.DeleteFunc(s.atMs, func(key tokenKey, _ int64) bool { return key.member == member })
}
