package proof

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Transmission keeps a counter for each tier of its URLs, and a tracker id for each URL.
// A line of its facts is one tier's. Several lines may be the same tier's, unless that is proven.

// placeInTier finds the line of a request that has no tracker id, and notes a pause that one with an id shows.
func (r *Record) placeInTier(q *request, novel bool) {
	other, _ := r.lastOf(func(p *fact) bool { return p.url != q.url && p.url != 0 })
	r.named = r.named || other != nil
	q.hidden = r.resumedElsewhere(q)
	if q.stopped {
		r.stoppedMs = q.atMs
	}
	here, _ := r.lastOf(func(p *fact) bool { return p.url == q.url && p.id == q.id })
	q.unanswered = q.wary && here == nil
	if q.echoed {
		q.opened = q.opened || q.wary && r.runsUnderOpenedID(q)
		r.noteReturn(q)
		// A started does not date its pause, since the stopped that it echoes may have waited in the queue.
		if pausedMs := q.echo.atMs - patienceMs; q.pauses() && pausedMs > r.pausedMs {
			r.pausedMs, r.stoppedMs = pausedMs, q.atMs
		}
		return
	}
	if r.mayCarry(q, novel) {
		q.refused = true // so no later request goes on from it
		return
	}
	atURL, _ := r.lastOf(func(p *fact) bool { return p.url == q.url && (!r.doubled || p.stopped == p.ends()) })
	last, alone := r.lastOf(func(*fact) bool { return true })
	r.resumedBare = r.resumedBare || last != nil && last.stopped && q.event == model.EventStarted
	deaf := r.deaf() || !r.echoes && alone && r.bare
	if last != nil {
		r.noteFurtherTier(q, last, deaf, novel)
	}
	oneTier := deaf && !r.crowded && (!r.several || q.runs() || q.starts())
	q.opened = q.opened || r.runsUnderOpenedID(q)
	allHeard := r.unheardMs == 0 && !q.hidden && !q.wary
	switch {
	case atURL != nil && (r.named || oneTier):
		q.line, q.guessed = atURL.line, !r.named
	case alone && q.runs() && allHeard:
		// It is the only tier's, at a backup URL. But another tracker may have answered the started of a second.
		q.line, q.guessed = last.line, r.named
	default:
		// Behind a proxy that changes Host all tiers have one name.
		mayBeAdded := q.event == model.EventStarted || q.event == model.EventPaused
		q.namesakes = atURL != nil && !mayBeAdded && !r.mayBeUnheardTier(q)
	}
}

// runsUnderOpenedID reports whether q runs under a peer id under which the torrent has started. Its tier has been reset since the pause.
func (r *Record) runsUnderOpenedID(q *request) bool {
	refusal, _ := r.lastOf(func(p *fact) bool { return p.stopped && p.refused && p.id == q.id })
	opener, _ := r.lastOf(q.opens)
	return opener != nil && refusal == nil && q.runs()
}

// mayBeUnheardTier reports whether q, which has no tracker id, may be the first request of a namesake that has missed a pause.
// Level 4 allows for that only in a further stopped of one pause that is large enough to hold all earlier runs.
func (r *Record) mayBeUnheardTier(q *request) bool {
	if q.wary {
		return r.echoes && (q.stopped || q.completed)
	}
	further := q.stopped && r.latest.Stopped
	return further && r.echoes && q.counter.covers(r.paid)
}

// pauses reports whether q shows a pause since its echo was read. A completed can hold up a stopped for any time.
func (q *request) pauses() bool {
	running := !q.echo.stopped && !q.echo.completed
	return q.stopped && q.echoed && running
}

// mayCarry reports whether q may be the stopped of a second tier with the first one's name, which has missed a pause.
// It then holds the run before as well, or has ended a run that began later than the first tier's.
func (r *Record) mayCarry(q *request, novel bool) bool {
	if !r.doubled || r.echoes || !q.stopped {
		return false
	}
	if !r.ended.none() && r.latest.Stopped && r.latest.counter() == r.ended {
		return true
	}
	if !r.ended.none() && q.counter.covers(r.ended) {
		// Such a tier would hold what this run has reported too.
		ran, _ := r.lastOf(func(p *fact) bool { return p.atMs < q.settledMs && p.atMs > r.ends.lastMs+patienceMs })
		return ran == nil || q.counter.covers(r.ended.plus(ran.counter))
	}
	if novel {
		r.ended = q.counter
	}
	return false
}

