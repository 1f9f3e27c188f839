package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// counter follows one client's counters through its runs, without seq.
//
// A new run needs two signs, since either alone is what a replay or an overtaken
// request looks like. The first is a start: an announce that a client could send on
// resuming, which arms the counter. The second is an announce that was never seen
// before and cannot belong to the old run. Only a start under a key that was never seen
// is proof by itself.
//
// An announce that may be a straggler of an earlier run is held back. Counters are
// cumulative, so that loses nothing once another follows.
type counter struct {
	marks amounts // the highest counters of this run
	// floor is what the marks were a grace before they last changed, or less. No request
	// that is still on its way lies below it.
	floor        amounts
	left, wanted int64 // as of the newest announce
	changedAtMs  int64 // the last rise, stop or restart
	armedAtMs    int64
	// sharedDown is the highest downloaded that was counted for another run which wanted the same, or zero.
	sharedDown int64
	key        uint32   // that the run began with
	twinKeys   []uint32 // further keys that have joined this run, oldest first; never changed in place
	flags      flags
	// ended covers the runs that sent their stopped lately, and cutOff those that sent none.
	ended, cutOff span
}

type flags uint32

const (
	// stopped: the run has sent its stopped.
	stopped flags = 1 << iota
	// periodic: the client has sent bytes without an event. Some send zeros there.
	periodic
	// armed: a start has arrived in mid-run, so another run may have begun.
	armed
	// keyed: a new key opened the run, so announces under it belong to no earlier one.
	keyed
	// first: the run is the first that the counter has seen.
	first
	// shared: an earlier key has sent a start too, so it may be a second key for this run.
	shared
	// manyKeys: the client has changed its key within a run, so a new key proves less.
	manyKeys
	// inferred: two signs opened the run, and it has not risen since.
	inferred
	// over: the start that armed the counter cannot have been a replay.
	over
	// fromZero: that start had no download, though the run before had.
	fromZero
	// onDisk: a start had one, so the client's downloaded may be what it has on its disk.
	onDisk
	// keepsTotals: the client has resumed with the totals of its stopped, and has not reset them since.
	keepsTotals
	// outrun: the run has risen since the start that armed the counter, which was probably a replay.
	outrun
	// undercut: lower counters have come since the last rise, which may be an unannounced run's.
	undercut
	// crossed: an earlier key has spoken since a new one opened the run, so the two may share their counters.
	crossed
	// disordered: the first run has shown a loss or a delay, so a start may be a late copy of its own.
	disordered
	// The rest are set from feature level 3.
	// resumed: the peer has been heard to go on since the run's stopped.
	resumed
	// unheard: an outage has come since the last rise.
	unheard
	// echoed: a started has repeated the totals of a stopped, so the client may be one that keeps them.
	echoed
	// repeating: the last announce that spoke for the peer's present was a repeat.
	repeating
	// rolled: the Record's tiers are already those of the next run.
	rolled
	// restored: a restore has come since the last rise, so the shard may have missed a start.
	restored

	lasting = periodic | manyKeys | onDisk
)

func (c *counter) is(f flags) bool { return c.flags&f != 0 }

func (c *counter) set(f flags, on bool) {
	c.flags &^= f
	if on {
		c.flags |= f
	}
}

// reading is what a counter makes of one announce.
type reading struct {
	rise       amounts
	age        Age
	novel      bool // it belongs in the history
	opened     bool // it began a run
	afterReset bool
	// impossible says that one client cannot have sent it, unless it came later than a grace.
	impossible bool
}

func newCounter(x *report) counter {
	c := counter{marks: x.amounts, left: x.left, wanted: x.wanted(), changedAtMs: x.nowMs, key: x.key, flags: first}
	c.set(stopped, x.event == model.EventStopped)
	c.noteStart(x)
	return c
}

// mayStart reports whether some client resumes with this event. Partial seeds say
// paused, and a few say stopped.
func mayStart(event model.Event) bool {
	return event == model.EventStarted || event == model.EventPaused || event == model.EventStopped
}

