package proof

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file finds the leg of a request.

// begins reports whether e may be the first request of a run. A partial seed starts with paused.
func (e entry) begins() bool {
	return e.counter.Up == 0 && (e.event == model.EventStarted || e.event == model.EventPaused && e.counter.none())
}

// namesItsRun reports whether e has the key and peer id of its own run. Transmission 3 may stop under its next peer id.
func (e entry) namesItsRun() bool { return !e.stopped || !e.drawsIDs }

func (s *series) take(e entry) {
	if e.starts() {
		s.fall = fall{e.counter, e.atMs}
	}
	for s.place(e); s.count > legsMax; {
		s.fold()
	}
	if s.fall.sinceMs <= s.legs[s.count-1].atMs {
		s.fall = fall{} // the leg goes on, or has just begun
	}
}

// noteKey reports whether e is new, and has a further key.
func (s *series) noteKey(e entry) (fresh bool) {
	if k := slices.Index(s.keys[:], e.key); k >= 0 || !e.namesItsRun() {
		s.roams = s.roams || k >= 0 && s.keyURLs[k] != e.url
		return false
	}
	copy(s.keys[1:], s.keys[:])
	copy(s.keyURLs[1:], s.keyURLs[:])
	s.keys[0], s.keyURLs[0] = e.key, e.url
	return e.novel && s.keys[1] != 0
}

func (s *series) place(e entry) {
	s.settleCarried(e)
	fresh := s.noteKey(e)
	e.novel = e.novel || e.restarts && s.endsAnotherRun(e)
	s.roams = s.roams || s.lastLeg(s.count, func(l *leg) bool { return l.key == e.key && l.url != e.url }) >= 0
	i := s.legOf(e)
	if i < 0 {
		return
	}
	if s.mayCarry(e) {
		s.carry(i, e)
		return
	}
	// Some clients resume with a stopped from zero, and Transmission without an event once a retried stopped is answered.
	l := &s.legs[i]
	resumes := l.stopped && e.counter.none() && (e.stopped || e.habit == tiered)
	if resumes || e.starts() && !e.passes(l) && (e.begins() || s.resets && (l.stopped && e.left <= l.left || !s.mayHaveSent(l, e))) ||
		e.begins() && (l.stopped && e.counter.none() || l.top.none()) {
		i = s.start(i, e, fresh)
	} else if e.stopped && e.counter.none() && l.top.none() {
		s.withdraw(l)
		l.gapped = true // its run may have moved nothing
	}
	if e.event == model.EventStarted && e.counter.Up > 0 {
		s.startedUp = max(s.startedUp, e.counter.Up)
	}
	if !e.counter.none() || s.legs[i].top.none() && e.runs() {
		s.read(i, e, fresh)
	}
}

// legOf returns the last leg that e may go on with, or -1 if it may be of a counter that later legs overlap.
func (s *series) legOf(e entry) int {
	last := s.count - 1
	l := &s.legs[last]
	if i := s.lastLeg(last, func(o *leg) bool { return o.has(e.key) }); i >= 0 && l.fresh && !l.has(e.key) {
		if e.begins() || e.counter.none() || e.habit == tiered && s.legs[i].places&e.place == 0 {
			return -1
		}
		return i
	}
	if i := s.legByLeft(e); i >= 0 && l.places&s.legs[i].places&e.place != 0 && (e.habit != tiered || s.legs[i].stopped || i < last-1) {
		return i
	}
	if e.begins() || l.places&e.place != 0 || last == 0 && (e.habit != tiered || s.past.none()) {
		return last
	}
	if e.habit == tiered { // another tier has begun again at the last pause if it runs, and may else have missed that
		if last > 0 && e.runs() && s.legs[last-1].stopped {
			return last
		}
		return -1
	}
	if s.lastLeg(last, func(o *leg) bool { return o.places&e.place != 0 && !o.stopped }) >= 0 {
		return -1 // it may be a second machine's
	}
	return last
}

// legByLeft returns the earlier leg that has lacked what e has fetched and still lacks, if the last leg has lacked less. It is otherwise -1.
func (s *series) legByLeft(e entry) int {
	lacked, last := model.Add(e.left, e.counter.Down), s.count-1
	l := &s.legs[last]
	// Wasted bytes and further files raise that sum too, so a request that goes on with a running leg stays there.
	goesOn := !l.stopped && (!l.top.none() || l.claim.rises > 0) && e.counter.covers(l.top.higher(l.claim.Pair))
	excess := lacked - l.startLeft
	if e.counter.Down == 0 || excess <= 0 || goesOn {
		return -1
	}
	return s.lastLeg(last, func(o *leg) bool {
		return max(lacked-o.startLeft, o.startLeft-lacked) < min(excess, o.top.Down)/8 && s.mayHaveSent(o, e)
	})
}