// noteFurtherTier looks for a counter that is lower than the last, though no stopped was heard between them.
// Tiers that have one name and no ids cannot be told apart then, until the next pause aligns them.
func (r *Record) noteFurtherTier(q *request, last *fact, deaf, novel bool) {
	lower := !last.stopped && !q.counter.covers(last.counter)
	settled, _ := r.lastOf(func(p *fact) bool { return p.atMs < q.settledMs || p.stopped })
	fell := settled != nil && !settled.stopped && !q.counter.covers(settled.counter)
	mayBeOther := last.ends() || last.stopped && (q.stopped || q.counter.Up >= last.counter.Up)
	namesakes := r.doubled && !r.named && !r.echoes
	unstarted := r.doubled && !r.named && !r.ends.started
	unreset := q.starts() && last.stopped && !q.counter.none()
	switch {
	case namesakes && unreset && q.counter.covers(last.counter):
		r.crowded, r.unheardMs = true, q.atMs // it may have resumed before the other tier stopped
	case namesakes && !q.starts() && novel && (lower || fell):
		r.crowded, r.unheardMs = true, q.atMs
	case q.event == model.EventStarted || q.starts() && last.stopped:
		r.crowded = !last.stopped && (r.crowded || deaf && lower)
	case unstarted && mayBeOther && novel && deaf:
		r.crowded, r.unheardMs = true, q.atMs // another tier has stopped
	case fell && novel && (q.runs() && settled.url != q.url || deaf && !r.named):
		r.crowded, r.unheardMs = deaf, q.atMs
	}
	r.several = r.several || r.crowded
}

// lastOf returns the newest fact that fits, and whether all that do are of one line.
func (r *Record) lastOf(fits func(*fact) bool) (last *fact, alone bool) {
	for i := range r.known() {
		if p := &r.facts[i]; p.endpoint != 0 && fits(p) {
			last, alone = p, last == nil || alone && p.line == last.line
		}
	}
	return last, alone
}

// opens reports whether p's tier has started under q's peer id.
func (q *request) opens(p *fact) bool { return p.opened && !p.onlyPaused() && p.id == q.id }

// hasSuccessor reports whether the torrent has started under a newer peer id than q's.
func (r *Record) hasSuccessor(q *request) bool {
	next, _ := r.lastOf(func(p *fact) bool { return p.opened && p.id != q.id && p.atMs > q.echo.atMs })
	return next != nil && q.echoed && q.echo.id == q.id && q.stopped
}

// runs reports whether q's tier has had an answer to its started or stopped since the last pause.
func (q *request) runs() bool { return q.event == model.EventNone }

// leastOfTiers returns the least total at q over the lines that it may go on from, if those are all known.
func (r *Record) leastOfTiers(q *request, readAfterMs int64) Pair {
	sinceMs := r.pausedMs
	if r.stoppedMs >= readAfterMs || !q.runs() {
		sinceMs = 0
	}
	if !q.runs() && !q.namesakes || r.unheardMs != 0 && r.unheardMs >= sinceMs {
		return Pair{}
	}
	opener, _ := r.lastOf(q.opens)
	least, found := Pair{math.MaxInt64, math.MaxInt64}, false
	for i := range r.known() {
		p := &r.facts[i]
		silent := p.atMs < sinceMs || q.runs() && opener != nil && p.atMs <= r.stoppedMs && r.hasEnded(p, q, readAfterMs)
		if !silent && (q.runs() || p.url == q.url) {
			least, found = least.lower(r.totalInLine(p.line, q, readAfterMs)), true
		}
	}
	if !found {
		return Pair{}
	}
	if q.wary && !q.namesakes {
		return least.lower(r.sinceResume(q, readAfterMs))
	}
	return least
}

