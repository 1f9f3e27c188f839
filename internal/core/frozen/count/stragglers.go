package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// A straggler is a request that first arrives after one that was sent later.

// span bounds the stragglers that one or more runs may still have on their way.
type span struct {
	floor, marks amounts
	// wanted is the least that left and downloaded of a straggler add up to.
	wanted  int64
	untilMs int64 // zero if there is no such run
	key     uint32
}

// span describes the current run. Wasted bytes can make up half of downloaded.
func (c *counter) span(untilMs int64) span {
	return span{floor: c.floor, marks: c.marks, wanted: c.wanted - c.marks.down/2, untilMs: untilMs, key: c.key}
}

// cover widens s to take in another run.
func (s *span) cover(run span, nowMs int64) {
	if s.untilMs >= nowMs {
		run.floor, run.marks = run.floor.lower(s.floor), run.marks.higher(s.marks)
		run.wanted, run.untilMs = min(run.wanted, s.wanted), max(run.untilMs, s.untilMs)
	}
	*s = run
}

// admits reports whether x may come from one of the runs, if those went on past their marks.
func (s *span) admits(x *report) bool {
	return x.nowMs <= s.untilMs && !x.below(s.floor) && x.wanted() >= s.wanted
}

// holds is admits for runs that went no further than their marks.
func (s *span) holds(x *report) bool { return s.admits(x) && !s.marks.below(x.amounts) }

// followOn makes c expect the stragglers of previous's run, and those that it expected.
func (c *counter) followOn(previous *counter, x *report) {
	c.ended, c.cutOff = previous.ended, previous.cutOff
	if previous.is(stopped) {
		c.ended.cover(previous.span(previous.changedAtMs+x.graceMs), x.nowMs)
	} else {
		c.cutOff.cover(previous.span(x.nowMs+x.graceMs), x.nowMs)
	}
}

// mayStraggle reports whether x may have been sent in the current run, before the newest announce.
func (c *counter) mayStraggle(x *report) bool {
	run := c.span(c.changedAtMs + x.graceMs)
	if x.amounts == (amounts{}) {
		run.wanted = 0 // before a client has the metadata, left says nothing
	}
	return run.holds(x)
}

// OutwaitedStraggler reports whether a, which a node has held since heldAtMs, would then have been held back as a straggler and
// no longer is. The tracker id of a client that echoes tells without the grace.
func (r *Record) OutwaitedStraggler(a *model.Announce, heldAtMs, nowMs, graceMs int64) bool {
	straggles := func(atMs int64) bool {
		x, c := newReport(a, atMs), &r.counter
		x.graceMs = graceMs
		return x.volume() > 0 && (x.below(c.marks) && c.mayStraggle(&x) || c.ended.holds(&x) || c.cutOff.admits(&x) || r.covered.holds(&x))
	}
	return !mayStart(a.Event) && !r.chain.knows(&a.TrackerID) && straggles(heldAtMs) && !straggles(nowMs)
}

// forget drops what no straggler can need any more. A run that a new key cut off is
// kept longer, since its stopped is recognized however late it comes.
func (c *counter) forget(x *report, horizonAtMs int64) {
	if x.nowMs > c.ended.untilMs {
		c.ended = span{}
	}
	if x.nowMs > c.cutOff.untilMs && (!c.is(keyed) || c.cutOff.untilMs < horizonAtMs) {
		c.cutOff = span{}
	}
	if x.nowMs-c.changedAtMs > x.graceMs {
		c.floor = c.marks
	}
	if x.nowMs > c.cutOff.untilMs {
		c.flags &^= crossed
	}
	if c.sharedDown <= c.marks.down {
		c.sharedDown = 0
	}
}

