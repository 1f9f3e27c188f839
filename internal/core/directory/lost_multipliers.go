package directory

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// LostMultipliers repeats the sitewide multipliers that a restore has lost. It has no effect outside that restore's
// move. One command both looks and writes, so it can undo nothing that staff have set.
type LostMultipliers struct {
	// Each of these is set only if nobody has set it since the restore.
	MultiplierChange
	// Discount is a multiplier of download that the site has had since the backup. It is noted, and not set.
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
	if lost.Discount != nil && s.AfterRestore && *lost.Discount < s.DownPercent {
		d.noteDiscount(at, *lost.Discount)
	}
	if lost.UpPercent != nil && s.UpFromBackup {
		s.UpPercent, s.UpFromBackup = *lost.UpPercent, false
	}
	if lost.DownPercent != nil && s.DownFromBackup {
		s.DownPercent, s.DownFromBackup = *lost.DownPercent, false
	}
}

// noteDiscount writes the edits of a multiplier that is set and at once set back. They belong to no act, so none can be undone.
func (d *Directory) noteDiscount(at fsm.Stamp, percent uint16) {
	site := Subject{}
	standing, discounted := d.valuesOf(site), d.valuesOf(site)
	discounted.rules.DownPercent = &percent
	for _, edits := range [][]Edit{editsBetween(site, standing, discounted), editsBetween(site, discounted, standing)} {
		d.log.edits.last++
		d.archive.Put(editsKey(site, d.log.edits.last), codec.Encode(&editRow{atMs: at.AtMs, edits: edits}))
	}
	d.settings.repeated = model.Period{FromMs: d.settings.DiscountsFromMs(), ToMs: at.AtMs}
}
