package proof

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An announce that follows a start may be a late one of an earlier run, if that run has passed through its counters.
// Nothing in the request tells which. So it waits as a claim until the next announce bears it out, and gives way to a lower one.

// claim is a leg's last reading, if that has yet to count.
type claim struct {
	Pair
	left int64
	// sinceMs is its arrival, and gapMs the time from the request before.
	sinceMs, gapMs int64
	// rises counts the announces in a row that have not fallen, and beats those of them in a row that have kept the client's pace.
	rises, beats uint8
	// early says that it has come just after the start, when late requests are common. It then bears nothing out.
	early bool
	keyed bool // it is under its leg's key
	// carried says that it may hold earlier runs, and ends that it is a stopped.
	carried, ends bool
}

// risesMin announces in a row that do not fall are taken for a run's at any pace.
const risesMin = 5

// pace is what the times of a client's announces show of others that may still be under way.
// It decides only how long a claim waits, and never begins a run.
type pace struct {
	// periodMs is the last gap between announces that has come twice in a row, or zero.
	periodMs, lastMs, shortestMs, longestMs int64
	// disordered says that a request has come late, and steady that an announce has kept the interval.
	disordered, steady bool
}

func alike(aMs, bMs int64) bool { return max(aMs, bMs)-min(aMs, bMs) <= min(aMs, bMs)/5 && aMs >= 1000 }

// note takes the time from one request of a leg to the next, and reports whether that keeps the pace.
func (p *pace) note(e entry, gapMs int64, sure bool) (kept bool) {
	if periodic := e.runs() || e.event == model.EventPaused; !periodic {
		p.longestMs = max(p.longestMs, gapMs*3/2) // an event may follow an announce at once
		return false
	}
	if sure && alike(gapMs, p.lastMs) {
		p.periodMs = gapMs
	}
	if twiceMs := max(gapMs, p.lastMs); sure && twiceMs >= 1000 && p.lastMs > 0 { // one short gap is a forced announce
		p.shortestMs = min(cmp.Or(p.shortestMs, twiceMs), twiceMs)
	}
	p.lastMs, p.longestMs, p.steady = gapMs, max(p.longestMs, gapMs), p.steady || sure && alike(gapMs, e.intervalMs)
	return p.keeps(e, gapMs)
}

func (p *pace) keeps(e entry, gapMs int64) bool {
	impatient := p.periodMs != 0 && p.periodMs < e.intervalMs && !alike(p.periodMs, e.intervalMs)
	return e.punctual(gapMs) || alike(gapMs, p.periodMs) || !impatient && alike(gapMs, e.intervalMs)
}

// IsTimed reports whether the time of the client's next announce will tell two histories apart. Its reply
// must then name the longest interval, since the counter does not know what jitter has made of any other.
func (r *Record) IsTimed() bool {
	s := &r.series
	return s.count > 0 && (s.rival > 0 || s.legs[s.count-1].awaitsItsTimer())
}

// restartsAt reports whether e is timed from a start, and not from the announce before that. A resent start moves no timer.
func (p *pace) restartsAt(e entry, startMs, lastMs int64) bool {
	timed := func(fromMs int64) bool { return p.keeps(e, e.atMs-fromMs) || alike(e.atMs-fromMs, p.lastMs) }
	toldMaxMs := e.longestMs
	if p.lastMs == 0 || p.lastMs > toldMaxMs+toldMaxMs/50 {
		toldMaxMs = max(toldMaxMs, e.intervalMs+e.intervalMs/10) // it may not have heard of a shortened interval by then
	}
	if gapMs := e.atMs - lastMs; gapMs >= e.longestMs*4/5 && gapMs <= toldMaxMs+toldMaxMs/50 {
		return false // the reply to that announce may have named this gap
	}
	return isJust(e.longestMs, e.atMs-startMs) || timed(startMs) && !timed(lastMs)
}

func isJust(intervalMs, gapMs int64) bool {
	return gapMs >= intervalMs-intervalMs/100 && gapMs <= intervalMs+intervalMs/50
}

// punctual reports whether a gap is just the interval. A late request so seldom hits that, that it counts as two beats.
func (e entry) punctual(gapMs int64) bool { return isJust(e.intervalMs, gapMs) }

// overdue reports whether a gap is off the pace, and longer than the client has been seen to wait.
func (p *pace) overdue(e entry, gapMs int64) bool {
	const scriptsMs = 60_000 // a script keeps no pace
	return gapMs-e.heldMs > min(max(p.longestMs, scriptsMs), e.intervalMs*3/2) && !p.keeps(e, gapMs)
}

// gapped reports whether a gap has been long enough to hide an announce.
func (p *pace) gapped(intervalMs int64) bool {
	return p.longestMs > min(cmp.Or(p.shortestMs, intervalMs), max(p.periodMs, intervalMs))*3/2
}