// keepsDownloaded reports whether x's downloaded looks like what is on the disk: it
// has not gone back, and still adds up with left to the same total.
func (c *counter) keepsDownloaded(x *report) bool {
	return x.down > 0 && x.wanted() == c.wanted && !(amounts{down: x.down}).below(amounts{down: c.marks.down})
}

// startsAfresh reports whether x is what a client says at the moment of resuming.
func (c *counter) startsAfresh(x *report) bool {
	return mayStart(x.event) && x.up == 0 && (x.down == 0 || x.below(c.marks) && c.keepsDownloaded(x))
}

// lacksLess reports whether x's run began with less to download than the current one.
func (c *counter) lacksLess(x *report) bool {
	return c.marks.down > 0 && x.wanted() <= c.wanted-c.marks.down/2
}

// noteStart learns from a start, or from what follows one, what the client means by downloaded.
func (c *counter) noteStart(x *report) {
	switch {
	case x.knownOnDisk:
		c.flags |= onDisk
	case !x.seen && x.up < c.marks.up && x.down > c.marks.down && c.marks.down > 0 && x.wanted() == c.wanted && !c.is(fromZero):
		c.flags |= onDisk // only uploaded was reset, by a start that is lost or late
	case !mayStart(x.event) || x.up > 0:
	case x.down == 0 && c.marks.down > 0:
		c.flags |= fromZero
	case x.event == model.EventStarted && c.keepsDownloaded(x):
		c.flags |= onDisk
	}
}

// trusts reports whether x's key ties it to the current run or a later one.
func (c *counter) trusts(x *report) bool {
	return c.flags&(keyed|manyKeys|crossed) == keyed && c.owns(x.key)
}

func (c *counter) owns(key uint32) bool { return key == c.key || slices.Contains(c.twinKeys, key) }

// twinKeysMax is chosen, above the 14 addresses of the largest host that was captured.
const twinKeysMax = 16

func (c *counter) addTwinKey(key uint32) {
	c.twinKeys = append(slices.Clone(c.twinKeys[max(0, len(c.twinKeys)-twinKeysMax+1):]), key)
	c.flags |= shared
}

// asksAboutKey reports whether observe will need to know if x's key was seen before.
func (c *counter) asksAboutKey(x *report) bool {
	return !c.owns(x.key) && (!c.is(manyKeys) || c.startsAfresh(x))
}

func (c *counter) observe(x *report) reading {
	seen := x.seen
	if c.trusts(x) {
		seen = x.seenWithKey || x.seen && c.is(shared)
	}
	newKey := c.asksAboutKey(x) && !x.keyKnown
	if c.is(first) && !x.seen && (!x.level3 || !x.knownToReset) && c.showsDisorder(x) {
		c.flags |= disordered
	}
	c.noteStart(x)
	if c.startsAfresh(x) {
		read := c.start(x, seen, newKey)
		read.novel = newKey || !x.seenWithKey
		return read
	}
	switch {
	case !newKey:
		if c.is(keyed) && !c.owns(x.key) && x.seen && !x.seenWithKey && x.amounts == c.marks && x.up > 0 {
			c.flags |= shared // an earlier key lives on, with this run's totals
		}
	case x.event == model.EventStarted && x.amounts != c.marks && (c.ended.holds(x) || c.cutOff.admits(x)):
		return reading{age: Ambiguous, novel: true} // it may have joined an earlier run
	case !x.below(c.marks) && (x.event == model.EventStarted || seen && (x.event == model.EventStopped || x.event == model.EventCompleted)):
		c.addTwinKey(x.key) // a further address or URL joins with the running totals, or copies an event
	case !seen || x.amounts == c.marks && x.volume() > 0: // every run begins with zeros, so they prove nothing
		c.flags = c.flags&^keyed | manyKeys
	default:
		c.flags |= shared // it is a replay under a forgotten key, or else what it sends next will tell
	}
	if seen {
		return reading{age: c.ageOfRepeat(x), novel: newKey || c.is(crossed) && !x.seenWithKey}
	}
	if x.event == model.EventStarted && x.amounts == c.marks && (!x.level3 || !c.startsLate(x)) {
		c.set(keepsTotals, c.is(keepsTotals) || c.is(stopped) && x.up > 0)
		c.flags &^= stopped // a client that resumes or moves with its totals
		c.disarm()
	}
	read := c.advance(x)
	read.novel = true
	return read
}

