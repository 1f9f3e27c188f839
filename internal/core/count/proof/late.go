package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// mayBeginRun is generous, since a partial seed starts with paused, some clients resume with a stopped from zero,
// and Transmission goes on from zero without an event at a new URL, or once a stopped that it had to retry is answered.
func (r *Record) mayBeginRun(q *request) bool {
	return q.event == model.EventStarted || q.event == model.EventPaused || q.counter.none() && (q.stopped || q.habit == tiered && r.hasBytes())
}

func (r *Record) noteStart(q *request, at Arrival) {
	if r.mayBeginRun(q) && !r.echoes && at.Policy.Follows(model.ShownResets) {
		r.startedMs = at.NowMs
	}
}

// isLate reports whether q has no more than the latest announce, although nothing has shown a reset.
// It may then have been on its way for any time, so only its ticket or an echo can place it.
func (r *Record) isLate(q *request, at Arrival) bool {
	if !at.Policy.Follows(model.ShownResets) || at.Restored || r.mayBeginRun(q) || r.repeats(q) || !r.latest.counter().covers(q.counter) {
		return false
	}
	if r.latest.Stopped && !r.notesStarts {
		return false
	}
	// A start can overtake the last request of the run before.
	sinceMs := r.latest.ChangedAtMs - max(at.Policy.GraceMs(), 1000)
	started, _ := r.lastOf(func(p *fact) bool { return p.atMs > r.latest.ChangedAtMs && p.endpoint != 0 && p.counter.none() })
	// Each of Transmission's URLs may have a counter of its own, and each of its peer ids a run.
	above, _ := r.lastOf(func(p *fact) bool { return p.id == q.id && p.url == q.url && p.counter == r.latest.counter() })
	return r.startedMs < sinceMs && started == nil && (above != nil || q.habit != tiered) && q.left >= r.latest.Left
}
