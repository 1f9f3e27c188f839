package proof

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A start from zero begins a run unless it is late or a copy. This file has the signs that it is neither, for the rule
// model.PlainRestarts: a fresh key, what the client lacks, and its timer. None needs a stopped before the start.

// isDisturbed reports whether a late request or an old copy has come. Until then, times and order are believed more readily.
func (s *series) isDisturbed() bool {
	return s.pace.disordered || slices.ContainsFunc(s.known(), func(l leg) bool { return l.copied })
}

// isCalm reports whether l is a run of its own in a history that is not disturbed.
func (s *series) isCalm(l *leg, e entry) bool { return e.restarts && l.apart && !s.isDisturbed() }

// noteStart takes the start that begins l after another leg.
func (s *series) noteStart(l, before *leg, e entry) {
	l.novel, l.timed = e.novel, e.begins() && !l.apart && !l.fresh && s.undated && !e.unread
	// A client that reports its disk starts with what is on that. So whichever this one reports, it has lost its data.
	lacksAgain := e.counter.none() && e.left > before.left && e.left-before.left >= before.top.Down && e.atMs-before.beganMs > e.graceMs
	l.refetches = lacksAgain && (e.novel || !s.isDisturbed())
	if l.refetches && s.isCalm(l, e) {
		l.gapped = false
	}
}

// noteFurtherStart takes a start of leg i, which has no bytes yet.
func (s *series) noteFurtherStart(i int, e entry, fresh bool) {
	l := &s.legs[i]
	if fresh && e.url == s.legs[i-1].url {
		l.aside = false // the last run's URL has a fresh key too
	}
	if e.counter.Down > 0 {
		l.refetches = false // the first was a copy
	}
}

// showsRestart reports whether e is the first reading after the start of leg i, and shows that a run began there.
func (s *series) showsRestart(i int, e entry) bool {
	l := &s.legs[i]
	if i == 0 || !l.opened || !l.top.none() || l.claim.rises > 0 || l.stopped || e.starts() {
		return false
	}
	before := &s.legs[i-1]
	timed := e.runs() && s.pace.restartsAt(e, l.beganMs, before.atMs)
	switch {
	case before.atMs > l.beganMs || before.top.none():
		return false
	case l.fromZero && l.novel:
		return true // the start lacked no more than the run before, which had downloaded, so it was read after that
	case e.habit == tiered && s.overlaps:
		return false
	case s.isFresh(l) && l.has(e.key) && e.habit != tiered:
		// A second URL's start from zero comes with the first one's, and a key may be replaced just before a stopped.
		overtaken := e.stopped && e.atMs-l.beganMs <= e.graceMs
		return l.novel && !overtaken && (timed || l.beganMs-before.beganMs > e.graceMs)
	case !timed || e.counter.none() || !s.inStep(l, e):
		return false
	case !e.passes(before):
		return e.novel
	}
	return l.novel && l.startLeft <= before.left // after an outage, a copy and the next announce can be an interval apart
}

// inStep reports whether e comes just when l's timer ends, in a history that is not disturbed.
func (s *series) inStep(l *leg, e entry) bool {
	gapMs := e.atMs - l.atMs
	punctual := e.punctual(gapMs) || l.top.none() && e.punctual(e.atMs-l.beganMs) // its start may have come twice
	return e.runs() && !l.stopped && !s.isDisturbed() && (punctual || l.awaitsItsTimer() && isJust(e.longestMs, gapMs))
}

func (l *leg) awaitsItsTimer() bool { return (l.awaited || l.timed) && l.top.none() }

// isPartedByKey reports whether a later leg than o has shown that e's key is a further run's.
func (s *series) isPartedByKey(o *leg, e entry) bool {
	later := func(l *leg) bool { return l.beganMs > o.atMs && l.apart && s.isFresh(l) && l.has(e.key) }
	return e.restarts && s.rekeys && !s.isDisturbed() && e.namesItsRun() && !o.has(e.key) && s.lastLeg(s.count, later) >= 0
}

// noteRepeat takes a request of leg i that is like an earlier one, and so counts nothing. Unless it repeats the last, it is
// an old copy, or else this run has moved just what an earlier one had. It then comes when the client's timer or its download ends.
func (s *series) noteRepeat(i int, e entry) {
	switch l := &s.legs[i]; {
	case e.counter == l.top.higher(l.claim.Pair), e.counter.none() && e.runs():
	case i > 0 && s.isApart(l) && s.inStep(l, e), e.event == model.EventCompleted && l.refetches && s.isCalm(l, e):
		l.atMs = e.atMs
	case e.atMs-l.atMs >= atOnceMs:
		l.copied = true
	}
}

// endsAnotherRun reports whether e is a stopped with the upload of an earlier one, but not with its download.
// A stopped's fingerprint holds only its upload.
func (s *series) endsAnotherRun(e entry) bool {
	sameUpload := func(l *leg) bool { return l.stopped && l.top.Up == e.counter.Up }
	same := func(l *leg) bool { return sameUpload(l) && !e.downloadsOtherThan(l) }
	return e.stopped && e.counter.Up > s.pastUp && s.lastLeg(s.count-1, sameUpload) >= 0 && s.lastLeg(s.count, same) < 0
}

func (e entry) downloadsOtherThan(l *leg) bool {
	return e.restarts && max(l.top.Down-e.counter.Down, e.counter.Down-l.top.Down) > trickleMax
}