// sourceOf returns the leg before another that may have sent e, or -1. A stopped goes where it adds least.
func (s *series) sourceOf(before int, e entry, fits func(*leg) bool) int {
	source := s.lastLeg(before, func(o *leg) bool { return fits(o) && s.mayHaveSent(o, e) })
	for i := source - 1; i >= 0 && e.stopped; i-- {
		if o := &s.legs[i]; fits(o) && s.mayHaveSent(o, e) && o.top.Up > s.legs[source].top.Up {
			source = i
		}
	}
	return source
}

func (s *series) lastLeg(before int, fits func(*leg) bool) int {
	for i := before - 1; i >= 0; i-- {
		if fits(&s.legs[i]) {
			return i
		}
	}
	return -1
}

// start takes a request that may begin a run after leg i, and returns its leg.
func (s *series) start(i int, e entry, fresh bool) int {
	l := &s.legs[i]
	// A key may be that of a second URL or address.
	paused := l.stopped || l.top.none() && i > 0 && s.legs[i-1].stopped
	fresh = fresh && e.counter.none() && (paused || e.habit == tiered || l.places&e.place != 0)
	if fresh && (s.isFresh(l) || l.fresh && s.unasked) && l.claim.keyed {
		s.grant(i, l.claim)
	}
	if e.restarts && i > 0 && l.top.none() {
		s.noteFurtherStart(i, e, fresh)
	}
	switch {
	case l.top.none() && l.claim.rises == 0:
		l.atMs, l.stopped, l.apart = e.atMs, false, l.apart || s.legs[i-1].stopped && e.counter.Up == 0
		if l.key == 0 || fresh && !l.fresh {
			l.key, l.fresh, l.url = e.key, fresh, e.url
		}
		if e.novel && e.begins() {
			l.lastKey, l.startLeft, s.rekeys = e.key, model.Add(e.left, e.counter.Down), s.rekeys || fresh && (paused || i > 0 && s.isFresh(&s.legs[i-1]) && l.key == e.key)
		}
		fallthrough
	case i > 0 && !l.started && !l.stopped && !fresh, l.top.none():
		l.started, l.opened, l.places = true, l.opened || e.begins(), l.places|e.place
		return i
	}
	s.rekeys = s.rekeys || fresh && (l.stopped || l.fresh && (l.url == e.url || s.roams) || e.habit == tiered)
	unclear := !e.begins() || e.left == l.startLeft && e.left > l.left || e.drawsIDs && l.key == e.key && l.started
	fromZero := e.counter.Down == 0 && l.top.Down > 0 && e.left <= l.left
	next := leg{gapped: unclear && !fresh, started: true, opened: e.begins(), fromZero: fromZero, fresh: fresh, aside: !paused && l.url != e.url && e.habit != tiered, apart: l.stopped && e.counter.Up == 0}
	if e.restarts {
		s.noteStart(&next, l, e)
	}
	return s.add(e, next)
}

func (s *series) add(e entry, l leg) int {
	l.left, l.atMs, l.key, l.url, l.places = e.left, e.atMs, e.key, e.url, e.place
	l.lastKey, l.startLeft = e.key, model.Add(e.left, e.counter.Down)
	l.beganMs, l.gapped = e.atMs, l.gapped || !s.isFresh(&l) && (s.pace.gapped(e.intervalMs) || !s.legs[0].started)
	s.legs[s.count] = l
	s.count++
	return s.count - 1
}