// beatsMin returns how many announces of l must keep the pace before its claim counts.
func (s *series) beatsMin(l *leg) uint8 {
	switch {
	case s.pace.disordered, l.gapped && !l.apart:
		return 2
	case l.gapped:
		return 1
	}
	return 0
}

// doubt takes a request that is of leg i unless it is late.
func (s *series) doubt(i int, e entry) {
	l := &s.legs[i]
	last, gapMs := l.claim, e.atMs-l.atMs
	if !e.passes(&leg{top: last.Pair, left: last.left}) {
		// Either may be the late one. If it is the claim, e follows the request before that.
		gapMs += last.gapMs
		s.withdraw(l)
		last = claim{}
	}
	l.gapped = l.gapped || s.pace.overdue(e, gapMs)
	l.atMs, l.places, l.claim = e.atMs, l.places|e.place, claim{
		Pair: e.counter, left: e.left, sinceMs: e.atMs, gapMs: gapMs, rises: min(last.rises+1, 2*risesMin), early: e.atMs-l.beganMs <= e.graceMs, keyed: l.has(e.key),
	}
	if kept := s.pace.note(e, gapMs, last.rises > 0); kept && e.punctual(gapMs) {
		l.claim.beats = min(last.beats+2, risesMin)
	} else if kept {
		l.claim.beats = min(last.beats+1, risesMin)
	}
	if s.isCalm(l, e) && last.rises > 0 && !last.early && max(gapMs, last.gapMs) <= e.longestMs {
		l.claim.beats = max(l.claim.beats, 1) // at any pace, since both would have to be late
	}
	// A client that has kept the tracker's interval throughout has no announce under way.
	onTime := l.claim.beats > 0 && gapMs >= e.intervalMs*9/10
	if (onTime || l.top.none() && (l.apart || s.isFresh(l)) && last.rises == 0 && (!s.pace.steady || l.claim.beats > 0 || s.pace.keeps(e, gapMs-e.heldMs))) && s.beatsMin(l) == 0 || e.punctual(gapMs) && last.rises > 0 && !s.pace.disordered {
		last = l.claim
	}
	if (s.believes(l) || l.claim.rises >= risesMin && l.claim.beats+last.beats > 0 || l.claim.rises >= 2*risesMin) && !l.claim.early && s.undated {
		s.grant(i, last)
	}
}

func (s *series) believes(l *leg) bool {
	return l.claim.beats >= s.beatsMin(l)
}

// withdraw drops l's claim, which has turned out to be late.
func (s *series) withdraw(l *leg) {
	if l.claim.rises > 0 {
		l.claim, s.pace.disordered, s.withdrawn = claim{}, true, true
	}
}

func (s *series) grant(i int, c claim) {
	if l := &s.legs[i]; c.rises > 0 && (l.top.none() || !l.top.covers(c.Pair)) {
		fell := i > 0 && (c.Up < s.legs[i-1].top.Up || c.Down < s.legs[i-1].top.Down/2)
		s.resets, s.rekeys = s.resets || fell, s.rekeys || fell && s.isFresh(l)
		l.top, l.left, l.apart, l.doubted = l.top.higher(c.Pair), c.left, l.apart || l.top.none(), true
	}
}

// repeat takes a copy, or an idle client's announce.
func (s *series) repeat(l *leg, e entry) {
	last := l.top
	if l.claim.rises > 0 {
		last = l.claim.Pair
	}
	if gapMs := e.atMs - l.atMs; !l.stopped && e.counter == last {
		l.places |= e.place
		idles := e.runs() && !l.claim.early && gapMs > e.graceMs && gapMs <= e.longestMs
		if s.pace.keeps(e, gapMs) || idles && s.isCalm(l, e) {
			l.atMs, l.claim.beats = e.atMs, min(l.claim.beats+1, risesMin)
		}
	}
}

// lapse counts the claims of clients that were last heard before a time.
func (s *series) lapse(beforeMs int64) Pair {
	for i := range s.known() {
		// A stopped under the leg's own peer id may have overtaken its start and its claim.
		l, overtaken := &s.legs[i], i > 0 && s.legs[i-1].lastKey == s.legs[i].key && s.legs[i-1].key != s.legs[i].key
		if (s.undated || l.agreed && l.claim.carried) && l.claim.sinceMs < beforeMs && s.believes(l) && (s.unasked && !overtaken || !l.claim.early) {
			s.grant(i, l.claim)
		}
	}
	return s.total()
}

// hasClaims spares most requests a copy of their series.
func (s *series) hasClaims() bool {
	for i := range s.known() {
		if s.legs[i].claim.rises > 0 {
			return true
		}
	}
	return false
}

// claimed returns the total with every claim.
func (s *series) claimed() Pair {
	if !s.hasClaims() && !s.doubtsAResume() {
		return s.total()
	}
	all := *s
	all.resets = s.resets || s.doubtsAResume()
	for i := range all.known() {
		all.grant(i, all.legs[i].claim)
	}
	return all.total()
}
