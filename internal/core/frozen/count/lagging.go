package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is about a tier of Transmission that began later than another (tiers.go).

// observeLagging takes any announce but a start, once a tier has shown that it lags.
func (r *Record) observeLagging(x *report, at *Arrival) (read reading, taken bool) {
	t, c := &r.tiers, &r.counter
	final := x.event == model.EventStopped
	lags := x.below(c.marks) || x.down < c.marks.down && x.wanted() < c.wanted-t.joining.lag.down/2 ||
		(c.is(over) || t.joining.confirmed) && c.lacksLess(x)
	// Transmission's left leaves out parts of pieces, so only a tier that has just begun explains a start that lacks less.
	joined := c.flags&(over|stopped) == over && x.wanted() != c.wanted
	switch {
	case r.awaitsRun(), len(t.live) == 0 && (t.joining.heardAtMs == 0 || x.seen || !lags && !joined):
		return reading{}, false
	case len(t.live) == 0 && (c.is(stopped) && !final || !final && c.mayStraggle(x)),
		len(t.live) == 0 && (c.ended.holds(x) || c.cutOff.admits(x)):
		return reading{}, false
	case len(t.live) == 0:
		t.live = []tier{{last: c.marks, wanted: c.wanted, heardAtMs: c.changedAtMs, confirmed: c.changedAtMs > t.joining.heardAtMs}}
		if c.is(unheard) {
			t.live[0].heardAtMs = max(c.changedAtMs, x.nowMs-x.graceMs-1)
		}
		if !c.is(stopped) {
			c.cutOff.cover(c.span(x.nowMs+x.graceMs), x.nowMs) // in case that its stopped is overtaken by the next run
		}
	}
	r.split = nil
	if x.seen {
		return t.repeat(x), true
	}
	i := r.tierOf(x, at)
	if i < 0 {
		return reading{age: Ambiguous, novel: true}, true
	}
	k, y := &t.live[i], *x
	if k.outrunAtMs == 0 {
		k.last, k.wanted, k.heardAtMs = k.last.higher(x.amounts), x.wanted(), x.nowMs
		k.confirmed = i < len(t.live)-1
	}
	y.amounts = x.plus(k.lag).higher(c.marks)
	ended := c.flags & stopped
	c.disarm()
	read = c.raise(&y)
	c.flags |= ended
	// The next run must expect the stragglers of every tier.
	c.floor, c.wanted = amounts{}, min(x.wanted(), t.live[len(t.live)-1].wanted)
	read.novel = true
	return read, true
}

func (t *tiers) repeat(x *report) reading {
	for i := range t.live {
		if k := &t.live[i]; k.last == x.amounts {
			k.heardAtMs = x.nowMs
			return reading{age: Repeated}
		}
	}
	return reading{age: Stale}
}

// tierOf returns the tier that may have sent x and makes it count least, or -1 if it may be a straggler.
// A tier that has been silent since the next began was probably edited into it. So it keeps what could
// be its own only for as long as the next would need to be heard.
func (r *Record) tierOf(x *report, at *Arrival) int {
	t, c := &r.tiers, &r.counter
	dueMs, final := at.Policy.DueAfterMs(), x.event == model.EventStopped
	for i := 0; i < len(t.live); i++ {
		k, next := &t.live[i], &t.joining
		if i+1 < len(t.live) {
			next = &t.live[i+1]
		}
		silent, last := x.nowMs-k.heardAtMs > dueMs, i+1 == len(t.live)
		apart := k.wanted - next.wanted
		downloaded := next.heardAtMs != 0 && next.lag.down > k.lag.down && apart > 0
		behind := x.plus(k.lag).below(c.marks)
		switch {
		case downloaded && x.wanted() < k.wanted-apart/2 && x.wanted() > next.wanted-apart/2:
			continue
		case x.below(k.last) && !final && x.nowMs-k.heardAtMs <= x.graceMs && !x.plus(k.lag).below(c.floor):
			return -1
		case behind && k.outrunAtMs != 0:
			k.confirmed, k.outrunAtMs = true, 0 // so the higher counters were its own
		case x.below(k.last):
			continue
		case last || !silent || downloaded || k.confirmed && !behind:
			k.outrunAtMs = 0
			return i
		case behind:
		case k.outrunAtMs == 0 && !final:
			k.outrunAtMs = x.nowMs
			return i
		case x.nowMs-k.outrunAtMs <= dueMs && !final:
			return i
		default:
			t.live = slices.Delete(t.live, i, i+1)
			i--
		}
	}
	if t.joining.heardAtMs == 0 {
		return -1
	}
	return t.join()
}

func (t *tiers) join() int {
	if len(t.live) == tiersMax {
		stalest := 0
		for i := range t.live {
			if t.live[i].heardAtMs < t.live[stalest].heardAtMs {
				stalest = i
			}
		}
		t.live = slices.Delete(t.live, stalest, stalest+1)
	}
	t.live, t.joining = append(t.live, t.joining), tier{}
	return len(t.live) - 1
}

// noteOutage follows an outage, in which no tier could be heard. If the shard was restored, lower
// counters may be of a tier whose start it has missed. They count from where they stand.
func (r *Record) noteOutage(x *report, at *Arrival) {
	t, c := &r.tiers, &r.counter
	for i := 0; at.Outage && i < len(t.live); i++ {
		t.live[i].heardAtMs = max(t.live[i].heardAtMs, x.nowMs-x.graceMs-1)
	}
	if !x.seen && len(t.live) == 0 && t.joining.heardAtMs == 0 && !c.is(stopped) && !c.startsAfresh(x) && c.missedStart(x) {
		t.joining = tier{lag: c.marks.over(x.amounts), last: x.amounts, wanted: x.wanted(), heardAtMs: x.nowMs, confirmed: true}
	}
}