// read takes a request that is of leg i, or else late.
func (s *series) read(i int, e entry, fresh bool) {
	l := &s.legs[i]
	if e.restarts && s.showsRestart(i, e) {
		l.apart, s.resets = true, true
	}
	keyed := s.isFresh(l) && l.has(e.key)
	s.rekeys = s.rekeys || keyed && l.apart
	added := e.habit == tiered && i > 0 && l.url != s.legs[i-1].url && !l.apart
	// A further URL or address starts with the counters of the moment.
	joins := e.event == model.EventStarted && !l.stopped && (e.counter == l.top || e.counter == l.claim.Pair)
	if isNew := e.novel || added && e.counter.none() || keyed && s.isApart(l) && !l.stopped && !e.drawsIDs && e.counter.covers(l.claim.Pair); !isNew || joins {
		if e.restarts && !joins {
			s.noteRepeat(i, e)
		}
		if s.repeat(l, e); i > 0 && !s.isApart(l) && !l.fresh && e.counter == s.legs[i-1].top {
			s.withdraw(l) // the run before goes on
		}
		return
	}
	// Transmission 3 may stop under its next peer id, and a key may have been replaced for its age just before.
	source := s.sourceOf(i, e, func(o *leg) bool {
		if !keyed {
			return !s.isPartedByKey(o, e)
		}
		return o.has(e.key) || o.top == e.counter && o.url != e.url || !o.stopped && (!s.rekeys || !e.namesItsRun())
	})
	mayBeLate := source >= 0 || !keyed && s.pastMayHaveSent(e)
	if keyed && i > 0 && !s.legs[i-1].fresh && !s.unasked && e.habit == unmeasured && e.atMs-l.beganMs <= e.graceMs { // its first fresh key may be a second URL's
		mayBeLate = mayBeLate || !e.stopped && s.mayHaveSent(&s.legs[i-1], e)
	}
	switch {
	case l.stopped && s.mayHaveSent(l, e) && !fresh, !l.stopped && !e.stopped && !e.passes(l):
		s.pace.disordered = s.pace.disordered || e.counter != l.top
	case source >= 0 && !l.stopped && !e.stopped && model.Add(e.left, e.counter.Down/2) > l.startLeft && e.counter.Down > 0:
		s.pace.disordered = true // it has fetched more than this leg lacked
	case l.stopped:
		s.readUnstarted(i, e, fresh, source)
	case !e.passes(l):
		s.readLateStopped(i, e, source)
	case !s.isApart(l) && l.started && l.top.none():
		s.readAfterBareStart(i, e, source)
	case l.fresh && l.has(e.key) && !s.isApart(l) && source == i-1:
		s.raise(i, e)
	case e.stopped && source >= 0 && s.legs[source].stopped:
	case e.stopped && source == i-1 && source >= 0 && l.fresh && l.has(e.key) && !s.isFresh(l):
		l.apart = false // both stay whole, and add up once the key is known to be a run's
		s.raise(i, e)
	case e.stopped && source >= 0:
		// Either leg may have ended with it. The lower top is right for the other in both cases.
		other := &s.legs[source]
		other.top, other.left, other.claim = other.top.lower(l.top), min(other.left, l.left), claim{}
		other.key, other.lastKey, other.places = unknownKey, unknownKey, 0 // it is of neither run in particular, so none adds to it
		l.top = Pair{}
		s.raise(i, e)
	case !s.resets && l.top.none() && i > 0 && e.counter == s.legs[i-1].top && !e.stopped && !s.isCalm(l, e): // it has kept its totals
	case mayBeLate:
		s.doubt(i, e)
	default:
		s.raise(i, e)
	}
}

// readUnstarted takes a request that the stopped leg i cannot have sent, although no start has come since.
func (s *series) readUnstarted(i int, e entry, fresh bool, source int) {
	l := &s.legs[i]
	// A further stopped may be a retry with fresh counters.
	ended := s.resets && (!e.stopped && !e.completed || e.rests()) || fresh && !e.passes(l)
	switch {
	case source >= 0 && !s.legs[source].stopped && e.stopped:
		s.raise(source, e)
	case i < s.count-1:
	case source >= 0 && !s.legs[source].stopped && e.passes(&s.legs[source]):
		s.legs[source].top = Pair{} // that run may go on in the new leg
		s.raise(s.add(e, leg{apart: ended}), e)
	case source < 0 && !s.mayHaveSent(l, e) && !s.pastMayHaveSent(e):
		s.raise(s.add(e, leg{apart: ended}), e)
	case fresh && ended && e.runs(): // a further URL's key may start late, with the counters of the moment
		s.doubt(s.add(e, leg{apart: true}), e)
	}
}

// readLateStopped takes a stopped that has less than leg i, and so is of another run.
func (s *series) readLateStopped(i int, e entry, source int) {
	if source >= 0 && !s.legs[source].stopped {
		s.pace.disordered = true
		s.raise(source, e)
	} else if l := &s.legs[i]; l.doubted && source < 0 {
		l.top, s.pace.disordered = Pair{}, true // its claim was late after all, so further bytes make up for it
		s.raise(i, e)
	} else if source < 0 && e.rests() && s.isApart(l) && (!s.blind || !e.restarts) {
		s.count = len(slices.Insert(s.known(), i, leg{top: e.counter, left: e.left, startLeft: model.Add(e.left, e.counter.Down), atMs: e.atMs, url: e.url, stopped: true, apart: true}))
		s.pace.disordered = true
	}
}

