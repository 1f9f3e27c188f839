package count

import (
	v1 "github.com/lanternhold/lanternhold/internal/core/count/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is about clients that change their peer id.

// HasKey reports whether a carries the key with which the peer named id, whose
// record r is, last announced.
func (r *Record) HasKey(id *model.PeerID, a *model.Announce) bool {
	key := keyOf(v1.ShortKey(a.Key), id)
	return a.Key != 0 && (key == r.counter.key || key == r.history.last.key)
}

// Continues reports whether a, which comes under an unknown peer id, could carry on r's run.
func (r *Record) Continues(a *model.Announce) bool {
	counters := amounts{a.Uploaded, a.Downloaded}
	if a.Event == model.EventStarted || a.Seq != 0 || counters == (amounts{}) {
		return false
	}
	return a.Event == model.EventStopped || !r.Stopped() && !counters.below(r.counter.marks)
}

// Settle says that the first announce of r's peer ended another record's run. So none was
// sent before it, and r is the later of the two.
func (r *Record) Settle() {
	r.counter.floor, r.counter.changedAtMs = r.counter.marks, r.counter.changedAtMs+1
}

// Precedes reports whether a, a stopped under next's peer id, is best read as the end of
// r's run: next has only just begun, and that reading counts less.
func (r *Record) Precedes(next *Record, a *model.Announce) bool {
	x := newReport(a, 0)
	own := next.counter.marks
	return next.rounds == 0 && x.volume() > 0 && !r.Stopped() && !x.below(r.counter.marks) &&
		(own.volume() <= r.counter.marks.volume() || next.Stopped() || x.below(own)) && !next.history.recall(&x, a, false).seen
}

// Remember makes a count nothing if it comes again.
func (r *Record) Remember(a *model.Announce, nowMs int64) { r.history.add(new(newReport(a, nowMs))) }

// Remembers reports whether r has held the peer that sent a, and whether it has seen a itself.
func (r *Record) Remembers(a *model.Announce) (peer, announce bool) {
	x := newReport(a, 0)
	known := r.history.recall(&x, a, true)
	return known.keyKnown, known.seenWithKey
}

// Reassign makes a the first announce of another peer, as Begin does. The history
// stays, so that replays of the peers that r held before still count nothing.
func (r *Record) Reassign(a *model.Announce, nowMs int64) {
	history, x := r.history, newReport(a, nowMs)
	r.Begin(a, nowMs)
	r.history = history
	r.history.add(&x)
	r.counter.flags |= keyed
}