func (c *counter) ageOfRepeat(x *report) Age {
	switch {
	case x.amounts == c.marks:
		return Repeated
	case c.is(armed) && x.up == 0:
		return Ambiguous
	}
	return Stale
}

// start takes an announce for which startsAfresh holds.
func (c *counter) start(x *report, seen, newKey bool) reading {
	if !x.below(c.marks) {
		return c.startIdle(x, seen, newKey)
	}
	// A client with a key for each address may be late with the start of one of them. One that
	// lacks more than this run began with is of an earlier run.
	straggler := c.mayStraggle(x)
	certain := newKey && (!straggler || x.event == model.EventStarted && !x.elsewhere && !c.is(manyKeys) && x.wanted() <= c.wanted)
	if certain && !c.is(manyKeys) {
		twin := c.is(armed) && x.nowMs-c.armedAtMs <= x.graceMs
		c.open(x)
		c.flags |= keyed
		c.set(shared, twin)
		read := c.raise(x)
		read.opened = true
		return read
	}
	if c.is(keyed) && !c.owns(x.key) && !newKey {
		if !x.level3 || !x.seenWithKey || c.is(stopped) { // or it is a replay, and that key's run is still over
			c.flags |= shared
		}
		return reading{age: Stale}
	}
	c.arm(x)
	c.set(outrun, c.isOwnStart(x))
	if newKey && c.is(keyed) {
		c.flags |= shared // or what it sends next would be taken for an earlier run's
	}
	// A leecher's run has one start, which lacks more than any later one.
	progressed := x.down == 0 && c.lacksLess(x) && (x.left == c.left || !straggler)
	if certain || !seen && progressed {
		c.flags |= over
	}
	read := reading{age: Ambiguous}
	if x.down > c.marks.down && !seen {
		read.rise.down, c.marks.down, c.left = c.uncounted(x).down, x.down, x.left
	}
	return read
}

// startIdle takes a start that comes before the run has counted anything. No new run
// is needed then, unless the start has overtaken a stopped with bytes.
func (c *counter) startIdle(x *report, seen, newKey bool) reading {
	if c.is(keyed) && !c.owns(x.key) && !newKey {
		if x.seenWithKey {
			return reading{age: Repeated}
		}
		c.flags |= shared // an earlier key has started anew
	}
	if newKey && !c.is(manyKeys) {
		// The key so far is trusted on only if no earlier run has used it.
		if c.is(keyed | first) {
			c.addTwinKey(c.key)
		} else {
			c.twinKeys = nil
		}
		c.key, c.flags = x.key, c.flags|keyed|shared
	}
	if x.event == model.EventStarted || newKey {
		c.arm(x)
	}
	c.set(stopped, x.event == model.EventStopped)
	if seen && !newKey {
		return reading{age: Repeated}
	}
	c.left, c.wanted = x.left, x.wanted()
	return reading{age: Newest}
}

func (c *counter) arm(x *report) { c.flags, c.armedAtMs = c.flags&^outrun|armed, x.nowMs }

func (c *counter) disarm() { c.flags, c.armedAtMs = c.flags&^(armed|over|fromZero|outrun), 0 }