// earlierRun takes x if it may belong to a run before the current one.
func (c *counter) earlierRun(x *report) (read reading, taken bool) {
	final := x.event == model.EventStopped
	switch {
	case c.trusts(x) && !c.continuesCutOff(x) && (final || !x.below(c.marks) || !c.ended.holds(x)):
		return reading{}, false
	case c.flags&(keyed|shared) == keyed && x.event != model.EventStarted && !c.owns(x.key):
		return c.earlierKey(x), true
	case final && c.cutOff.admits(x) && !x.below(c.cutOff.marks):
		// It ends either that run or this one, so the smaller rise is certain.
		read = reading{rise: x.over(c.cutOff.marks), age: Ambiguous}
		if !c.is(stopped) && !x.below(c.marks) {
			read.rise = read.rise.lower(x.over(c.marks))
		}
		c.set(crossed, c.is(crossed) || c.is(keyed) && !c.owns(x.key))
		c.cutOff.marks, c.cutOff.untilMs = c.cutOff.marks.higher(x.amounts), x.nowMs+x.graceMs
		return read, true
	case c.cutOff.admits(x), !final && c.ended.holds(x):
		return reading{age: Ambiguous}, true
	}
	idle := c.marks == amounts{} && !c.is(stopped)
	expired := x.nowMs > max(c.ended.untilMs, c.cutOff.untilMs)
	switch {
	case c.is(keyed) && c.is(shared) && x.keyKnown && !final && idle && expired:
		c.addTwinKey(x.key) // its start only armed the run before, and the next key's opened this one
	case c.is(keyed) && c.is(armed):
		c.flags &^= keyed // its start may have armed the counter, and then the key has not changed within a run
	case c.is(keyed):
		c.flags = c.flags&^keyed | manyKeys
	}
	return reading{}, false
}

// continuesCutOff reports whether x carries on the download of the run that a new key has just
// cut off, though it has the new key. A client that changes its key in mid-run can send that.
func (c *counter) continuesCutOff(x *report) bool {
	previous := &c.cutOff
	return previous.admits(x) && x.down > previous.marks.down && x.wanted() > c.wanted &&
		x.wanted() == previous.wanted+previous.marks.down/2
}

// earlierKey takes an announce under a key that the current run does not use.
func (c *counter) earlierKey(x *report) reading {
	previous := &c.cutOff
	late := x.nowMs > previous.untilMs
	switch {
	case late && x.event != model.EventStopped:
		*previous = span{} // that key lives on, perhaps with the same counter
		return reading{age: Stale, impossible: true}
	case previous.untilMs == 0 || x.key != previous.key || x.below(previous.marks) || c.ended.holds(x):
		return reading{age: Stale}
	}
	read := reading{rise: x.over(previous.marks), age: Stale}
	if c.mayContinue(x) {
		// The new key may be a second one for this client. So only a stopped counts, by the smaller
		// rise, and the new key's own copies of this run are then held back like stragglers.
		c.flags |= crossed
		if x.event != model.EventStopped {
			return reading{age: Stale}
		}
		read.rise, previous.untilMs = read.rise.lower(x.over(c.marks)), x.nowMs+x.graceMs
		previous.floor, previous.wanted = amounts{}, min(previous.wanted, x.wanted())
	}
	previous.marks = previous.marks.higher(x.amounts)
	if x.event == model.EventStopped {
		previous.key = 0 // what that key sends above these totals is of a later run
	}
	return read
}

// mayContinue reports whether x could follow the newest announce of the current run, in it or in a later one.
func (c *counter) mayContinue(x *report) bool {
	return x.wanted() < c.wanted || x.wanted() == c.wanted && !x.below(c.marks)
}

// showsDisorder reports whether x, which was never seen, follows a lost request or was itself overtaken.
func (c *counter) showsDisorder(x *report) bool {
	zeros := x.amounts == amounts{}
	switch {
	case zeros && x.event == model.EventStarted:
		return c.isOwnStart(x)
	case x.left > c.left && x.wanted() >= c.wanted && (x.down > 0 || !mayStart(x.event)):
		return true
	case zeros || c.is(armed) || c.startsAfresh(x) || x.level3 && c.startsLate(x):
		return false
	}
	return x.below(c.marks) || c.is(stopped) && c.marks.up > 0 && x.amounts != c.marks
}

// isOwnStart reports whether x, a start, may be the one that the first run began with, and has been overtaken.
// Transmission's new peer id begins with a stopped, which its start rightly follows.
func (c *counter) isOwnStart(x *report) bool {
	return c.is(first) && !x.seen && x.young && x.event == model.EventStarted && x.left == c.wanted &&
		c.marks != amounts{} && (!c.is(stopped) || c.is(periodic|disordered))
}
