package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// The axioms Sharing and Origins assume that this tracker can see each of Transmission's tiers for what it is.
// A tier is hidden if it has another's name, or if another tracker answers it. Where a request gives such a tier away,
// nothing is added to the stopped before it.

// heardAll reports whether q's tier can be taken to have been answered here. That needs a plain resume, which is
// a stopped and then a start from zero, and a client that has never shown a second tier.
func (e *ends) heardAll(q *request) bool {
	return !q.wary || e.lastMs != 0 && e.started && !e.midRun && !e.parallel
}

// noteDoubts takes q before e has noted its event.
func (e *ends) noteDoubts(q *request) {
	switch {
	case q.stopped:
		e.midRun, e.parallel = false, e.parallel || !e.started && q.provenLine() != e.line
	case q.starts():
		e.midRun = (e.midRun || !e.started) && !q.counter.none()
		e.parallel = e.parallel || e.started && q.event == model.EventStarted && !q.echoed
	}
}

// noteReturn looks for a line that returns within a run, after another has been heard. Two tiers take turns like that.
func (r *Record) noteReturn(q *request) {
	other, _ := r.lastOf(func(p *fact) bool { return p.line != q.line && p.atMs > q.echo.atMs })
	r.ends.parallel = r.ends.parallel || q.wary && other != nil && q.echo.atMs > r.ends.lastMs
}

// sinceResume returns the total at q, which runs, if its counter has begun at a plain resume within one line.
func (r *Record) sinceResume(q *request, readAfterMs int64) Pair {
	last, _ := r.lastOf(func(p *fact) bool { return p.atMs >= r.ends.lastMs && p.atMs < readAfterMs })
	third, _ := r.lastOf(func(p *fact) bool { return p.atMs > r.ends.lastMs && p.line != r.ends.line && p.line != q.line })
	switch {
	case last == nil || third != nil || !r.ends.heardAll(q):
		return Pair{}
	case last.stopped:
		return last.total.plus(q.counter)
	}
	return last.zero().plus(q.counter)
}

// resumedElsewhere reports whether q runs at another URL than the last stopped's, though no tier has resumed here since.
// Another tracker may have answered its stopped and its started.
func (r *Record) resumedElsewhere(q *request) bool {
	if !q.runs() || r.ends.started {
		return false
	}
	last, _ := r.lastOf(func(p *fact) bool { return p.line == r.ends.line })
	queued := last != nil && (last.stopped || last.completed)
	return queued && last.url != q.url
}

// outlivesItsRun reports whether q, which was read after a time, runs under a peer id that has started and then stopped in its line.
// Its client has drawn an id at a resume before, so there was no pause, and that stopped was a namesake's.
func (r *Record) outlivesItsRun(q *request, readAfterMs int64) bool {
	redraws := q.drawsIDs && r.ends.stoppedIDs>>8 != 0
	if !redraws || !q.runs() || q.echoed {
		return false
	}
	end, _ := r.lastOf(func(p *fact) bool { return p.line == q.line && p.atMs < readAfterMs })
	if end == nil || !end.ends() || end.id != q.id {
		return false
	}
	start, _ := r.lastOf(func(p *fact) bool { return q.opens(p) && p.atMs < end.atMs-patienceMs })
	return start != nil
}