// readAfterBareStart takes the first bytes after a start that followed no stopped, and so may be late or a copy.
func (s *series) readAfterBareStart(i int, e entry, source int) {
	l, before := &s.legs[i], &s.legs[i-1]
	l.awaited = l.awaited && e.runs() && e.passes(before) && s.pace.restartsAt(e, l.beganMs, before.atMs)
	switch {
	case s.isFresh(l) && l.has(e.key) && s.unasked && !e.passes(before) && e.habit != tiered:
		l.apart = true // a fall under a fresh key
		s.raise(i, e)
	case l.awaited:
		s.doubt(i, e)
	case e.stopped && s.keptFor(e):
	case e.habit == tiered && l.url != before.url && !l.fresh:
		// An added tier runs only once its start is answered, so that was read within a patience of its arrival.
		l.apart = e.runs() && e.url == l.url && (e.counter.none() || l.beganMs-before.atMs > patienceMs)
		s.raise(i, e)
	case !e.passes(before) && source < 0 && !s.pastMayHaveSent(e):
		l.apart = true
		s.raise(i, e)
	case !e.passes(before) && e.stopped:
	case !e.passes(before):
		s.doubt(i, e)
	case before.stopped && source >= 0 && !e.stopped:
		if other := &s.legs[source]; !other.stopped && e.passes(other) {
			other.top = Pair{} // that run may go on in this leg
		}
		s.doubt(i, e)
	case before.stopped && source >= 0:
	case s.isFresh(l) && l.has(e.key) && l.claim.keyed && s.unasked:
		s.grant(i, l.claim)
		s.raise(i, e)
	case l.fresh && l.has(e.key) || before.stopped:
		l.apart = before.stopped && s.resets && (!e.stopped || e.habit == unmeasured || e.rests())
		s.raise(i, e)
	default:
		if s.withdraw(l); !e.stopped {
			s.count = len(slices.Delete(s.known(), i, i+1))
		} else {
			l.gapped = l.gapped || e.atMs-before.atMs > e.intervalMs || e.atMs-l.beganMs > e.graceMs
		}
		s.read(i-1, e, false)
	}
}

// raise counts e in leg i.
func (s *series) raise(i int, e entry) {
	l := &s.legs[i]
	s.pace.note(e, e.atMs-l.atMs, true)
	fell := i > 0 && s.isApart(l) && !e.passes(&s.legs[i-1])
	s.resets, s.rekeys = s.resets || fell, s.rekeys || fell && s.isFresh(l)
	// A stopped that has lacked more, by more than a dip, may be an earlier run's. This one then goes on.
	earlier := e.counter.Down < l.top.Down && e.left-l.left > l.top.Down-e.counter.Down
	if l.left-e.left > e.counter.Down {
		l.top.Down = min(l.top.Down, e.counter.Down) // it may be a later run's, and the earlier may yet count by itself
	}
	l.top, l.left, l.atMs, l.stopped, l.claim, l.doubted = l.top.higher(e.counter), e.left, e.atMs, e.stopped && !earlier, claim{}, false
	if l.places |= e.place; !e.namesItsRun() {
		l.lastKey = e.key
	} else if !l.fresh {
		l.key, l.lastKey = e.key, e.key
	}
	if l.key == e.key || e.habit == tiered {
		l.url = e.url
	}
}

// passes reports whether e has no less than l's top, but for a dip.
func (e entry) passes(l *leg) bool {
	return e.counter.Up >= l.top.Up && (e.counter.Down >= l.top.Down || e.dip(&fact{counter: l.top, left: l.left, stopped: l.stopped}) > 0)
}

// keptFor reports whether e is a stopped after which its client may have started with the same totals.
func (s *series) keptFor(e entry) bool {
	return e.habit == unmeasured && !s.resets && !s.rekeys && e.counter.Up <= s.startedUp && s.startedUp > 0
}

// mayHaveSent reports whether e may be a late request of l.
func (s *series) mayHaveSent(l *leg, e entry) bool {
	// Within a run, downloaded rises about as left falls.
	fetched, rise := l.left-e.left, e.counter.Down-l.top.Down
	if model.Add(l.left, l.top.Down-l.top.Down/8) > l.startLeft {
		fetched = min(0, rise) // it has come to lack more, so left shows nothing
	}
	switch {
	case l.top.none(), fetched-rise > l.top.Down/2 && l.top.Down > 0:
		return false
	case !l.stopped:
		return !e.stopped || e.passes(l)
	case e.stopped:
		failsOver := e.habit != unmeasured && e.url != l.url && e.passes(l) && (e.habit == tiered || !s.resumedAfter(l))
		return e.counter.Up == l.top.Up && fetched == 0 && !e.downloadsOtherThan(l) || failsOver || s.keptFor(e)
	}
	return e.counter.Up <= l.top.Up && rise <= l.top.Down && (fetched <= e.counter.Down/2 || e.counter.Down == 0)
}

// resumedAfter reports whether a start has followed the stopped of l, and its run has yet to stop.
func (s *series) resumedAfter(l *leg) bool {
	last := &s.legs[s.count-1]
	return last != l && last.started && last.apart && !last.stopped
}

func (s *series) pastMayHaveSent(e entry) bool {
	return !e.stopped && (!e.placed || s.count > 1) && s.pastUp > 0 && e.counter.Up <= s.pastUp
}
