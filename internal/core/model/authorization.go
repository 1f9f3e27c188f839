package model

import "github.com/lanternhold/lanternhold/internal/core/codec"

// Authorization is what an announce says of the copy of the directory that admitted it. That copy
// may lag, so the shard needs this to put the announce in order with what it has heard since.
// It is zero below feature level 3, and for an announce from a trace.
type Authorization struct {
	Passkey PasskeyHash
	// Unlisted is the latest unlisting of the member or the torrent that the copy had, or zero.
	Unlisted UnlistingNumber
	// Grant is that of a freeleech token which ends at the snatch, or zero.
	// DownPercent is then the multiplier that applies without the token.
	Grant       TokenGrant
	DownPercent Percent
	// SiteID is the site's id for the torrent, or zero.
	SiteID uint64
	// MovingIn says that a download across a restore may be under a rule which the announce's terms lack: the site
	// has yet to repeat its rules, or has repeated one that has ended.
	MovingIn bool
	// TookOverAtMs is when this hash of a hybrid began to count in place of the other, or zero.
	TookOverAtMs int64
	// TurnAtMs is, under OneIdentityForAHybrid, when this hash's turn began, if it has it and both hashes are registered.
	TurnAtMs int64
	// Private says, under Canaries, that the torrent's file has that flag, and that no other swarm counts its clients.
	Private bool
}

// Code implements codec.Value.
func (a *Authorization) Code(c *codec.Coder) {
	codec.Uint(c, &a.Passkey)
	a.Unlisted.Code(c)
	codec.Uint(c, &a.Grant)
	codec.Uint(c, &a.DownPercent)
	codec.Uint(c, &a.SiteID)
	tookOver, takesTurns := a.TookOverAtMs != 0, a.TurnAtMs != 0
	if codec.Flags(c, &a.MovingIn, &tookOver, &takesTurns, &a.Private); tookOver {
		codec.Int(c, &a.TookOverAtMs)
	}
	if takesTurns {
		codec.Int(c, &a.TurnAtMs)
	}
}

// PasskeyHash tells one member's passkeys apart. It is too short to identify anyone.
type PasskeyHash uint16

// The values that no passkey has.
const (
	PasskeyUnknown PasskeyHash = iota
	PasskeyNone
)

// Hash returns the passkey's hash.
func (p *Passkey) Hash() PasskeyHash { return p.Tag().Hash() }

// Hash returns that of the passkey with this tag.
func (t PasskeyTag) Hash() PasskeyHash { return max(PasskeyHash(t), PasskeyNone+1) }

// TokenGrant numbers the grants of freeleech tokens, in order.
type TokenGrant uint64

// SpentToken is a freeleech token whose snatch a torrent shard has counted.
type SpentToken struct {
	Member   MemberID
	InfoHash InfoHash
	Grant    TokenGrant
}

// Code implements codec.Value.
func (t *SpentToken) Code(c *codec.Coder) {
	t.Member.Code(c)
	t.InfoHash.Code(c)
	codec.Uint(c, &t.Grant)
}

// SpentTokens is a list of them.
type SpentTokens = codec.List[SpentToken, *SpentToken]