// totalInLine returns the least total at q, if it goes on from a line.
func (r *Record) totalInLine(line int64, q *request, readAfterMs int64) (total Pair) {
	for i := range r.known() {
		switch p := &r.facts[i]; {
		case p.line != line:
		case r.precedes(p, q, readAfterMs):
			total = total.higher(q.follow(p, false))
		case q.drawsIDs && q.runs() && q.awaited && q.opens(p):
			total = total.higher(p.zero().plus(q.counter)) // they are of one run, in either order
		}
	}
	return total
}

// hasEnded reports whether p's peer id had been given up when q was read. An id never returns,
// so that holds if any request under it came before q.
func (r *Record) hasEnded(p *fact, q *request, readAfterMs int64) bool {
	if p.id == q.id || p.id == 0 {
		return false
	}
	last, _ := r.lastOf(func(o *fact) bool { return o.id == p.id && o.atMs < readAfterMs })
	return last != nil || q.echoed && q.echo.id == p.id
}

// beginsAfter reports whether q's counter began after p was read, by their peer ids or by a change of URLs.
func (r *Record) beginsAfter(p *fact, q *request, readAfterMs int64) bool {
	switch {
	case q.opened && r.hasEnded(p, q, readAfterMs), q.wary && q.echo.replaces(p) && p.id != q.id:
		return true
	case q.echoed && q.echo.stopped && q.echo.id == q.id && q.resumes(&q.echo, false):
		return r.hasEnded(p, q, readAfterMs)
	case q.echoed:
		// A recheck sends its stopped under the next id.
		return q.echo.opened && p.id != q.echo.id && r.hasEnded(p, q, q.echo.atMs-patienceMs)
	case q.event != model.EventStarted:
		return false
	case q.rekeyedMs <= p.echoMs:
		return false // the URLs may have changed while the reply that p echoes was under way
	}
	// p may be a retry, with bytes from after q's tier was reset at the same pause.
	if queued := p.stopped || p.completed; queued && r.ends.besides(p) > p.echoMs && !q.counter.none() {
		return false
	}
	// q lacks bytes of p's run, so its tier was added during that. Had it been added before p, p would have no id.
	lacked, _ := r.lastOf(func(o *fact) bool {
		sameChain := o.line == p.line && o.rootMs == p.rootMs && o.zero() == p.zero()
		return sameChain && o.atMs < readAfterMs && !q.counter.covers(o.counter.lower(o.spanned))
	})
	return lacked != nil && !r.runsBeside(q, p)
}

// replaces reports whether f, whose reply was read, is the start of a torrent that was added again after p had stopped it.
// Had f been read before p, its tier would have sent p while it waited for that reply.
func (f *fact) replaces(p *fact) bool {
	starts := f.opened && f.echoMs == 0 && !f.completed && f.counter.none()
	return starts && p.stopped && p.url == f.url && p.atMs < f.atMs && p.id != f.id && p.id != 0
}

// outlasts reports whether q has lost the tracker id that its URL had from before it was read until p.
func (q *request) outlasts(p *fact, readAfterMs int64) bool {
	if q.forgot {
		return p.echoMs != 0 && p.line>>mintedBits < readAfterMs
	}
	return !q.echoed && p.url == q.url && p.line == q.line && p.rootMs != 0 && p.rootMs < readAfterMs
}

func hashID(id *model.PeerID) uint32 {
	return max(1, uint32(model.Mix(binary.LittleEndian.Uint64(id[12:])+model.Mix(binary.LittleEndian.Uint64(id[4:])))))
}

func drawsIDs(id *model.PeerID) bool { return id[3] < '4' }

// noteChain records in q what its tracker id shows of its tier.
func (q *request) noteChain(id *model.PeerID, refused bool) {
	q.refused = refused
	q.id, q.drawsIDs, q.rootMs = hashID(id), drawsIDs(id), cmp.Or(q.echo.rootMs, q.atMs)
	q.completed = q.event == model.EventCompleted || q.event == model.EventPaused // a partial seed says that instead
	q.opened = q.event == model.EventStarted || q.starts() && !q.echoed || q.opens(&q.echo)
	if q.echo.rootMs != 0 {
		q.spanned = q.echo.spanned.plus(q.follow(&q.echo, false)).over(q.echo.total)
	}
}
