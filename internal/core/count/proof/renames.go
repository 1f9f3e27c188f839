package proof

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A deaf client may take a new peer id in mid-run, and keep its key. The new id's record begins at its first announce,
// so the rise up to that is the old record's.

// Legacy is what a record leaves to that of its client's next peer id.
type Legacy struct {
	// GoesOn says that the new id goes on with its run, which has risen by Rise since.
	GoesOn bool
	Rise   Pair
	// rivalUp is the highest upload that a late request of an earlier run may have.
	rivalUp int64
	// counted is what has been counted of a run that the new id may be a late part of.
	counted Pair
}

// HandOn takes the first announce under another peer id. If mayGoOn is set, it counts the rise up to that once.
func (r *Record) HandOn(a *model.Announce, oldID *model.PeerID, mayGoOn bool, at Arrival) (left Legacy) {
	s := &r.series
	if s.count == 0 || a.Seq != 0 || IdentityOf(a).Key != 0 || a.Key == 0 || !s.legs[s.count-1].has(legKey(a.Key, oldID)) {
		return left
	}
	l, counter := &s.legs[s.count-1], Pair{a.Uploaded, a.Downloaded}
	rivalUp := max(s.rivalUp, highestUp(s.legs[:s.count-1]))
	runs := l.started && !l.stopped && !s.handedOn && l.top == r.latest.counter() && r.IsHome(a.Addr)
	rises := a.Event != model.EventStarted && counter.covers(l.top) && (rivalUp == 0 || counter.Up > rivalUp)
	// After a longer gap, announces under a further peer id may be missing.
	if mayGoOn && runs && rises && at.NowMs-l.atMs <= at.Policy.IntervalMs*3/2 {
		left = Legacy{GoesOn: true, Rise: counter.over(l.top), rivalUp: rivalUp}
		r.paid, l.top, s.handedOn = r.paid.plus(left.Rise), counter, true
		return left
	}
	if s.tookOver && a.Event != model.EventStarted && s.legs[0].top.covers(counter) {
		left.counted = s.legs[0].top
	}
	if left.rivalUp = highestUp(s.known()); at.NowMs-s.legs[0].beganMs <= rivalIntervals*at.Policy.IntervalMs {
		left.rivalUp = max(left.rivalUp, rivalUp)
	}
	return left
}

// rivalIntervals is how old a record must be before it keeps its own rivals from the next. One crash would else end all handing on.
const rivalIntervals = 12

func highestUp(legs []leg) (up int64) {
	for i := range legs {
		if !legs[i].stopped {
			return math.MaxInt64
		}
		up = max(up, legs[i].top.Up)
	}
	return up
}

// TakeOver follows r's first announce.
func (r *Record) TakeOver(left Legacy) {
	if s := &r.series; s.count > 0 {
		s.legs[0].started, s.tookOver, s.rivalUp = s.legs[0].started || left.GoesOn, left.GoesOn, left.rivalUp
		r.paid = r.paid.higher(left.counted)
	}
}

// HandOnNothing keeps r's run from going on under another peer id, and reports whether that changes r.
func (r *Record) HandOnNothing() (changed bool) {
	s := &r.series
	if changed = s.count > 0 && s.rivalUp != math.MaxInt64; changed {
		s.rivalUp = math.MaxInt64
	}
	return changed
}

// IsLate reports whether the new id may be an earlier part of a run that has been counted.
func (l *Legacy) IsLate() bool { return !l.counted.none() }
