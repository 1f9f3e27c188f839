package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// proveTwice returns what holds of q whoever sent it, and what holds if its client waits for the reply.
func (r *Record) proveTwice(q *request, heard hearsay) (sure, prompt fact) {
	q.awaited = heard.readAfterMs != 0
	heard.readAfterMs = max(heard.readAfterMs, q.rekeyedMs, q.resumedMs)
	sure = r.prove(q, heard.readAfterMs)
	q.awaited = true
	if r.followsItsStart(q) {
		awaited := *q
		awaited.opened, awaited.goesOn = true, true
		q = &awaited
	}
	return sure, r.prove(q, max(heard.readAfterMs, q.settledMs, r.ids.readAfterMs(q)))
}

// prove returns q's fact, given that its counters were read after a time. Its total is the highest of
// its own counter, what follows from each earlier reading of that counter, and every other earlier total.
func (r *Record) prove(q *request, readAfterMs int64) (f fact) {
	if r.outlivesItsRun(q, readAfterMs) {
		apart := *q
		apart.line, apart.hidden = q.atMs<<mintedBits, true
		q = &apart
	}
	f = q.fact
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
		case !r.precedes(p, q, readAfterMs): // it may be the later one
			f.fell = f.fell && q.counter.Up < p.counter.Up
		case q.shares(p):
			f.total = f.total.higher(q.follow(p, f.resets))
			f.fell = q.counter.Up < p.counter.Up && !q.echoed && !p.stopped && !r.echoes && q.habit != tiered
		case p.endpoint == 0 && p.counter.none(): // it has no counter that would show a dip, which is of half at most
			f.total = f.total.higher(p.total.over(Pair{Down: q.counter.Down}))
			f.fell = f.fell && q.counter.Down > 0
		default: // it may be of another counter, so all that is known is that its bytes came before
			f.total, f.fell = f.total.higher(p.total.over(Pair{Down: q.dip(p)})), false
		}
	}
	if q.habit == tiered {
		if !q.hidden {
			f.total = f.total.higher(r.leastOfTiers(q, readAfterMs))
			r.proveOrigin(q, &f, readAfterMs)
		}
		r.proveResume(q, &f, readAfterMs)
		f.total = f.total.higher(r.afterAnyOrder(q, &f, readAfterMs))
	} else if r.runs.count > 0 && (f.resets || q.habit == plain) {
		f.total = f.total.higher(r.runs.totalAt(q, readAfterMs))
	}
	f.inferred = f.total != byEcho || q.echo.inferred && q.echo.zero().Up != r.runUp
	return f
}

