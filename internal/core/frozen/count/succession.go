package count

import (
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/count/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is about clients that change their peer id.

// HasKey reports whether a carries the key with which the peer named id, whose
// record r is, last announced. Another id's stopped may have ended a run of r since.
func (r *Record) HasKey(id *model.PeerID, a *model.Announce) bool {
	key := keyOf(v1.ShortKey(a.Key), id)
	return a.Key != 0 && (key == r.counter.key || key == r.history.last.key || key == r.counter.ended.key)
}

// Continues reports whether a, which comes under an unknown peer id, could carry on r's run.
func (r *Record) Continues(a *model.Announce) bool {
	counters := amounts{a.Uploaded, a.Downloaded}
	if a.Event == model.EventStarted || a.Seq != 0 || counters == (amounts{}) {
		return false
	}
	return a.Event == model.EventStopped || !r.Stopped() && !counters.below(r.lowest())
}

// MarkSuccessor says that the first announce of r's peer ended another record's run. So none was
// sent before it, and r is the later of the two.
func (r *Record) MarkSuccessor() {
	r.counter.floor, r.counter.changedAtMs = r.counter.marks, r.counter.changedAtMs+1
}

// Finishes reports whether a, which comes under another peer id, is a completed that Transmission
// had queued in r's run.
func (r *Record) Finishes(a *model.Announce) bool {
	x := newReport(a, 0)
	c := &r.counter
	switch {
	case a.Event != model.EventCompleted || x.down == 0 || x.below(r.lowest()):
		return false
	case r.awaitsRun():
		return true
	}
	return (r.lowest() != c.marks || !c.lacksLess(&x)) && (!r.Stopped() || c.left == 0 && x.down == c.marks.down)
}

// Close says that r's run goes on in another record.
func (r *Record) Close(nowMs int64) {
	r.counter.flags, r.counter.changedAtMs = r.counter.flags|stopped, nowMs
}

// CloseIfIdle says that r's peer has left, and that its client has begun another run.
func (r *Record) CloseIfIdle() { r.counter.set(stopped, r.Stopped() || r.counter.marks == amounts{}) }

// MarkImported says that r's first announce was another tracker's, so nothing older is on its way here.
func (r *Record) MarkImported() { r.counter.floor = r.counter.marks }

// Precedes reports whether a, a stopped under next's peer id, is best read as the end of
// r's run: next has only just begun, and that reading counts less.
func (r *Record) Precedes(next *Record, a *model.Announce) bool {
	x := newReport(a, 0)
	own := next.counter.marks
	return next.rounds == 0 && x.volume() > 0 && !r.Stopped() && !x.below(r.lowest()) &&
		(own.volume() <= r.counter.marks.volume() || next.Stopped() || x.below(own)) && !next.history.recall(&x, a, false).seen
}

// Rivals are the runs of which a stopped may end any one. It counts only what it adds to the highest.
type Rivals struct{ marks amounts }

// Admit adds r's run if a may end it, and reports whether it is the highest so far.
func (v *Rivals) Admit(r *Record, a *model.Announce) (highest bool) {
	marks := r.counter.marks
	if r.Stopped() || (amounts{a.Uploaded, a.Downloaded}).below(r.lowest()) {
		return false
	}
	highest = marks.volume() >= v.marks.volume()
	v.marks = v.marks.higher(marks)
	return highest
}

// Running reports whether r's run has bytes and has not stopped.
func (r *Record) Running() bool { return !r.Stopped() && r.counter.marks != amounts{} || r.Holds() }

// Exceeds reports whether r's run has gone past a's counters.
func (r *Record) Exceeds(a *model.Announce) bool {
	return r.tiers.joining.heardAtMs == 0 && r.lowest().over(amounts{a.Uploaded, a.Downloaded}) != amounts{}
}

// Young reports whether r's peer may have begun within the last grace.
func (r *Record) Young() bool { return r.rounds == 0 }

// Ended reports whether r's run has stopped, and no other may have followed. An idle
// run's stopped proves nothing, since a replay looks the same.
func (r *Record) Ended() bool {
	return r.counter.flags&(stopped|armed) == stopped && r.counter.marks != amounts{}
}

// Cover says that a, which another record counts, may be the end of r's run. Until
// untilMs r then holds back what that run may have sent before a.
func (r *Record) Cover(a *model.Announce, nowMs, untilMs int64) {
	r.covered.cover(span{marks: amounts{a.Uploaded, a.Downloaded}, untilMs: untilMs}, nowMs)
}

// CoverBehind is Cover for the stopped that other has had, if that came since r last changed.
func (r *Record) CoverBehind(other *Record, nowMs, graceMs int64) {
	c := &other.counter
	if c.is(stopped) && c.marks != (amounts{}) && c.changedAtMs > r.counter.changedAtMs && c.changedAtMs+graceMs >= nowMs {
		r.covered.cover(span{marks: c.marks, untilMs: c.changedAtMs + graceMs}, nowMs)
	}
}

// Covered reports whether another record may have counted the end of r's run.
func (r *Record) Covered(nowMs int64) bool { return nowMs <= r.covered.untilMs }

func (r *Record) covers(x *report) bool {
	return !x.seen && x.amounts != amounts{} && (r.covered.holds(x) || r.Covered(x.nowMs) && x.event == model.EventStopped)
}

// Remember makes a count nothing if it comes again.
func (r *Record) Remember(a *model.Announce, nowMs int64) { r.history.add(new(newReport(a, nowMs))) }

// Remembers reports whether r has held the peer that sent a, and whether it has seen a itself.
func (r *Record) Remembers(a *model.Announce) (peer, announce bool) {
	x := newReport(a, 0)
	known := r.history.recall(&x, a, true)
	return known.keyKnown, known.seenWithKey
}
