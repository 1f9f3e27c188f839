package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// proveTwice returns what holds of q whoever sent it, and what holds if its client waits for the reply.
func (r *Record) proveTwice(q *request, heard hearsay) (sure, prompt fact) {
	q.awaited = heard.readAfterMs != 0
	sure = r.prove(q, heard.readAfterMs)
	q.awaited = true
	return sure, r.prove(q, max(heard.readAfterMs, q.settledMs))
}

// prove returns q's fact, given that its counters were read after a time. Its total is the highest of
// its own counter, what follows from each earlier reading of that counter, and every other earlier total.
func (r *Record) prove(q *request, readAfterMs int64) fact {
	f := q.fact
	f.resets = q.habit == unmeasured && r.seenToReset(q, readAfterMs)
	if q.echoed {
		readAfterMs = max(readAfterMs, q.echo.atMs)
		f.total = f.total.higher(q.follow(&q.echo, f.resets))
	}
	byEcho := f.total
	for i := range r.known() {
		switch p := &r.facts[i]; {
		case q.habit == tiered && r.beginsAfter(p, q, readAfterMs):
			f.total = f.total.higher(p.total.plus(q.counter))
		case p.atMs >= readAfterMs && !q.outlasts(p, readAfterMs): // it may be the later one
		case q.shares(p):
			f.total = f.total.higher(q.follow(p, f.resets))
			f.fell = q.counter.Up < p.counter.Up && !q.echoed && !p.stopped && !r.echoes
		default: // it may be of another counter, so all that is known is that its bytes came before
			f.total = f.total.higher(p.total.over(Pair{Down: q.dip(p)}))
		}
	}
	if q.habit == tiered {
		f.total = f.total.higher(r.leastOfTiers(q, readAfterMs))
	}
	f.inferred = f.total != byEcho || q.echo.inferred && q.echo.zero().Up != r.runUp
	return f
}

func (r *Record) seenToReset(q *request, readAfterMs int64) bool {
	if r.resets || q.echoed && (q.echo.resets || q.counter.Up < q.echo.counter.Up) {
		return true
	}
	for i := range r.known() {
		if p := &r.facts[i]; p.atMs < readAfterMs && q.counter.Up < p.counter.Up && q.shares(p) && p.endpoint == q.endpoint {
			return true
		}
	}
	return false
}

// shares reports whether q shows the counter that p does.
//
// Two machines that run copies of one session break the axiom that an identity has one counter. So the counter
// is not followed from one endpoint back to another, or between two chains of ids that are alive at one URL.
func (q *request) shares(p *fact) bool {
	switch {
	case p.line == q.line:
		return true
	case q.habit == tiered || p.endpoint == 0:
		return false
	case !q.echoed:
		return !q.crowded && (p.endpoint == q.endpoint || q.stranger)
	}
	return p.endpoint == q.endpoint && (p.url != q.url || p.atMs <= q.line>>mintedBits)
}

// dip returns a fall of downloaded that wasted bytes can explain.
func (q *request) dip(p *fact) int64 {
	if fall := p.counter.Down - q.counter.Down; fall > 0 && fall <= q.counter.Down {
		return fall
	}
	return 0
}

// follow returns the least total at q, given that p is an earlier reading of the same counter.
func (q *request) follow(p *fact, resets bool) Pair {
	reset := q.counter.Up < p.counter.Up || p.stopped && q.resumes(p, resets)
	halved := q.counter.Down < p.counter.Down && q.dip(p) == 0
	// Some clients' downloaded is what they have on the disk.
	onDisk := q.habit == unmeasured && q.counter.Down > 0 && q.counter.Down-p.counter.Down == p.left-q.left
	zero := p.zero()
	if reset {
		zero.Up = p.total.Up
	}
	if (reset || halved) && !onDisk {
		zero.Down = p.total.Down
	}
	return zero.plus(q.counter)
}

// resumes reports whether q's counter has been reset since p, which is a stopped.
func (q *request) resumes(p *fact, resets bool) bool {
	if q.habit != tiered {
		return !q.stopped && (resets || q.habit == plain)
	}
	if q.echoed && q.echo.atMs == p.atMs && q.echo.stopped {
		return q.counter != p.counter || !q.stopped // version 4 repeats a stopped over its other address family
	}
	return !q.stopped && q.event != model.EventCompleted // only those two can stay ahead of a stopped in its queue
}