func (r *Record) seenToReset(q *request, readAfterMs int64) bool {
	if r.resets || q.echoed && (q.echo.resets || q.counter.Up < q.echo.counter.Up) {
		return true
	}
	for i := range r.known() {
		p := &r.facts[i]
		// A fall between endpoints may be that between two machines, unless a start has followed a stopped.
		resumed := r.runs.resumed() || p.stopped && q.event == model.EventStarted
		oneMachine := p.endpoint == q.endpoint && q.shares(p) || resumed && !q.echoed
		if p.atMs < readAfterMs && q.counter.Up < p.counter.Up && oneMachine {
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
		return !q.crowded && (p.endpoint == q.endpoint || q.united || q.stranger && (q.event == model.EventStarted || p.stopped || q.counter.Up >= p.counter.Up))
	}
	return p.endpoint == q.endpoint && (p.url != q.url || p.atMs <= q.line>>mintedBits)
}

// precedes reports whether p is proven to have been read before q.
func (r *Record) precedes(p *fact, q *request, readAfterMs int64) bool {
	byTrackerID := q.outlasts(p, readAfterMs) || q.succeeds(p)
	return p.atMs < readAfterMs || byTrackerID || r.hasEnded(p, q, readAfterMs) || r.retriesBase(p, q)
}

// retriesBase reports whether q follows p, the base, because the reply to p was lost, before their URL had a tracker id. A tier waits
// for one reply at a time, so the request that it still waits for is its latest. Without that order, q's tracker id would
// name a total below the base, and the rise up to its echo would pass for bytes from before the base.
func (r *Record) retriesBase(p *fact, q *request) bool {
	unanswered := !q.echoed && p.echoMs == 0 && q.sameWay(p) && p.id == q.id
	return r.lifted && p.zero() == lift && q.mayRepeatBase && q.awaited && unanswered && !q.starts() && q.counter.covers(p.counter)
}

func (q *request) sameWay(p *fact) bool { return p.url == q.url && p.endpoint == q.endpoint }

// succeeds reports whether q has the tracker id that replaced p's.
func (q *request) succeeds(p *fact) bool {
	return p.echoMs > 1 && p.echoMs == q.echo.echoMs && p.url == q.url && p.url == q.echo.url && p.line == q.line
}

// inEitherOrder returns a total that the client has reached, whether it read q's fact f before or after each
// other reading of that counter. It need not be the total of either.
func (r *Record) inEitherOrder(q *request, f *fact) (total Pair) {
	for i := range r.known() {
		p := &r.facts[i]
		if p.opened && f.opened && p.id != f.id { // runs under different peer ids share no byte
			total = total.higher(p.total.plus(f.counter).lower(f.total.plus(p.counter)))
		}
		if p.atMs < q.echo.atMs || !q.shares(p) || q.stranger && p.line != q.line {
			continue
		}
		var other request
		other.fact, other.habit, other.forgets, other.keeps, other.mayFailOver = *p, q.habit, q.forgets, q.keeps, q.mayFailOver
		if p.completed {
			other.event = model.EventCompleted
		}
		if echo, _ := r.lastOf(func(o *fact) bool { return o.atMs == p.echoMs && o.url == p.url }); echo != nil {
			other.echo = *echo
		}
		reached := other.follow(f, f.resets)
		if !other.succeeds(f) {
			reached = reached.lower(q.follow(p, f.resets))
		}
		total = total.higher(reached)
	}
	return total
}

// ticketInEitherOrder is inEitherOrder for the prompt fact of q, if that is Transmission's. Other clients have their runs.
func (r *Record) ticketInEitherOrder(q *request, prompt *fact) Pair {
	if q.habit != tiered || r.doubled {
		return Pair{}
	}
	asked := *q
	asked.fact = *prompt
	return r.inEitherOrder(&asked, prompt)
}

// badPiecesMax is above what a few bad pieces take from downloaded.
const badPiecesMax = 128 << 20

// dip returns a fall of downloaded that wasted bytes can explain. They cannot if left has fallen by all of it,
// unless files may have been left out beside a few bad pieces.
func (q *request) dip(p *fact) int64 {
	fetched, fall := p.left-q.left, p.counter.Down-q.counter.Down
	goesOn := q.showsResets && !q.restored && !p.stopped && !q.starts() && q.counter.Up >= p.counter.Up && q.habit != tiered
	fewerFiles := goesOn && fetched > q.counter.Down && fall <= badPiecesMax
	if fall > 0 && fall <= q.counter.Down && (fetched < q.counter.Down || fewerFiles) {
		return fall
	}
	return 0
}

// follow returns the least total at q, given that p is an earlier reading of the same counter.
func (q *request) follow(p *fact, resets bool) Pair {
	reset := q.counter.Up < p.counter.Up || p.ends() && q.resumes(p, resets) || q.forgot && p.echoMs != 0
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
	if q.keeps {
		return false
	}
	if p.atMs == q.resumedMs-1 {
		return true
	}
	if q.habit != tiered {
		// Nothing moves in a pause, so a further stopped has the same counters.
		goesOn := !q.stopped || q.rests() && q.counter.Up != p.counter.Up
		return goesOn && (resets || q.habit == plain)
	}
	if q.echoed && q.echo.atMs == p.atMs && q.echo.stopped {
		return q.counter != p.counter || !q.stopped // version 4 repeats a stopped over its other address family
	}
	if q.pauses() && p.atMs < q.echo.atMs {
		return q.counter != p.counter // its tier has been answered as a running one since
	}
	if q.goesOn && p.resumedID != 0 {
		return true
	}
	return !q.stopped && !q.completed // only those two can stay ahead of a stopped in its queue
}
