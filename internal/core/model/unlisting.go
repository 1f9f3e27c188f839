package model

import "github.com/lanternhold/lanternhold/internal/core/codec"

// Unlisting says that a member's peers must leave the peer lists, because it was
// disabled or banned, may no longer download, or has a new passkey.
type Unlisting struct {
	Number       UnlistingNumber
	Member       MemberID
	LeechersOnly bool
	AtMs         int64
}

// Code implements codec.Value.
func (u *Unlisting) Code(c *codec.Coder) {
	u.Number.Code(c)
	u.Member.Code(c)
	codec.Bool(c, &u.LeechersOnly)
	codec.Int(c, &u.AtMs)
}

// Unlistings is a list of them, in order of number.
type Unlistings = codec.List[Unlisting, *Unlisting]

// UnlistingNumber counts a cluster's unlistings from 1.
type UnlistingNumber uint64

// Code implements codec.Value.
func (n *UnlistingNumber) Code(c *codec.Coder) { codec.Uint(c, n) }
