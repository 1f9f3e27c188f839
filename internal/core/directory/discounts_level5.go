package directory

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Feature level 5 charges a download across a restore at the lowest multiplier that has been set since.

// repeatsDiscounts reports whether one that is set now has that effect.
func (s *state) repeatsDiscounts() bool {
	return s.settings.AfterRestore && !s.policy.Follows(model.FreeAcrossRestores)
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
	d.settings.repeated = model.Period{FromMs: d.settings.discountsFromMs(), ToMs: at.AtMs}
}

// discountsFromMs returns the time since which any discount applies to a download across the latest restore.
func (s *Settings) discountsFromMs() int64 { return cmp.Or(s.repeated.FromMs, s.RestoredToMs) }
