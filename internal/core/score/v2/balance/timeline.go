package balance

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/radix"
)

// Transfer is bytes that a member moved at unknown times within a period.
type Transfer struct {
	Member model.MemberID
	model.Period
	Bytes float64
}

// Within returns the bytes that fall in a period if the rate was even.
func (t *Transfer) Within(period model.Period) float64 {
	span := t.span()
	return float64(t.Bytes * (float64(span.OverlapMs(period)) / float64(span.LengthMs())))
}

// Touches reports whether any of the bytes may fall in a period.
func (t *Transfer) Touches(period model.Period) bool { return t.span().OverlapMs(period) > 0 }

// span is at least a millisecond long.
func (t *Transfer) span() model.Period {
	return model.Period{FromMs: min(t.FromMs, t.ToMs-1), ToMs: t.ToMs}
}

// Timeline answers, in logarithmic time, how much was moved during a period.
type Timeline struct {
	moments []moment
	// times has each one's, apart so that a search reads little memory.
	times []int64
}

// moment is a time at which a transfer starts or ends, with the sums through it.
type moment struct {
	atMs           int64
	started, ended float64
	// moved is the bytes until atMs at even rates, and bytesPerMs the rate from then on.
	moved, bytesPerMs float64
}

// NewTimeline returns the timeline of some transfers.
func NewTimeline(transfers []Transfer) Timeline {
	type change struct {
		atMs     int64
		position int // twice that of the transfer, and one more for its end
	}
	changes := make([]change, 0, 2*len(transfers))
	for i := range transfers {
		span := transfers[i].span()
		changes = append(changes, change{span.FromMs, 2 * i}, change{span.ToMs, 2*i + 1})
	}
	// Ties keep their order, on which the sums depend.
	radix.Sort(changes, func(c *change) uint64 { return radix.Signed(c.atMs) })
	distinct := 0
	for i := range changes {
		if i == 0 || changes[i].atMs != changes[i-1].atMs {
			distinct++
		}
	}
	line := Timeline{make([]moment, 0, distinct), make([]int64, 0, distinct)}
	var now moment
	for i, c := range changes {
		t := &transfers[c.position/2]
		rate := t.Bytes / float64(t.span().LengthMs())
		now.moved, now.atMs = now.movedUntil(c.atMs), c.atMs
		if c.position%2 == 0 {
			now.started, now.bytesPerMs = now.started+t.Bytes, now.bytesPerMs+rate
		} else {
			now.ended, now.bytesPerMs = now.ended+t.Bytes, max(0, now.bytesPerMs-rate)
		}
		if i+1 == len(changes) || changes[i+1].atMs != c.atMs {
			line.moments, line.times = append(line.moments, now), append(line.times, c.atMs)
		}
	}
	return line
}

func (m moment) movedUntil(atMs int64) float64 {
	return m.moved + float64(m.bytesPerMs*float64(atMs-m.atMs))
}

func (t *Timeline) at(atMs int64) moment {
	switch i, found := slices.BinarySearch(t.times, atMs); {
	case found:
		return t.moments[i]
	case i > 0:
		return t.moments[i-1]
	}
	return moment{}
}

// Most returns the sum of the transfers that touch a period.
func (t *Timeline) Most(period model.Period) float64 {
	return max(0, t.at(period.ToMs-1).started-t.at(period.FromMs).ended)
}

// Likely returns what was moved in a period if each transfer's rate was even.
func (t *Timeline) Likely(period model.Period) float64 {
	return max(0, t.at(period.ToMs).movedUntil(period.ToMs)-t.at(period.FromMs).movedUntil(period.FromMs))
}
