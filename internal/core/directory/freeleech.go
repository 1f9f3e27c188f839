package directory

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

type tokenKey struct {
	member model.MemberID
	hash   model.InfoHash
}

func (k *tokenKey) Code(c *codec.Coder) {
	k.member.Code(c)
	k.hash.Code(c)
}

func (k tokenKey) compare(other tokenKey) int {
	return cmp.Or(cmp.Compare(k.member, other.member), k.hash.Compare(other.hash))
}

type tokenTerms struct {
	expiresAtMs  int64
	endsAtSnatch bool
	grant        model.TokenGrant // zero below feature level 3
}

// number is above zero, and above that of any earlier token of the member on the torrent.
func (t tokenTerms) number() model.TokenGrant { return t.grant + 1 }

func (t *tokenTerms) Code(c *codec.Coder) {
	codec.Int(c, &t.expiresAtMs)
	if c.AtLevel(2) {
		codec.Bool(c, &t.endsAtSnatch)
	}
	if c.AtLevel(3) {
		codec.Uint(c, &t.grant)
	}
}

// FreeleechToken makes one torrent free for one member.
type FreeleechToken struct {
	Member       model.MemberID `json:"member"`
	InfoHash     model.InfoHash `json:"info_hash"`
	ExpiresAtMs  int64          `json:"expires_at" help:"When the token ends, or 0 for never."`
	EndsAtSnatch bool           `json:"ends_at_snatch" help:"Whether the token ends when the download is complete."`
	Remove       bool           `json:"remove,omitempty" help:"In a change, ends the token."`
	BoughtAtMs   int64          `json:"bought_at,omitempty" help:"In a change, when the member bought the token. The grant then has no effect if that token is spent, so it can be repeated for 30 days."`
}

func (t *FreeleechToken) key() tokenKey { return tokenKey{t.Member, t.InfoHash} }

// Code implements codec.Value.
func (t *FreeleechToken) Code(c *codec.Coder) {
	t.Member.Code(c)
	t.InfoHash.Code(c)
	codec.Int(c, &t.ExpiresAtMs)
	dated := t.BoughtAtMs != 0
	if codec.Flags(c, &t.Remove, &t.EndsAtSnatch, &dated); dated {
		codec.Int(c, &t.BoughtAtMs)
	}
}

// SetFreeleechToken grants or removes a token.
var SetFreeleechToken = action(7, func(d *Directory, at fsm.Stamp, t *FreeleechToken) error { return d.setToken(t, at.AtMs) })

// FreeleechTokens is a list of tokens.
type FreeleechTokens = codec.List[FreeleechToken, *FreeleechToken]

// SetFreeleechTokens is SetFreeleechToken for many, from feature level 2. It passes over those that would be refused.
var SetFreeleechTokens = action(140, func(d *Directory, at fsm.Stamp, tokens *FreeleechTokens) error {
	for i := range *tokens {
		_ = d.setToken(&(*tokens)[i], at.AtMs) // the caller has counted them with CheckToken
	}
	return nil
})

// CheckToken says why the local copy would refuse a token.
func (d *Directory) CheckToken(t *FreeleechToken, nowMs int64) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.checkToken(t, nowMs)
}

func (s *state) checkToken(t *FreeleechToken, nowMs int64) error {
	_, noMember := s.member(t.Member)
	_, noTorrent := s.torrent(t.InfoHash)
	if err := cmp.Or(noMember, noTorrent); err != nil {
		return err
	}
	if t.BoughtAtMs != 0 && !s.policy.Follows(model.DatedPurchases) {
		return fsm.Refuse(fsm.Conflict, "bought_at: needs feature level 6")
	}
	if !t.Remove && expired(t.ExpiresAtMs, nowMs) {
		return fsm.Refuse(fsm.Invalid, "expires_at: is in the past (times are Unix milliseconds)")
	}
	return nil
}

