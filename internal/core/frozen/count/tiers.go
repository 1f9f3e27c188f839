package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Transmission keeps its counters for each tier of a torrent's URLs, under one peer id and key.
// A tier's counters begin at zero when it is added or edited, and again when its stopped is
// acknowledged. So from feature level 3 two more readings are needed:
//
//   - A tier that began later lags behind the others for the rest of the run.
//   - A tier whose stopped failed carries the old run's totals into the next. It reports them in its
//     queued completed and stopped alone, under the peer id of that moment.

const (
	// tiersMax is chosen. Past it the tier that was heard longest ago is dropped.
	tiersMax = 4
	// promptMs covers the requests that Transmission sends on resuming, before it serves any peer.
	promptMs = 5000
	// promptBytesMax is chosen. A start with more was not sent at the moment when its tier was added.
	promptBytesMax = 1 << 20
)

// IsTransmission reports whether a peer id is of that client. It draws its key at each launch, so no copy shares that.
func IsTransmission(id *model.PeerID) bool { return string(id[:3]) == "-TR" }

// drawsIDs reports whether a Transmission takes a new peer id for each run, as it did before version 4.
func drawsIDs(id *model.PeerID) bool { return id[3] >= '0' && id[3] < '4' }

// tiers is what a record knows of them. Its zero value is a run that one tier has started.
type tiers struct {
	// moreStarts is the number of starts in this run, less one. Each tier sends one, and so does a retry.
	moreStarts int64
	// others is how many of those were probably a further tier's: they came together with another. A retry comes later.
	others int64
	// startURL is where the last start went, until something else comes.
	startURL uint32
	// live is empty while all tiers report the marks. Otherwise it is in order of lag.
	live []tier
	// joining is the tier that a start in mid-run has added, unless that was a replay.
	joining tier
	// refused says that a tier has a replaced passkey. Its stopped is never acknowledged.
	refused bool
	carried Carried
	// held is a stopped that either ends this run or carries the one before.
	held     entry
	heldAtMs int64 // zero if there is none
	released bool
}

type tier struct {
	lag, last amounts // its counters are at least lag behind the marks, and have reached last
	wanted    int64
	heardAtMs int64 // zero if there is no such tier
	// confirmed says that it was heard after a later tier began, which has therefore not replaced it.
	// Of the joining tier it says that its start was no replay.
	confirmed bool
	// outrunAtMs is since when announces would be its own, had it not gone silent.
	outrunAtMs int64
}

// lowest returns the least that a tier of the current run has reported.
func (r *Record) lowest() amounts {
	if r.awaitsRun() {
		return amounts{}
	}
	lowest := r.counter.marks
	if r.tiers.joining.confirmed {
		lowest = lowest.lower(r.tiers.joining.last)
	}
	for i := range r.tiers.live {
		lowest = lowest.lower(r.tiers.live[i].last)
	}
	return lowest
}

// several reports whether more than one tier may report this run.
func (t *tiers) several() bool {
	return t.moreStarts >= 0 && (t.others > 0 || t.carried.tiers > 1 || t.joining.confirmed)
}

// diverged reports whether two tiers have been heard side by side with different counters.
func (t *tiers) diverged() bool {
	return slices.ContainsFunc(t.live, func(k tier) bool { return k.confirmed })
}

// awaitsRun reports whether the marks are still those of the run before the one that tiers describes.
func (r *Record) awaitsRun() bool { return r.counter.is(rolled) }

