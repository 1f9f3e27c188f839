package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// A deaf client may take a new peer id in mid-run, and keep its key. The new id's record begins at its first announce,
// so the rise up to that is the old record's.

// Legacy is what a record leaves to that of its client's next peer id.
type Legacy struct {
	// GoesOn says that the new id goes on with its run, which has risen by Rise since.
	GoesOn bool
	Rise   Pair
	// runs says that the new id is of a run whose start was heard, though it may be an earlier one.
	runs bool
	// rival is one more than the top of an earlier run that has not stopped, or zero.
	rival int64
	// counted is what has been counted of a run that the new id may be a late part of.
	counted Pair
}

// paidElsewhere is the rival of a record whose next rise another tracker may have paid.
const paidElsewhere = -1

// HandOn takes the first announce under another peer id. If mayGoOn is set, it counts the rise up to that once.
func (r *Record) HandOn(a *model.Announce, oldID *model.PeerID, mayGoOn bool, at Arrival) (left Legacy) {
	s := &r.series
	if s.count == 0 || a.Seq != 0 || IdentityOf(a).Key != 0 || a.Key == 0 || !s.legs[s.count-1].has(legKey(a.Key, oldID)) {
		return left
	}
	if a.Event == model.EventStarted {
		return Legacy{rival: s.rivalAmong(s.count)}
	}
	l, counter := &s.legs[s.count-1], Pair{a.Uploaded, a.Downloaded}
	if s.tookOver && s.count == 1 && l.top.covers(counter) {
		left.counted = l.top
	}
	gapMs := at.NowMs - l.atMs
	// A resume that may be a copy is not the latest announce, but no other id has any of the run that it would begin.
	resumed := l.apart && l.opened && l.top.none() && l.claim.rises == 0 && at.Policy.Follows(model.RenamesOutlastGaps)
	runs := l.started && !l.stopped && !s.handedOn && (l.top == r.latest.counter() || resumed) && r.IsHome(a.Addr)
	// After a longer gap, announces under a further peer id may be missing.
	if !mayGoOn || !runs || !counter.covers(l.top) || gapMs > at.Policy.IntervalMs*3/2 {
		return left
	}
	// What passes a run that has not stopped may be a late request of it, unless it comes just on time.
	rival := s.rivalAmong(s.count - 1)
	passes := rival > 0 && counter.Up >= rival-1
	toldMs := at.Policy.LongestToldMs()
	if a.Unread {
		toldMs = at.Policy.IntervalMs // another tracker answers it
	}
	if s.rival == paidElsewhere || passes && (a.Event == model.EventStopped || !isJust(toldMs, gapMs)) {
		return Legacy{runs: true}
	}
	if left = (Legacy{GoesOn: true, Rise: counter.over(l.top), runs: true}); !passes {
		left.rival = rival
	}
	r.paid, l.top, s.handedOn = r.paid.plus(left.Rise), counter, true
	return left
}

// HasHandedOn reports whether r's run has gone on under another peer id.
func (r *Record) HasHandedOn() bool { return r.series.handedOn }

// rivalAmong returns the lowest rival among so many of the first legs, and the one that the series was left.
func (s *series) rivalAmong(legs int) int64 {
	rival := max(0, s.rival)
	for i := range legs {
		if l := &s.legs[i]; !l.stopped && (rival == 0 || l.top.Up < rival) {
			rival = model.Add(l.top.Up, 1)
		}
	}
	return rival
}

// TakeOver follows r's first announce.
func (r *Record) TakeOver(left Legacy) {
	if s := &r.series; s.count > 0 {
		s.legs[0].started, s.tookOver, s.rival = s.legs[0].started || left.runs, left.GoesOn, left.rival
		r.paid = r.paid.higher(left.counted)
	}
}

// HandOnNothing keeps r's run from going on under another peer id, and reports whether that changes r.
func (r *Record) HandOnNothing() (changed bool) {
	s := &r.series
	if changed = s.count > 0 && s.rival != paidElsewhere; changed {
		s.rival = paidElsewhere
	}
	return changed
}

// IsLate reports whether the new id may be an earlier part of a run that has been counted.
func (l *Legacy) IsLate() bool { return !l.counted.none() }
