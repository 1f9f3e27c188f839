package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// This file is what a series makes of the tickets that come back.

// fall is the last of some readings that have risen below the last leg's top. Each was a start, or has followed its redirect.
type fall struct {
	Pair
	sinceMs int64 // of the first
}

// distrusts reports whether q, which has followed its redirect, may be an old request that was sent again unchanged.
// A run whose start was lost sends the same, and shows itself by going on.
func (s *series) distrusts(q *request, novel bool) bool {
	if s.count == 0 || !s.legs[0].started || q.stopped || q.habit == tiered && s.overlaps {
		return false
	}
	l := &s.legs[s.count-1]
	if q.starts() && l.top.none() && s.count > 1 {
		l = &s.legs[s.count-2] // the last is q's own
	}
	switch {
	case l.top.none() || q.left < l.left:
		return false
	case q.counter.Up > l.top.Up || !l.stopped && (entry{request: q}).passes(l):
		return false
	case q.starts():
		resent := !l.stopped && (!novel || q.left > l.left) && model.Add(q.left, q.counter.Down) == l.startLeft
		if own := &s.legs[s.count-1]; own != l {
			own.awaited = resent && q.left == l.left
		}
		return resent
	case !novel && q.counter != s.fall.Pair && !q.counter.none():
		s.resends = true
		return true
	}
	last := s.fall
	if last.sinceMs == 0 || !q.counter.covers(last.Pair) {
		last = fall{q.counter, q.atMs}
	}
	s.fall = fall{q.counter, last.sinceMs}
	return q.counter == last.Pair || q.atMs-last.sinceMs <= patienceMs
}

// resumesFromZero reports whether q, which was read after a time, follows the stopped of a run that had begun by then and has uploaded.
func (s *series) resumesFromZero(q *request, readAfterMs int64) bool {
	if s.count < 2 || !(entry{request: q}).begins() || !s.legs[s.count-1].apart {
		return false
	}
	before := &s.legs[s.count-2]
	return before.started && before.stopped && before.top.Up > 0 && before.beganMs < readAfterMs
}

// awaits reports whether q, if it was read after a time, shows that the last leg runs after a plain pause.
func (s *series) awaits(q *request, readAfterMs int64) bool {
	if s.count < 2 || !q.runs() || !s.legs[s.count-2].stopped && !s.legs[s.count-1].awaited {
		return false
	}
	l := &s.legs[s.count-1]
	return l.started && l.beganMs < readAfterMs && !q.counter.none() && (q.counter == l.claim.Pair || q.counter == l.top)
}

// redeem takes a request whose ticket shows it to have been read after a time, and returns the total.
func (s *series) redeem(q *request, readAfterMs int64) Pair {
	if s.awaits(q, readAfterMs) {
		l := &s.legs[s.count-1]
		s.grant(s.count-1, l.claim)
		l.dated, l.doubted, s.resets = s.isApart(l), false, s.resets || l.awaited
	}
	return s.total()
}

// isOnlyAt reports whether every fact is from one endpoint, so that no second machine is known.
func (r *Record) isOnlyAt(endpoint uint16) bool {
	elsewhere, _ := r.lastOf(func(p *fact) bool { return p.endpoint != endpoint })
	return elsewhere == nil
}

// ignoresAResume reports whether neither a resume nor the announce after it has followed its redirect. Once a patience
// has passed, that is no copied start beside a client that follows them, and so the axiom Resume holds.
func (r *Record) ignoresAResume() bool {
	return r.series.doubtsAResume() && r.ignores && r.unanswered > 0
}

func (s *series) doubtsAResume() bool {
	l := &s.legs[max(0, s.count-1)]
	return s.count > 1 && s.undated && !s.unasked && !s.resets && l.apart && l.opened && !l.top.none()
}

func (s *series) isQuietSince(atMs int64) bool { return s.legs[s.count-1].atMs < atMs }
