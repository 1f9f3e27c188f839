package ruling

import "github.com/lanternhold/lanternhold/internal/core/codec"

// Cover says what has become of the bytes that a finding backs late. The judge pools a member's bytes, so only
// whoever keeps them by name knows that. The part of the release that it does not list is for bytes that are still held.
type Cover struct {
	// Advanced were paid by the allowance, which gets them back. Unheld were forfeited, or paid by the observing stage.
	Advanced, Unheld int64
	// Pardoned were settled by a pardon, so the record no longer counts them.
	Pardoned int64
	// Pooled says that the bytes are from before feature level 5, and that only Pardoned is known.
	Pooled bool
	// Excused is, from feature level 6, the part of the finding's change of excuses that is for bytes which staff have released.
	Excused int64
}

// Code implements codec.Value.
func (v *Cover) Code(c *codec.Coder) {
	codec.Int(c, &v.Advanced)
	codec.Int(c, &v.Unheld)
	codec.Int(c, &v.Pardoned)
	excuses := v.Excused != 0
	if codec.Flags(c, &v.Pooled, &excuses); excuses {
		codec.Int(c, &v.Excused)
	}
}

// Rest is the bytes that a pardon leaves withheld, which are the newest.
type Rest struct {
	Bytes int64
	// BackedHeld and BackedLost are the parts that were withheld only because credit was stopped.
	BackedHeld, BackedLost int64
}
