package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// Unlimited is the download slots of a member that may leech any number of torrents.
	Unlimited = -1
	// DownloadSlotsMax is the largest limit that can be set.
	DownloadSlotsMax = 1<<31 - 1
)

// Limits is what a site can set for a member from feature level 2.
type Limits struct {
	DownloadSlots int32 `json:"download_slots" help:"How many torrents the member may download at once, or -1 for any number."`
	HideAddress   bool  `json:"hide_address" help:"Whether the member's addresses are left out of the peer changes."`
	// Traced is set from feature level 4, by SetTrace.
	Traced bool `json:"traced,omitempty" help:"Whether more of the member's announces are kept."`
}

// codeWithFlag codes the limits in the spare bits of a flag. Without any, that byte is as at level 1.
func (l *Limits) codeWithFlag(c *codec.Coder, flag *bool) {
	limited := l.DownloadSlots != Unlimited
	codec.Flags(c, flag, &l.HideAddress, &limited, &l.Traced)
	if limited {
		codec.Int(c, &l.DownloadSlots)
	} else if c.Decoding() {
		l.DownloadSlots = Unlimited
	}
}

// LimitsChange sets the limits that are not nil.
type LimitsChange struct {
	DownloadSlots *int32
	HideAddress   *bool
}

// Code implements codec.Value.
func (l *LimitsChange) Code(c *codec.Coder) {
	codeChange(c, &l.DownloadSlots, codec.Int[int32])
	codeChange(c, &l.HideAddress, codec.Bool)
}

func (l *LimitsChange) checkLimits() error {
	return checkRange("download_slots", l.DownloadSlots, Unlimited, DownloadSlotsMax)
}

func (l *LimitsChange) appliedTo(target Limits) Limits {
	change(&target.DownloadSlots, l.DownloadSlots)
	change(&target.HideAddress, l.HideAddress)
	return target
}

// HidesAddress reports whether the local copy keeps a member's addresses from the site.
func (d *Directory) HidesAddress(id model.MemberID) bool {
	member, err := d.Member(id)
	return err != nil || member.HideAddress
}

// MemberByPasskey returns the owner of a passkey from the local copy, even one that is refused.
func (d *Directory) MemberByPasskey(passkey model.Passkey) (_ Member, known bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if row, known := d.rowOfPasskey(passkey); known {
		return *d.members.at(row), true
	}
	return Member{}, false
}
