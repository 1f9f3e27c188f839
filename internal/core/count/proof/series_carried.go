package proof

// A tier of Transmission's that has missed a pause does not reset, so its stopped or its completed holds earlier runs too.
// Once a start has come twice, the client may have such a second tier under the first one's name.

// mayCarry reports whether e may hold the bytes of a leg before the last.
func (s *series) mayCarry(e entry) bool {
	var since Pair // it would hold what the last leg has reported too
	if last := &s.legs[s.count-1]; e.restarts && e.passes(last) {
		since.Up = last.top.Up
	}
	holds := func(l *leg) bool { return !l.top.none() && e.counter.covers(l.top.plus(since)) }
	return s.carries && (e.stopped || e.completed) && s.lastLeg(s.count-1, holds) >= 0
}

// carry takes such a request of leg i. What is above all earlier runs counts. The rest waits as a claim, since a first tier would be heard too.
func (s *series) carry(i int, e entry) {
	l, unstopped := &s.legs[i], func(o *leg) bool { return !o.stopped }
	if !e.restarts || !e.novel || i < s.count-1 || l.stopped || s.lastLeg(i, unstopped) >= 0 || !e.passes(l) {
		return
	}
	earlier := s.past.Pair
	for j := range i {
		earlier = earlier.plus(s.legs[j].top)
	}
	if l.top = l.top.higher(e.counter.over(earlier)); e.completed {
		l.atMs = e.atMs
	}
	l.claim = claim{Pair: e.counter, left: e.left, sinceMs: e.atMs, rises: 1, beats: risesMin, carried: true, ends: e.stopped}
}

// settleCarried takes the next request after such a claim. A second tier starts just after its late stopped.
func (s *series) settleCarried(e entry) {
	i := s.count - 1
	switch l := &s.legs[i]; {
	case !l.claim.carried || e.counter == l.claim.Pair && (e.stopped || e.completed):
	case e.starts() && l.claim.ends && e.atMs-l.claim.sinceMs > min(patienceMs, e.graceMs):
		s.grant(i, l.claim)
		l.stopped, l.claim = true, claim{}
	case l.claim.ends || !e.counter.covers(l.claim.Pair):
		l.claim, s.withdrawn = claim{}, true
	}
}

// noteAgreement is for such a Transmission if it follows redirects. Its facts leave out each stopped that is large enough to
// hold the run before, and its series does not count. But once both have the same total, the series goes on from there.
func (s *series) noteAgreement(paid Pair) {
	last := &s.legs[s.count-1]
	if s.undated || s.count < 2 || last.top.none() || last.stopped || last.claim.carried || !last.apart || !s.legs[s.count-2].stopped {
		return
	}
	all := *s
	if all.undated = true; all.total() == paid {
		for i := range s.known() {
			s.legs[i].dated = s.isApart(&s.legs[i])
		}
		last.agreed = true
	}
}

func (s *series) hasAgreed() bool {
	return s.lastLeg(s.count, func(l *leg) bool { return l.agreed }) >= 0
}
