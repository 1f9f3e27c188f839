package model

import "github.com/lanternhold/lanternhold/internal/core/codec"

// Unlisting says that a member's peers must leave the peer lists, because it was
// disabled or banned, may no longer download, or has a new passkey.
type Unlisting struct {
	Number       UnlistingNumber
	Member       MemberID
	LeechersOnly bool
	AtMs         int64
	// From feature level 3 on, it may instead say that the member was erased, or that the torrent InfoHash was deleted.
	Erased, Deleted bool
	InfoHash        InfoHash
	// From level 5 on, it may say that a site has begun to load, which voids the peers of earlier imports.
	Loading bool
}

// Code implements codec.Value.
func (u *Unlisting) Code(c *codec.Coder) {
	u.Number.Code(c)
	u.Member.Code(c)
	codec.Flags(c, &u.LeechersOnly, &u.Erased, &u.Deleted, &u.Loading)
	codec.Int(c, &u.AtMs)
	if u.Deleted {
		u.InfoHash.Code(c)
	}
}

// Withdraws reports whether it is an erasure, a deletion or the start of a load.
func (u Unlisting) Withdraws() bool { return u.Erased || u.Deleted || u.Loading }

// Unlistings is a list of them, in order of number.
type Unlistings = codec.List[Unlisting, *Unlisting]

// UnlistingNumber orders a cluster's unlistings. From feature level 3 on it is an fsm.Ticket.
type UnlistingNumber uint64

// Code implements codec.Value.
func (n *UnlistingNumber) Code(c *codec.Coder) { codec.Uint(c, n) }
