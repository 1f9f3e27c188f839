package directory

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// LostMultipliers repeats the sitewide multipliers that a restore has lost. It has no effect outside that restore's
// move. One command both looks and writes, so it can undo nothing that staff have set.
type LostMultipliers struct {
	// Each of these is set only if nobody has set it since the restore.
	MultiplierChange
	// Discount is a multiplier of download that the site has had since the backup. Only feature level 5 notes it.
	Discount *uint16
}

// Code implements codec.Value.
func (l *LostMultipliers) Code(c *codec.Coder) {
	l.MultiplierChange.Code(c)
	codeChange(c, &l.Discount, codec.Uint[uint16])
}

func (l *LostMultipliers) check() error {
	return cmp.Or(
		checkRange("lost_up_percent", l.UpPercent, 0, PercentMax),
		checkRange("lost_down_percent", l.DownPercent, 0, PercentMax),
		checkRange("lost_discount_percent", l.Discount, 0, PercentMax),
	)
}

// repeatMultipliers comes before the command's other changes, since their edit is written after those of a discount.
func (d *Directory) repeatMultipliers(at fsm.Stamp, lost *LostMultipliers) {
	s := &d.settings
	if lost.Discount != nil && d.repeatsDiscounts() && *lost.Discount < s.DownPercent {
		d.noteDiscount(at, *lost.Discount)
	}
	if lost.UpPercent != nil && s.UpFromBackup {
		s.UpPercent, s.UpFromBackup = *lost.UpPercent, false
	}
	if lost.DownPercent != nil && s.DownFromBackup {
		s.DownPercent, s.DownFromBackup = *lost.DownPercent, false
	}
}
