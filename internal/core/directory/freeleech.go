package directory

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/machine"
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

// FreeleechToken makes one torrent free for one member.
type FreeleechToken struct {
	Member      model.MemberID
	InfoHash    model.InfoHash
	ExpiresAtMs int64 // zero for never
	Remove      bool
}

// Code implements codec.Value.
func (t *FreeleechToken) Code(c *codec.Coder) {
	t.Member.Code(c)
	t.InfoHash.Code(c)
	codec.Int(c, &t.ExpiresAtMs)
	codec.Bool(c, &t.Remove)
}

// SetFreeleechToken grants or removes a token.
var SetFreeleechToken = action(7, func(d *Directory, at machine.Stamp, t *FreeleechToken) error {
	_, noMember := d.member(t.Member)
	_, noTorrent := d.torrent(t.InfoHash)
	if err := cmp.Or(noMember, noTorrent); err != nil {
		return err
	}
	key := tokenKey{t.Member, t.InfoHash}
	switch {
	case t.Remove:
		delete(d.freeleechTokens, key)
	case t.ExpiresAtMs != 0 && t.ExpiresAtMs <= at.AtMs:
		return machine.Refuse(machine.Invalid, "expires_at: is in the past (times are Unix milliseconds)")
	default:
		d.freeleechTokens[key] = t.ExpiresAtMs
	}
	return nil
})

// Expire drops the freeleech tokens, audit orders and old passkeys whose time is up. It has
// to be a command, because Authorize has no clock.
var Expire = machine.Command(17, func(d *Directory, at machine.Stamp, _ *codec.Empty) (codec.Empty, error) {
	maps.DeleteFunc(d.freeleechTokens, func(_ tokenKey, expiresAtMs int64) bool { return expired(expiresAtMs, at.AtMs) })
	d.orders = slices.DeleteFunc(d.orders, func(o Order) bool { return expired(o.ToMs, at.AtMs) })
	d.access.expire(at.AtMs - d.policy.HorizonMs())
	return codec.Empty{}, nil
})

// HasExpired reports whether Expire would have anything to do at the given time.
func (d *Directory) HasExpired(nowMs int64) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, expiresAtMs := range d.freeleechTokens {
		if expired(expiresAtMs, nowMs) {
			return true
		}
	}
	return d.access.hasExpired(nowMs-d.policy.HorizonMs()) || slices.ContainsFunc(d.orders, func(o Order) bool { return expired(o.ToMs, nowMs) })
}

func expired(expiresAtMs, nowMs int64) bool { return expiresAtMs != 0 && expiresAtMs <= nowMs }
