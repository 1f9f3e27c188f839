package count

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is about a tier of Transmission that has missed its stopped (tiers.go).

// Carried bounds what a tier that missed its stopped has on its counters when a run begins.
type Carried struct {
	least, most amounts
	// tiers is how many starts show that no tier has missed it.
	tiers   int64
	refused bool
	// left is what the client lacked when the run began.
	left int64
}

// Carried returns what may be carried into the run after r's.
func (r *Record) Carried() Carried {
	t, lowest, marks := &r.tiers, r.lowest(), r.counter.marks
	if t.moreStarts < 0 && t.carried != (Carried{}) {
		next := t.carried // r has only had the end of an earlier run
		next.refused = next.refused || t.refused
		return next
	}
	if r.awaitsRun() {
		marks = amounts{}
	}
	next := Carried{least: lowest, most: marks, tiers: t.others + 1, refused: t.refused || t.carried.refused}
	if t.diverged() {
		next.tiers = max(next.tiers, 2)
	}
	if t.moreStarts+1 < t.carried.tiers {
		next.most = marks.plus(t.carried.most)
		if lowest == marks && (next.tiers < 2 || marks == amounts{}) {
			next.least = lowest.plus(t.carried.least)
		}
		next.tiers = max(next.tiers, t.carried.tiers)
	}
	return next
}

// Inherit comes after Begin, for a peer id whose client has had another.
func (r *Record) Inherit(carried Carried) {
	carried.left = r.counter.left
	r.tiers.carried = carried
}

// Shared reports whether r has had only the end of a run that several tiers report.
func (r *Record) Shared() bool {
	t := &r.tiers
	return r.Unstarted() && (t.carried.tiers > 1 || t.carried.refused || t.carried.least != t.carried.most)
}

// Unstarted reports whether r's peer id has sent only the end of an earlier run.
func (r *Record) Unstarted() bool { return r.tiers.moreStarts < 0 }

// Contradicted reports whether such an id has sent a stopped other than the one that an earlier id's record may hold.
func (r *Record) Contradicted() bool { return len(r.history.bytes) > 0 || r.counter.marks == amounts{} }

// Supersedes reports whether r's run began after a tier was refused for its passkey. That tier's
// counters go on from earlier runs, and the one that started this run reports all of it.
func (r *Record) Supersedes() bool { return r.tiers.carried.refused && !r.Unstarted() }

// NoteEmptyStopped takes a stopped without bytes that r's client has sent under its next peer id.
// It ends r's run if a tier of that had nothing to report.
func (r *Record) NoteEmptyStopped(a *model.Announce, nowMs int64) {
	t := &r.tiers
	t.refused = t.refused || a.OldPasskey
	if r.lowest() == (amounts{}) || t.refused && t.joining.heardAtMs != 0 {
		r.Close(nowMs)
	}
}

// Follow takes a further tier's announce, which the record of the run has counted.
func (r *Record) Follow(a *model.Announce, nowMs int64, carried Carried) {
	r.Remember(a, nowMs)
	r.counter.marks = r.counter.marks.higher(amounts{a.Uploaded, a.Downloaded})
	r.counter.set(stopped, r.Stopped() || a.Event == model.EventStopped)
	r.Succeed(carried, nowMs)
}

// Succeed is Inherit for a record whose predecessor has just changed, and which must stay the later of the two.
func (r *Record) Succeed(carried Carried, nowMs int64) {
	r.counter.changedAtMs = nowMs
	r.MarkSuccessor()
	r.Inherit(carried)
}

// Release makes a the stopped that r holds, now that its client has begun a later run
// without sending another. It counts when it is observed next.
func (r *Record) Release(a *model.Announce) {
	t, heldAtMs := &r.tiers, r.tiers.heldAtMs
	a.Event, a.Uploaded, a.Downloaded, a.Left, a.Corrupt = model.EventStopped, t.held.up, t.held.down, t.held.left, 0
	t.held, t.heldAtMs, t.released = entry{}, 0, true
	if t.joining.heardAtMs == heldAtMs {
		t.joining = tier{}
	}
}

// Discard drops that stopped, since it was a further tier's.
func (r *Record) Discard() {
	r.tiers.held, r.tiers.heldAtMs = entry{}, 0
	r.tiers.moreStarts, r.tiers.others = r.tiers.moreStarts+1, max(1, r.tiers.others)
}

// Holds reports whether Release has a stopped to return.
func (r *Record) Holds() bool { return r.tiers.heldAtMs != 0 }

// carriesBesideHeld reports whether x exceeds the held stopped by just what was carried, so that one was the run's own.
func (t *tiers) carriesBesideHeld(x *report) bool {
	return t.carried.most != amounts{} && x.amounts == t.held.plus(t.carried.most) && x.left == t.held.left
}

// roll begins the tiers of the next run under the same peer id.
func (r *Record) roll(x *report, a *model.Announce) {
	carried := r.Carried()
	carried.left = x.wanted()
	if !drawsIDs(&a.PeerID) && !r.tiers.diverged() {
		carried.tiers = 0 // each address family sends a start, and nothing would show that a stopped was this run's
	}
	r.tiers = tiers{carried: carried}
}

// observeCarried takes a completed or stopped that may hold the totals of earlier runs. It counts what exceeds
// those. If the announce may as well be this run's own, the rest waits for Release.
func (r *Record) observeCarried(x *report, a *model.Announce, at *Arrival) (read reading, taken bool) {
	t, c, from := &r.tiers, &r.counter, &r.tiers.carried
	if x.below(from.least) || x.amounts == (amounts{}) {
		return reading{}, false
	}
	own, floor := c.marks, c.floor.lower(r.lowest())
	if r.awaitsRun() {
		own, floor = amounts{}, amounts{}
	}
	// A download shows in left, so an old one that is still on the counter makes the two add up to more.
	excess := x.wanted() - from.left
	downloaded := from.most.down > 0 && (excess > cmp.Or(from.least.down, min(x.down, from.most.down))/2 && excess/2 <= from.most.down ||
		x.event == model.EventCompleted && x.down == from.most.down && x.up <= from.most.up)
	missed := from.least.down == 0 && x.event == model.EventStopped && !x.below(from.least.plus(floor)) && !r.chain.hasResumed(a.URL) &&
		(t.moreStarts+1 < from.tiers || own == amounts{} && x.amounts == from.most && at.SinceMs <= promptMs && drawsIDs(&a.PeerID))
	ended := c.is(stopped) && !r.awaitsRun()
	doubtful := missed && !ended
	if !downloaded && !missed || ended && x.amounts == c.marks {
		return reading{}, false
	}
	rest := x.over(from.most)
	if rest.over(own) != (amounts{}) && !ended {
		y := *x
		y.amounts, y.event, y.key = rest.higher(own), model.EventNone, c.key
		read = r.observeEitherWay(&y, a.Addr, at)
	}
	if x.event == model.EventStopped && !ended && t.joining.heardAtMs == 0 {
		t.joining = tier{lag: rest, wanted: x.left, heardAtMs: x.nowMs, confirmed: true} // it begins again at zero, with or without a start
	}
	read.age, read.novel = Stale, true
	if doubtful {
		read.age, t.held, t.heldAtMs = Ambiguous, entryOf(x), x.nowMs
	} else if x.event == model.EventStopped {
		t.others = max(1, t.others)
	}
	return read, true
}