// advance takes an announce that was never seen before, and is no fresh start.
func (c *counter) advance(x *report) reading {
	if read, earlier := c.earlierRun(x); earlier {
		return c.shareDownload(x, read)
	}
	lower, final := x.below(c.marks), x.event == model.EventStopped
	late := x.level3 && (c.startsLate(x) || c.resumesUnheard(x))
	if late || c.missedStart(x) {
		c.arm(x)
	}
	if c.is(armed) && x.down < c.marks.down {
		// More than a dip explains, so it is of another run.
		lower = lower || c.lacksLess(x) || x.wanted() > model.Add(c.left, c.marks.down)
	}
	straggler := c.mayStraggle(x)
	switch {
	case x.amounts == amounts{} && lower && !c.is(periodic) && !late:
		return reading{age: Ambiguous}
	case late, x.level3 && x.amounts == c.marks && c.flags&(stopped|armed) == stopped|armed && x.left < c.left && c.lacksLess(x):
		return c.restart(x, straggler) // equal counters are another run's if it lacks that much less
	case c.marks == amounts{} || final && x.amounts == c.marks:
	case !lower && x.down < c.marks.down && x.left > c.left && x.up > c.marks.up && x.nowMs-c.changedAtMs <= x.graceMs:
		return reading{age: Ambiguous} // it has uploaded more and downloaded less, so it is of an earlier run
	case c.is(keepsTotals|outrun) && (!lower || straggler):
	case c.is(periodic) && !lower && x.event == model.EventStarted && !x.elsewhere && c.owns(x.key) && !c.lacksLess(x):
		c.disarm() // it resumes with its totals
	case c.is(over) && !lower && !c.is(stopped) && !c.lacksLess(x) && x.nowMs-c.armedAtMs <= x.graceMs:
		if !final {
			return reading{age: Ambiguous} // the start may have overtaken it
		}
	case c.flags&(over|stopped|onDisk) == over && !lower && c.marks.down > 0 && x.wanted() == c.wanted:
		// It carries on this run's download, so the start was this run's own.
	case c.is(armed) && (lower || c.is(stopped|over)), final && lower && c.is(stopped) && x.nowMs-c.changedAtMs > x.graceMs:
		return c.restart(x, straggler)
	case lower && mayStart(x.event) && !straggler:
		c.arm(x) // the start itself was lost, or is repeated with the bytes since
		return reading{age: Ambiguous, impossible: true}
	}
	if !lower && c.lacksLess(x) {
		c.cutOff.cover(c.span(x.nowMs+x.graceMs), x.nowMs) // a later run may have outgrown this one unannounced
		c.floor = amounts{}
	}
	if !lower && c.is(armed) && x.nowMs-c.armedAtMs > x.graceMs && x.amounts != c.marks {
		c.floor = amounts{} // the start's run may have outgrown this one while it was held back
	}
	if !lower && x.nowMs-c.armedAtMs > x.graceMs {
		c.disarm()
	}
	read := c.raise(x)
	read.impossible = lower && !straggler
	if c.flags&(armed|over) == armed && read.rise != (amounts{}) {
		c.flags &^= fromZero
		c.set(outrun, c.is(outrun) || !final)
	}
	return read
}

// startsLate reports whether x is a started that already has a new run's bytes. Clients send that
// when the first one failed, or was due while their stopped was under way.
func (c *counter) startsLate(x *report) bool {
	switch {
	case x.event != model.EventStarted || c.marks == amounts{}:
		return false
	case c.lacksLess(x) && x.left < c.left && !c.is(onDisk) && (c.is(stopped) || x.down < c.marks.down):
		return true
	case !c.is(stopped) || x.amounts == c.marks:
		return false
	case x.down > 0 && x.wanted() == c.wanted && c.marks.down > 0:
		return x.up < c.marks.up && c.is(onDisk) && c.keepsDownloaded(x)
	case x.knownToReset:
		return true
	}
	// Any other client may be one that keeps its totals, until it has reset them once.
	return !c.is(keepsTotals|echoed) && (!c.is(first) || x.up < c.marks.up && !c.mayStraggle(x))
}

// resumesUnheard reports whether x is of an rTorrent that has gone on after its stopped. It does not always repeat a start that fails.
func (c *counter) resumesUnheard(x *report) bool {
	return x.addsUp && c.is(stopped) && x.event != model.EventStopped && x.amounts != c.marks && c.marks != amounts{} && !c.mayStraggle(x)
}

// missedStart reports whether x is of a run whose start only a lost cluster has heard.
func (c *counter) missedStart(x *report) bool {
	return c.flags&(restored|armed|undercut) == restored && (x.below(c.marks) || c.lacksLess(x) && x.left < c.left) &&
		(x.event == model.EventStopped || !c.mayStraggle(x))
}

