package proof

// The axioms Sharing and Origins assume that this tracker can see each of Transmission's tiers for what it is.
// A tier is hidden if it has another's name, or if another tracker answers it. Where a request gives such a tier away,
// nothing is added to the stopped before it.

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
