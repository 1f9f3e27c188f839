package swarms

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
)

// forgotten is what is left of one member's records in one swarm.
type forgotten struct {
	// AgedTags are from before AgedAtMs, and tags from since. Both are sorted.
	Tags, AgedTags []uint64
	AgedAtMs       int64
	// UntaggedAtMs is when a record last went without leaving a tag, or zero.
	UntaggedAtMs int64
	Snatched     bool
	Parked       []ParkedPeer // oldest first
	// Formers are kept for a horizon after the switch to feature level 4.
	Formers []count.Formers
}

func (sw *Swarm) codeForgotten(c *codec.Coder) {
	codec.Map(c, &sw.Forgotten, codec.Uint[model.MemberID], func(c *codec.Coder, f *forgotten) {
		codec.SliceOf(c, &f.Tags, codec.Uint[uint64])
		codec.SliceOf(c, &f.AgedTags, codec.Uint[uint64])
		codec.Int(c, &f.AgedAtMs)
		codec.Int(c, &f.UntaggedAtMs)
		codec.Bool(c, &f.Snatched)
		codec.Slice(c, &f.Parked)
		codec.Slice(c, &f.Formers)
	})
}

// MayHold reports whether a record with that tag may be among the forgotten.
func (f *forgotten) MayHold(tag uint64) bool { return f.Holds(tag) || f.UntaggedAtMs != 0 }

func (f *forgotten) Holds(tag uint64) bool {
	_, recent := slices.BinarySearch(f.Tags, tag)
	_, aged := slices.BinarySearch(f.AgedTags, tag)
	return recent || aged
}

// SetForgotten replaces what is left of a member's records.
func (sw *Swarm) SetForgotten(member model.MemberID, f forgotten) {
	if sw.Forgotten == nil {
		sw.Forgotten = map[model.MemberID]forgotten{}
	}
	sw.Forgotten[member] = f
}

// parkedBytesMax bounds one member's in one swarm. It is chosen, and holds about 250.
const parkedBytesMax = 32 << 10

// ParkedPeer is a forgotten record that is kept whole.
type ParkedPeer struct {
	Tag uint64 // from identityTag
	RetiredPeer
}

// Code implements codec.Value.
func (p *ParkedPeer) Code(c *codec.Coder) {
	codec.Uint(c, &p.Tag)
	codec.Uint(c, &p.Flags)
	codec.Int(c, &p.HeardAtMs)
	codec.Uint(c, &p.StaleMs)
	codec.Bytes(c, &p.Counted)
	p.Passkeys.Code(c)
	if p.Account = true; c.Decoding() && new(account.Account).Decode(p.Counted) != nil {
		c.Fail("the account of a parked peer is damaged")
	}
}

// Park adds a copy of the record p, whose account has those bytes.
func (f *forgotten) Park(tag uint64, p *Peer, counted []byte) {
	f.Parked = append(f.Parked, ParkedPeer{tag, RetiredPeer{
		Flags: p.Flags, HeardAtMs: p.HeardAtMs, StaleMs: p.StaleMs, Counted: slices.Clone(counted), Passkeys: p.Passkeys, Account: true,
	}})
	bytes := 0
	for i := len(f.Parked) - 1; i >= 0; i-- {
		if bytes += len(f.Parked[i].Counted) + RetiredBytesMore; bytes > parkedBytesMax {
			f.Parked = slices.Delete(f.Parked, 0, i+1)
			return
		}
	}
}

// RetiredPeer is a record in the cold log.
type RetiredPeer struct {
	Flags     peerFlags
	HeardAtMs int64
	StaleMs   uint32
	// Counted is an account if account is set. Records of earlier feature levels have a
	// count.Record or, with FlagAliased, the RetiredKey of an alias's record.
	Counted []byte
	Account bool
	// The rest is kept from feature level 3.
	Passkeys     Passkeys
	OnlyImported bool
}

// Code codes it for the cold log.
func (r *RetiredPeer) Code(c *codec.Coder) {
	codec.Uint(c, &r.Flags)
	codec.Int(c, &r.HeardAtMs)
	codec.Uint(c, &r.StaleMs)
	codec.Borrowed(c, &r.Counted)
	if codec.Tail(c, r.Passkeys != Passkeys{} || r.OnlyImported || r.Account) {
		r.Passkeys.Code(c)
		codec.Bool(c, &r.OnlyImported)
	}
	if codec.Tail(c, r.Account) {
		codec.Bool(c, &r.Account)
	}
}

// RetiredBytesMore is more than a RetiredPeer adds to its counter's bytes.
const RetiredBytesMore = 32