// restart takes the second sign of a new run.
func (c *counter) restart(x *report, straggler bool) reading {
	final := x.event == model.EventStopped
	// A run that has outgrown the start came after it. If downloaded is on the disk, all runs want the same.
	earlier := x.nowMs-c.changedAtMs <= x.graceMs && x.down > 0 && (x.wanted() > c.wanted || c.is(outrun) && x.wanted() == c.wanted)
	switch {
	case (!final || c.is(disordered)) && (straggler || earlier), straggler && x.up > 0 && x.up == c.marks.up:
		return reading{age: Ambiguous}
	case final && !c.is(stopped) && (straggler || earlier):
		// x ends a run of its own, but that may be an older one. So this run stays open.
		c.changedAtMs = x.nowMs
		c.ended.cover(span{marks: x.amounts, wanted: x.wanted() - x.down/2, untilMs: x.nowMs + x.graceMs}, x.nowMs)
		return c.shareDownload(x, reading{rise: x.over(c.baseOfNext(x)), age: Ambiguous, afterReset: true})
	}
	keepsArmed := c.flags & armed
	c.open(x)
	c.flags |= inferred
	if final && keepsArmed != 0 && !straggler {
		c.flags |= keepsArmed // the start may belong to a run after x's
		c.armedAtMs = x.nowMs
	}
	read := c.raise(x)
	read.opened = true
	return read
}

// shareDownload corrects the reading of another run's announce. Two runs that have downloaded
// and want the same report what is on the disk, so they share one counter for it.
func (c *counter) shareDownload(x *report, read reading) reading {
	if x.wanted() == c.wanted && read.rise.down > 0 {
		read.rise.down = min(read.rise.down, c.uncounted(x).down)
		c.sharedDown = max(c.sharedDown, x.down)
	}
	return read
}

// uncounted returns what x adds to the current run.
func (c *counter) uncounted(x *report) amounts {
	return x.over(c.marks.higher(amounts{down: c.sharedDown}))
}

// baseOfNext returns the counters from which the run that x belongs to began.
func (c *counter) baseOfNext(x *report) amounts {
	if x.wanted() != c.wanted || x.down == 0 {
		return amounts{}
	}
	kept := x.nowMs-c.changedAtMs <= x.graceMs || c.keepsDownloaded(x)
	if !c.is(fromZero) || c.is(disordered) || kept && (c.is(onDisk|outrun) || x.down == c.marks.down && x.left > 0) {
		return amounts{down: c.marks.down}
	}
	return amounts{}
}

// open ends the run, and begins the one that x belongs to.
func (c *counter) open(x *report) {
	next := counter{
		marks: c.baseOfNext(x), left: x.left, wanted: x.wanted(), changedAtMs: x.nowMs, key: x.key,
		flags: c.flags & lasting,
	}
	if next.marks.down > 0 {
		next.sharedDown = c.sharedDown
	}
	next.followOn(c, x)
	*c = next
}

// raise counts x in the current run.
func (c *counter) raise(x *report) reading {
	read := reading{rise: c.uncounted(x), age: Newest}
	lower := x.below(c.marks)
	final := x.event == model.EventStopped && !lower
	switch {
	case lower:
		c.set(undercut, c.is(undercut) || !c.mayStraggle(x))
		return reading{age: Ambiguous}
	case x.down < c.marks.down && x.left > c.left && x.up == c.marks.up:
		read.age = Stale // overtaken, though by too little to look like a reset
	default:
		c.left, c.wanted = x.left, x.wanted()
	}
	risen := x.over(c.marks) != amounts{}
	if risen && c.is(stopped|undercut|armed) {
		c.floor = amounts{} // x may be of a run whose start is still on its way
	}
	if risen || final {
		c.set(stopped, final || c.is(stopped) && c.mayStraggle(x))
		c.marks, c.changedAtMs = c.marks.higher(x.amounts), x.nowMs
	}
	if risen {
		read.afterReset = c.is(inferred)
		c.flags &^= inferred | undercut | unheard | restored | resumed | rolled
		c.set(periodic, c.is(periodic) || x.event == model.EventNone)
	}
	return read
}