// observeTiers takes an announce of Transmission if it is of a tier that is out of step.
func (r *Record) observeTiers(x *report, a *model.Announce, at *Arrival) (read reading, taken bool) {
	t, c := &r.tiers, &r.counter
	if t.released {
		t.released, x.seen, x.seenWithKey = false, false, false
		return r.observeLagging(x, at)
	}
	ends := x.event == model.EventStopped || x.event == model.EventCompleted
	if t.heldAtMs != 0 && !x.seen && x.event == model.EventStopped && t.carriesBesideHeld(x) {
		own := *x
		own.amounts, t.held, t.heldAtMs = t.held.amounts, entry{}, 0
		read = c.raise(&own)
		read.novel = true
		return read, true
	}
	if t.heldAtMs != 0 && !x.seen && (x.event == model.EventStopped || x.nowMs-t.heldAtMs > x.graceMs) {
		r.Discard() // the run went on
	}
	zeros, startURL := x.amounts == amounts{}, t.startURL
	t.startURL = 0
	switch {
	case x.seen && a.URL == startURL && a.URL != 0 && r.justStarted(x) && x.event != model.EventStopped:
		t.startURL = a.URL // a copy, since each tier has URLs of its own
	case x.event == model.EventStarted, x.event == model.EventPaused && zeros && (c.marks != amounts{} || at.SinceMs <= promptMs || r.Unstarted()):
		r.noteTierStart(x, a, at)
		t.startURL = a.URL
	case r.Unstarted() && !ends:
		t.moreStarts = 0 // the start is lost
	case x.event == model.EventStopped && zeros && drawsIDs(&a.PeerID):
		t.startURL = startURL // the next run has another peer id, so a start that follows is still a copy
	case r.awaitsRun() && x.event == model.EventStopped && zeros:
		t.others = 0 // the next starts are of another run
	}
	if at.Outage || c.is(unheard) {
		r.noteOutage(x, at)
	}
	t.refused = t.refused || a.OldPasskey
	switch {
	case x.seen && x.event == model.EventStopped && c.marks == amounts{} && drawsIDs(&a.PeerID):
		return reading{age: Repeated}, true // it may be a copy of the one that ended the run before
	case len(t.live) == 0 && (at.Rivals != nil || r.covers(x)):
		return reading{}, false
	case ends && !x.seen && t.moreStarts >= 0:
		read, taken = r.observeCarried(x, a, at)
	}
	if !ends && !x.seen && len(t.live) > 1 && c.is(stopped) && !c.startsAfresh(x) && !drawsIDs(&a.PeerID) {
		// All tiers stop together, so the last was the next run, which had overtaken this one's stopped.
		reached := t.live[len(t.live)-1].last
		c.open(x)
		c.marks, *t = reached, tiers{}
	}
	if !taken && (ends || !c.startsAfresh(x)) {
		read, taken = r.observeLagging(x, at)
	}
	if !taken && x.event == model.EventStopped && !x.seen && c.is(stopped) && !r.awaitsRun() && t.several() && !c.cutOff.admits(x) {
		read, taken = c.raise(x), true // each tier ends the run
		read.novel = true
	}
	return read, taken
}

func (r *Record) noteTierStart(x *report, a *model.Announce, at *Arrival) {
	t, c := &r.tiers, &r.counter
	switch last := len(t.live) - 1; {
	case last > 0 && t.live[last].last.down > 0 && x.left >= t.live[last].wanted:
		return // it is from before what that tier has downloaded
	case c.is(stopped) && !r.awaitsRun() && (t.moreStarts < 0 || !drawsIDs(&a.PeerID)) && (x.amounts != c.marks || x.volume() == 0):
		r.roll(x, a)
		c.set(rolled, c.marks != amounts{})
		return
	case r.awaitsRun() && x.amounts == amounts{}:
		if !x.seen {
			t.carried.left = x.left
		}
	case t.joining.heardAtMs != 0 && x.nowMs-t.joining.heardAtMs <= 2*at.Policy.DueAfterMs():
	case c.marks.down > 0 && x.left-c.left > c.marks.down/2: // it lacks what the client has had for long, so it is late
	case x.below(c.marks) && !c.is(stopped):
		t.joining = tier{lag: c.marks, last: x.amounts, wanted: x.wanted(), heardAtMs: x.nowMs}
		t.joining.confirmed = !x.seen && (x.volume() > 0 || x.left != c.wanted) // or it is the run's own, and late
		if x.volume() > promptBytesMax || x.nowMs-c.changedAtMs <= promptMs {
			t.joining.lag = c.marks.over(x.amounts).higher(c.floor) // the marks may have some of its bytes
		}
	case !x.seen && (x.amounts != amounts{} || x.left != c.left) && (!c.is(stopped) || r.awaitsRun()):
		t.joining = tier{last: x.amounts, wanted: x.wanted(), heardAtMs: x.nowMs, confirmed: true} // it lags by what is not yet reported
	}
	if t.moreStarts >= 0 && r.justStarted(x) {
		t.others++
	}
	t.moreStarts++
}

// justStarted reports whether the run has had a start a moment before x, and no bytes.
func (r *Record) justStarted(x *report) bool {
	c := &r.counter
	return (c.marks == amounts{} || r.awaitsRun()) && x.nowMs-max(c.changedAtMs, c.armedAtMs) <= promptMs
}