func (s *state) setToken(t *FreeleechToken, nowMs int64) error {
	if err := s.checkToken(t, nowMs); err != nil {
		return err
	}
	if t.Remove {
		delete(s.freeleechTokens, t.key())
		return nil
	}
	terms := tokenTerms{expiresAtMs: t.ExpiresAtMs, endsAtSnatch: t.EndsAtSnatch}
	switch held, holds := s.freeleechTokens[t.key()]; {
	case !holds && s.spent.has(t):
		return nil
	case t.BoughtAtMs != 0 && held.endsAtSnatch && t.EndsAtSnatch:
		terms.grant = held.grant // a shard may have spent it
	case t.EndsAtSnatch && s.policy.Follows(model.TokensEndInShards):
		terms.grant = model.TokenGrant(s.nextTicket(nowMs))
	}
	s.freeleechTokens[t.key()] = terms
	return nil
}

// EndTokenAtSnatch removes a token if it is one that ends at the snatch. See Conditions.EndsToken.
var EndTokenAtSnatch = fsm.Command(141, func(d *Directory, _ fsm.Stamp, t *FreeleechToken) (codec.Empty, error) {
	if d.freeleechTokens[t.key()].endsAtSnatch {
		delete(d.freeleechTokens, t.key())
	}
	return codec.Empty{}, nil
}).Since(model.Level2)

// EndSpentTokens removes tokens whose snatches a torrent shard has counted. It spares one that has been granted again.
var EndSpentTokens = fsm.Command(220, func(d *Directory, at fsm.Stamp, spent *model.SpentTokens) (codec.Empty, error) {
	for _, t := range *spent {
		if key := (tokenKey{t.Member, t.InfoHash}); d.freeleechTokens[key].endsAtSnatch && d.freeleechTokens[key].number() <= t.Grant {
			delete(d.freeleechTokens, key)
			if d.policy.Follows(model.DatedPurchases) {
				d.spent.note(key, at.AtMs)
			}
		}
	}
	return codec.Empty{}, nil
}).Since(model.Level3)

// TokensAfter returns the local copy's first tokens after a given one, by member and then torrent.
func (d *Directory) TokensAfter(after *FreeleechToken, limit int) (tokens []FreeleechToken) {
	d.mu.RLock()
	for key, terms := range d.freeleechTokens {
		if key.compare(after.key()) > 0 {
			tokens = append(tokens, FreeleechToken{Member: key.member, InfoHash: key.hash, ExpiresAtMs: terms.expiresAtMs, EndsAtSnatch: terms.endsAtSnatch})
		}
	}
	d.mu.RUnlock()
	slices.SortFunc(tokens, func(a, b FreeleechToken) int { return a.key().compare(b.key()) })
	return tokens[:min(len(tokens), limit)]
}

// Expire drops the freeleech tokens, audit orders and old passkeys whose time is up, and ends the
// wait for a shorter interval. It has to be a command, because Authorize has no clock.
var Expire = fsm.Command(17, func(d *Directory, at fsm.Stamp, _ *codec.Empty) (codec.Empty, error) {
	maps.DeleteFunc(d.freeleechTokens, func(_ tokenKey, t tokenTerms) bool { return expired(t.expiresAtMs, at.AtMs) })
	d.orders = slices.DeleteFunc(d.orders, func(o Order) bool { return expired(o.ToMs, at.AtMs) })
	d.finishShortening(at.AtMs)
	d.access.expire(d.horizonStartMs(at.AtMs))
	return codec.Empty{}, nil
})

// HasExpired reports whether Expire would have anything to do at the given time.
func (d *Directory) HasExpired(nowMs int64) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if expired(d.settings.intervalFallsAtMs, nowMs) {
		return true
	}
	for _, token := range d.freeleechTokens {
		if expired(token.expiresAtMs, nowMs) {
			return true
		}
	}
	return d.access.hasExpired(d.horizonStartMs(nowMs)) || slices.ContainsFunc(d.orders, func(o Order) bool { return expired(o.ToMs, nowMs) })
}

func expired(expiresAtMs, nowMs int64) bool { return expiresAtMs != 0 && expiresAtMs <= nowMs }
