package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// grantGrace is the axiom of the grace, which only feature level 4 has. It dates a request that no ticket can.
func (r *Record) grantGrace(a *model.Announce, q *request, at *Arrival, h *hearsay) {
	ticketless := !h.redirects || r.ignores
	// A start that follows a measured client's stopped may be a copy, but whatever comes next is of a new run too.
	resumes := q.habit != unmeasured && q.event == model.EventStarted && r.latest.Stopped && q.endpoint == r.home
	if (h.novel && ticketless || (h.paced || resumes && q.counter.none()) && !h.redirects) && (!r.echoes || a.Unread) {
		h.readAfterMs = at.NowMs - at.HeldMs - max(at.Policy.GraceMs(), 1000)
		q.settledMs = max(q.settledMs, h.readAfterMs)
	}
}
