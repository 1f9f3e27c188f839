package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// A stopped of Transmission's may be the retry of the one before, and then holds that one's bytes too. But a tier does
// not start while its stopped is unanswered. So if a started follows its redirect between two stoppeds, they are
// of different runs, in whichever order they were read. This is for clients without tracker ids.
//
// One exception is a torrent that is removed and added again. Its started can overtake the last stopped,
// and has a new peer id. The other is a tier that is replaced by one with the same name.

// starts reports whether q may be a started. A partial seed says paused instead.
func (q *request) starts() bool {
	return q.event == model.EventStarted || q.event == model.EventPaused && q.counter.none()
}

// sum returns a total that the client had reached when f arrived.
func (f *fact) sum() Pair {
	if f.parted || f.resumedID == f.id {
		return f.total.plus(f.withheld)
	}
	return f.total
}

// lastEnd returns the last stopped of f's URL and tier, if it ended a run.
func (r *Record) lastEnd(f *fact) *fact {
	end, _ := r.lastOf(func(p *fact) bool { return p.stopped && p.line == f.line && p.atMs <= f.atMs })
	if r.echoes || end == nil {
		return nil
	}
	if !end.ends() || end.url != f.url {
		return nil
	}
	return end
}

// needsTicket reports whether Transmission's ticket would prove what no pending bytes show.
// Its tracker id is not waited for, since it may leave that URL for good.
func (r *Record) needsTicket(q *request, sure, prompt *fact) bool {
	if q.habit != tiered {
		return false
	}
	if prompt.total.plus(prompt.withheld) != sure.total || prompt.line != sure.line {
		return !r.knows(prompt, tiered) || r.awaitsResume(q)
	}
	return r.awaitsResume(q)
}

// awaitsResume reports whether q's ticket would part two runs.
func (r *Record) awaitsResume(q *request) bool {
	end := r.lastEnd(&q.fact)
	return q.starts() && end != nil && end.resumedID == 0
}

// noteResume takes the ticket that q has brought back.
func (r *Record) noteResume(ticket *fact, q *request) {
	if q.habit != tiered || !q.starts() || r.keeps {
		return
	}
	if end := r.lastEnd(ticket); end != nil && end.resumedID == 0 && !r.ids.turns.mayOvertakeStart(q, end, ticket.readAfterMs()) {
		end.resumedID, r.ids.resumedMs = q.id, max(r.ids.resumedMs, ticket.atMs)
		r.paid = r.paid.higher(end.sum())
	}
}

// proveResume raises q's fact f by the runs that have ended before it.
func (r *Record) proveResume(q *request, f *fact, readAfterMs int64) {
	for i := range r.known() {
		p := &r.facts[i]
		if q.awaited && q.startsAt(p) {
			f.total.Down = max(f.total.Down, p.total.Down)
		}
		if p.line != q.line || p.atMs >= readAfterMs || !p.ends() {
			continue
		}
		total := q.follow(p, false)
		// A refused retry may have been overtaken by the tier with the new passkey.
		if again := q.ends() && !q.mayRetry && q.counter != p.counter; again && p.resumedID == q.id && !q.keeps {
			total = p.total.plus(q.counter)
		} else if q.wary && !q.resumes(p, false) {
			f.total = f.total.higher(total).higher(p.sum()) // it may go on from the stopped before p, if that was read later
			continue
		}
		f.total = f.total.higher(total.plus(p.sum().over(p.total)))
	}
}

// startsAt reports whether q starts an unfinished download just where p stopped it.
// Each block lowers left, so nothing was downloaded between the two, in either order.
func (q *request) startsAt(p *fact) bool {
	sameLeft := q.left == p.left && q.left > 0
	return q.event == model.EventStarted && p.stopped && sameLeft
}

// stopsAlongside reports whether q says what the last stopped has just said at another URL, as each tier does at one pause.
func (r *Record) stopsAlongside(q *request) bool {
	last, _ := r.lastOf(func(p *fact) bool { return p.atMs == r.ends.lastMs && p.atMs >= q.settledMs && p.ends() })
	return last != nil && last.url != q.url && last.counter == q.counter
}

// withhold notes in the prompt fact of a stopped what the run before adds to it. It must be no old copy.
func (r *Record) withhold(f *fact, q *request) {
	end := r.lastEnd(f)
	if end == nil || end.resumedID == 0 || end.counter == f.counter {
		return
	}
	zero := f.zero()
	for i := range r.known() {
		if p := &r.facts[i]; p.line == f.line && p.resumedID != 0 && p.atMs < q.settledMs {
			zero = zero.higher(p.sum())
		}
	}
	both := zero.lower(end.zero()).plus(end.sum().over(end.zero())).plus(f.counter)
	if q.mayRetry {
		both = both.over(end.counter)
	}
	f.withheld, f.parted = both.over(f.total), end.resumedID == f.id
}

// mayBeOvertakenRetry reports whether q can hold the last stopped's bytes, and may have been read before the start that has come since.
// Its tier may then have been replaced by one with the same name, which starts without waiting for it.
func (r *Record) mayBeOvertakenRetry(q *request) bool {
	end := r.lastEnd(&q.fact)
	if queued := q.stopped || q.completed; !queued || end == nil {
		return false
	}
	return r.ids.resumedMs >= max(end.atMs, q.settledMs) && !end.counter.none() && q.counter.covers(end.counter)
}
