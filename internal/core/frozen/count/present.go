package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// An idle peer's announces are all alike, so a repeat may be a copy from the past or the peer's
// present. From feature level 3 its timing decides.

// A repeat weighs as many graces as have passed since the announce before it, up to an interval's.
// repeatsOfIdle is the weight that shows an idle peer. It takes two intervals, since one repeat may be a replay.
const repeatWeightMax, repeatsOfIdle = 6, 10

// observePresent is observeUnnumbered, and also tells whether x speaks for the peer's present.
func (r *Record) observePresent(x *report, a *model.Announce, at *Arrival) reading {
	if at.Outage {
		missed := unheard
		if at.Restored {
			missed |= restored
		}
		r.counter.flags |= missed
		for i := 0; r.split != nil && i < len(r.split.clients); i++ {
			r.split.clients[i].flags |= missed
		}
	}
	if x.event == model.EventStarted && x.up > 0 && r.counter.is(stopped) && r.history.has(x, model.EventStopped) {
		r.counter.flags |= echoed
	}
	if x.event == model.EventStopped && x.up > 0 && x.up < r.counter.marks.up && !x.knownToReset && !x.seen &&
		r.history.last.amounts != x.amounts && r.history.has(x, model.EventStarted) {
		r.counter.flags |= keepsTotals // its resume has overtaken it
	}
	before, left, again := r.counter, r.left(), r.noteRepeat(x, at)
	overdue := r.releaseOverdue(x.nowMs, at.Policy)
	read := r.observeUnnumbered(x, a, at)
	if read.opened && !before.is(rolled) && IsTransmission(&a.PeerID) {
		r.tiers = tiers{} // the run began unannounced
	}
	if read.novel || x.fading {
		r.heldBack = read.age < Repeated && read.rise == (amounts{}) && (!x.seen || again) && before.flags&(stopped|armed) != stopped
	}
	read.novel = read.novel && !again
	read.age = r.presentAge(x, &read, &before, at)
	switch {
	case read.age == Newest:
		left = r.counter.left
	case read.age != Stale && r.saysLeft(x, &before, left):
		left = x.left
	case r.counter.left != before.left:
		left = r.counter.left
	}
	if read.age == Newest || read.age == Repeated && at.SinceMs >= at.Policy.IntervalMs/2 {
		r.counter.set(repeating, read.age == Repeated)
	}
	r.leftOver, read.rise = left-r.counter.left, read.rise.plus(overdue)
	return read
}

// noteRepeat counts x if it repeats the newest announce, or the totals of a run that has stopped.
// Bytes that were held back as a possible straggler's are read again once the peer idles at them.
func (r *Record) noteRepeat(x *report, at *Arrival) (again bool) {
	c := &r.counter
	newest := r.heldBack && x.seenWithKey && r.history.last.matches(new(entryOf(x)))
	settled := x.amounts == c.marks && !c.is(stopped) || x.event == model.EventStopped || c.startsAfresh(x)
	switch {
	case settled || !newest && (!x.seen || x.amounts != c.marks || r.heldBack):
		r.repeats = 0
	case at.SinceMs > at.Policy.DueAfterMs():
		r.repeats = repeatWeightMax
	default:
		weight := (at.SinceMs + x.graceMs/4) / max(1, x.graceMs) // aria2 announces about once in a grace
		r.repeats = min(r.repeats+min(weight, repeatWeightMax), repeatsOfIdle)
	}
	if !newest || r.repeats < repeatsOfIdle || c.standsAt(x) || x.amounts == (amounts{}) || c.endsNear(x) {
		return false
	}
	x.seen, x.seenWithKey = false, false
	return true
}

// endsNear reports whether x is closer to the end of a run that has stopped than to zero. A straggler of
// that run then takes fewer bytes within the grace than a new run does.
func (c *counter) endsNear(x *report) bool {
	return c.is(stopped) && x.volume() > c.marks.volume()/2 && !c.marks.below(x.amounts) && !c.lacksLess(x)
}

// standsAt reports whether x says what the newest announce of the run said, whose downloaded may have dipped.
func (c *counter) standsAt(x *report) bool {
	return x.amounts == c.marks || x.up == c.marks.up && x.down < c.marks.down && x.left == c.left && !x.below(c.marks)
}

// presentAge corrects the age that the counter gave x. before is the counter as x found it.
func (r *Record) presentAge(x *report, read *reading, before *counter, at *Arrival) Age {
	c, halted := &r.counter, before.flags&(stopped|resumed) == stopped
	starts := x.event == model.EventStarted || x.event == model.EventPaused && before.startsAfresh(x)
	switch {
	case x.event == model.EventStopped:
		if read.age == Newest || read.age == Repeated && c.marks == (amounts{}) {
			c.flags &^= resumed
		}
		return read.age
	case read.age == Stale && x.seen && c.standsAt(x):
		read.age = Repeated
	case read.age == Stale && r.repeats > 0 && !halted:
		return Ambiguous
	}
	switch {
	case !halted || !c.is(stopped) || read.age == Stale || r.split != nil:
		return read.age
	case starts && x.young && x.left > c.left && x.left == c.wanted && (x.seen || c.is(outrun)):
		return Stale // a late copy of the run's own start
	case starts, at.SinceMs >= at.Policy.IntervalMs/2, r.repeats == repeatsOfIdle, !x.seen && x.nowMs-c.changedAtMs > x.graceMs:
		c.flags |= resumed
		return read.age
	case c.is(armed) && !c.standsAt(x):
		return read.age // its start has overtaken the stopped
	}
	return Stale
}

// saysLeft reports whether x, which the counter has not taken for the newest, still says what the peer
// lacks. A recheck changes that between two runs, and the second may count nothing for long.
func (r *Record) saysLeft(x *report, before *counter, said int64) bool {
	idle := x.amounts == amounts{} || before.startsAfresh(x)
	switch {
	case !idle && x.amounts != before.marks:
		return false
	case !x.seen:
		return idle && (x.left <= said || before.is(stopped|armed) || !before.mayStraggle(x))
	}
	return x.left < said && x.event != model.EventStopped && (idle || !before.is(stopped)) ||
		idle && mayStart(x.event) && x.event != model.EventStopped && before.flags&(stopped|resumed) == stopped
}

// left returns what the peer last said that it lacks.
func (r *Record) left() int64 { return r.counter.left + r.leftOver }
