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
	// Released is, from feature level 7, the part of Unheld that staff or the observing stage have paid.
	Released int64
	// Sure is, from feature level 7, the part of the finding's new sure bytes that is no longer held.
	Sure int64
	// If Bounded is set, the allowance may pay no more than AdvanceMax of the bytes that are held.
	Bounded    bool
	AdvanceMax int64
	// Denied takes the place of all those in the cover of a revocation.
	Denied Denied
}

// Denied says what has become of the bytes that a revoked machine has denied, and that nothing has backed since.
type Denied struct {
	// Held and Lost are still withheld. Advanced were paid by the allowance, and Paid by staff or by the observing stage.
	Held, Lost, Advanced, Paid int64
	// Named is how much of the record's own sum these stand for. The rest was denied below feature level 7.
	Named int64
}

// Code implements codec.Value.
func (v *Cover) Code(c *codec.Coder) {
	codec.Int(c, &v.Advanced)
	codec.Int(c, &v.Unheld)
	codec.Int(c, &v.Pardoned)
	excuses, sure, released, denied := v.Excused != 0, v.Sure != 0, v.Released != 0, v.Denied != Denied{}
	if codec.Flags(c, &v.Pooled, &excuses, &released, &denied, &v.Bounded, &sure); excuses {
		codec.Int(c, &v.Excused)
	}
	if sure {
		codec.Int(c, &v.Sure)
	}
	if v.Bounded {
		codec.Int(c, &v.AdvanceMax)
	}
	if released {
		codec.Int(c, &v.Released)
	}
	if d := &v.Denied; denied {
		for _, amount := range [...]*int64{&d.Held, &d.Lost, &d.Advanced, &d.Paid, &d.Named} {
			codec.Int(c, amount)
		}
	}
}

// Rest is the bytes that a pardon leaves withheld, which are the newest.
type Rest struct {
	Bytes int64
	// BackedHeld and BackedLost are the parts that were withheld only because credit was stopped.
	BackedHeld, BackedLost int64
}
