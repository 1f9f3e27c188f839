package continuous

import (
	"fmt"
	"slices"
	"strings"
)

// Period is a time of which every moment can be restored.
type Period struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// damage is what Check has found.
type damage struct {
	objects map[Ref]bool
	// breaks has each damaged segment in order, with the last moment that does not need it.
	breaks []Mark
}

// lastMomentMs returns the last that a base restores. That is before its first if there is none.
func (d *damage) lastMomentMs(base *Base) int64 {
	if slices.ContainsFunc(base.Groups, func(c GroupCopy) bool { return d.objects[c.Snapshot] }) {
		return 0
	}
	for _, b := range d.breaks {
		if base.FirstSegment <= b.Segment && b.Segment <= base.End.Segment {
			return b.MomentMs
		}
	}
	return base.End.MomentMs
}

// Periods has one for each run, less the moments that Check has found to be lost.
func (r *Reader) Periods() (periods []Period) {
	var coveredMs int64
	for _, base := range r.Bases {
		toMs := r.damage.lastMomentMs(base)
		if toMs < max(base.FromMs, coveredMs) {
			continue
		}
		if base.FromMs > coveredMs {
			periods = append(periods, Period{From: FormatMoment(base.FromMs)})
		}
		periods[len(periods)-1].To, coveredMs = FormatMoment(toMs), toMs
	}
	return periods
}

// Coverage puts the Periods into words.
func (r *Reader) Coverage() string {
	var periods []string
	for _, p := range r.Periods() {
		periods = append(periods, "from "+p.From+" to "+p.To)
	}
	if len(periods) == 0 {
		return "no moment"
	}
	return "every moment " + strings.Join(periods, ", and ")
}

// Lacks returns an error that says which moments the backup does have.
func (r *Reader) Lacks(what string) error {
	return fmt.Errorf("the backup does not cover %s; it has %s", what, r.Coverage())
}
