package proof

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// By the axiom Origins, a counter of Transmission's begins when its tier is added or when the reply to a stopped is read.
// This tracker has heard the second. So if a counter is proven to be younger than its tier's tracker id, a single
// line of stoppeds since then shows which tier it is.
//
// A chain of tracker ids does not show that no tier was added meanwhile, since an id whose reply is under way survives that.

// ends is what a record knows of Transmission's stoppeds, copies included.
// Every one that has arrived after othersMs is of line, and the pause is shown by one of those.
type ends struct {
	// stoppedIDs has a byte for each of the last four peer ids under which a stopped has arrived.
	stoppedIDs                uint32
	line                      int64
	lastMs, priorMs, othersMs int64 // priorMs is the arrival of the last but one
	// The stoppeds from beforeMs to othersMs were of earlier, and the next came at firstMs.
	earlier, beforeMs, firstMs int64
	started                    bool // a started has come since the last
	midRun                     bool // none of those was from zero
	parallel                   bool // a run has started twice, or two lines have stopped at one pause
	wasted                     bool // some request has reported a corrupt piece
	tie                        tie
	pause                      pause
	mark                       mark
}

// pause is one that came after afterMs. Its stopped arrived at atMs, with a tracker id that holds total. The zero value is none.
type pause struct {
	afterMs, atMs int64
	total         Pair
}

// mark is a request in a chain of tracker ids, which was read after afterMs. The zero value is none.
type mark struct {
	line, rootMs, afterMs int64
	spanned               Pair
}

// tie says that a line has gone on after another's stopped. It is of that tier, unless the URLs changed between rootMs and untilMs. The zero value is none.
type tie struct {
	line, other, rootMs, untilMs int64
}

func (e *ends) code(c *codec.Coder, nearMs int64, paid Pair) {
	prior, others, paused, marked := e.priorMs != 0, e.othersMs != 0, e.pause != pause{}, e.mark != mark{}
	tied, heard := e.tie != tie{}, e.lastMs != 0
	codec.Flags(c, &prior, &others, &paused, &marked, &tied, &e.started, &heard, &e.wasted, &e.midRun, &e.parallel)
	if !heard && !marked && !tied {
		return
	}
	codec.Near(c, &e.line, nearMs<<mintedBits)
	codec.Near(c, &e.lastMs, nearMs)
	codec.Uint(c, &e.stoppedIDs)
	codeTime(c, &e.priorMs, prior, e.lastMs)
	if others {
		codec.Near(c, &e.othersMs, e.lastMs)
		codec.Near(c, &e.earlier, e.line)
		codec.Int(c, &e.beforeMs)
		codec.Near(c, &e.firstMs, e.lastMs)
	}
	if tied {
		codec.Near(c, &e.tie.line, e.line)
		codec.Near(c, &e.tie.other, e.line)
		codec.Near(c, &e.tie.rootMs, e.tie.other>>mintedBits)
		codec.Near(c, &e.tie.untilMs, e.tie.line>>mintedBits)
	}
	if paused {
		codec.Near(c, &e.pause.atMs, e.lastMs)
		codec.Near(c, &e.pause.afterMs, e.lastMs)
		e.pause.total.code(c, paid)
	}
	if marked {
		codec.Near(c, &e.mark.line, e.line)
		codec.Near(c, &e.mark.rootMs, e.mark.line>>mintedBits)
		codec.Near(c, &e.mark.afterMs, nearMs)
		e.mark.spanned.code(c, Pair{})
	}
}

// unheardEnds is for a client whose stoppeds up to a time have gone elsewhere.
func unheardEnds(atMs int64) ends { return ends{lastMs: atMs, priorMs: atMs, othersMs: atMs} }

// besides returns a time since which no other line than p's has sent a stopped that may have been answered before p.
func (e *ends) besides(p *fact) int64 {
	switch {
	case p.line == e.line:
		return e.othersMs
	case p.atMs+patienceMs >= e.firstMs:
	case p.line == e.earlier:
		return e.beforeMs
	}
	return e.lastMs
}

// readAfterMs is for a fact whose receipt has come back.
func (f *fact) readAfterMs() int64 { return max(f.atMs-patienceMs, f.echoMs) }

// provenLine returns f's line, or a new one in place of a guess.
func (f *fact) provenLine() int64 {
	if f.guessed {
		return f.atMs << mintedBits
	}
	return f.line
}

// note takes each request that follows no redirect, once it has been counted.
func (e *ends) note(q *request) {
	if _, found := e.markOf(&q.echo); !found && q.echo.rootMs != 0 {
		e.mark = mark{q.echo.line, q.echo.rootMs, q.echo.readAfterMs(), q.echo.spanned}
	}
	if q.wary {
		e.noteDoubts(q)
	}
	if e.started = !q.stopped && (e.started || q.starts()); !q.stopped {
		return
	}
	if q.provenLine() != e.line {
		if e.lastMs != 0 {
			e.earlier, e.beforeMs, e.firstMs = e.line, e.othersMs, q.atMs
		}
		e.line, e.othersMs, e.pause = q.provenLine(), e.lastMs, pause{}
	}
	e.priorMs, e.lastMs = e.lastMs, q.atMs
	if q.drawsIDs && !e.hasStopped(q.id) {
		e.stoppedIDs = e.stoppedIDs<<8 | byteOf(q.id)
	}
	// Its own counters may have been read after the resume, and a tier that was added in the pause holds those bytes too.
	first := e.pause.atMs <= q.echo.atMs && e.othersMs < q.echo.readAfterMs()
	if q.pauses() && !q.refused && first {
		e.pause = pause{q.echo.readAfterMs(), q.atMs, q.echo.total}
	}
}

func byteOf(id uint32) uint32 { return 1 + id%255 }

// hasStopped reports whether a stopped may have arrived under a peer id. A collision can only lose bytes.
func (e *ends) hasStopped(id uint32) bool {
	for ids := e.stoppedIDs; ids != 0; ids >>= 8 {
		if ids&0xff == byteOf(id) {
			return true
		}
	}
	return false
}

// markOf returns a request of p's chain after which no other line has read the reply to a stopped.
func (e *ends) markOf(p *fact) (m mark, found bool) {
	answeredMs := e.besides(p) + patienceMs
	if m = (mark{line: p.line, rootMs: p.rootMs, afterMs: p.rootMs - patienceMs}); m.afterMs > answeredMs {
		return m, true
	}
	return e.mark, e.mark.line == p.line && e.mark.rootMs == p.rootMs && e.mark.afterMs > answeredMs
}

// noteOrigin takes a proven fact of Transmission's.
func (r *Record) noteOrigin(f *fact) {
	e := &r.ends
	if f.kinRootMs != 0 {
		e.tie = tie{f.line, f.kin, f.kinRootMs, f.rootMs}
	} else if f.kin != 0 {
		r.rename(f.kin, f.line)
	}
}

// rename makes two lines one.
func (r *Record) rename(line, to int64) {
	for i := range r.known() {
		if p := &r.facts[i]; p.line == line {
			p.line = to
		}
	}
	if r.ends.line == line {
		r.ends.line = to
	}
}

// proveOrigin raises q's fact f by where its counter can have begun, and joins it to the line of its tier.
func (r *Record) proveOrigin(q *request, f *fact, readAfterMs int64) {
	e := &r.ends
	if e.pause.atMs != 0 && e.pause.atMs < readAfterMs && (q.runs() || q.event == model.EventStarted) {
		// Its tier has sent that stopped, or was added after it.
		f.total = f.total.higher(e.pause.total.plus(q.counter))
		if q.answeredMs() < e.pause.afterMs {
			r.join(q, f, e.pause.afterMs, readAfterMs)
		} else if last, _ := r.lastOf(func(p *fact) bool { return p.line == e.line }); last != nil && last.echoMs <= e.pause.atMs && last.rootMs < e.pause.atMs {
			f.tieTo(last)
		}
	}
	if ran := q.echoed && !q.echo.stopped; ran && (r.hasFallen(q, readAfterMs) || r.hasRestarted(q, readAfterMs)) {
		r.join(q, f, q.echo.atMs, readAfterMs)
	}
	if e.heardAll(q) && e.tie.holdsBy(q, readAfterMs) && !r.rivalsTie(q) {
		r.joinLine(q, f, e.tie.line, readAfterMs)
	}
	for i := range r.known() {
		if o := &r.facts[i]; o.atMs < readAfterMs && o.line != q.line {
			r.proveYounger(q, f, o, readAfterMs)
			r.proveByLeft(q, f, o)
		}
	}
}

// hasFallen reports whether q's counter has been reset since the request that it echoes.
func (r *Record) hasFallen(q *request, readAfterMs int64) bool {
	above := func(p *fact) bool { return p.counter.Up > q.counter.Up || p.counter.Down > q.counter.Down+q.dip(p) }
	later, _ := r.lastOf(func(p *fact) bool { return q.sharesEcho(p) && p.atMs < readAfterMs && above(p) })
	return later != nil || above(&q.echo)
}

// hasRestarted reports whether q runs under a peer id under which the torrent has started since the request that it echoes.
func (r *Record) hasRestarted(q *request, readAfterMs int64) bool {
	if redrawn := q.drawsIDs && q.echo.id != 0 && q.echo.id != q.id; !redrawn || !q.runs() {
		return false
	}
	opener, _ := r.lastOf(q.opens)
	// An echoed request without bytes may be a retry from within the pause, after the reset.
	ran := !q.echo.counter.none() || q.echo.unstopped
	return opener != nil && r.ends.lastMs < readAfterMs && ran
}

func (q *request) sharesEcho(p *fact) bool { return p.line == q.line && p.echoMs == q.echoMs }

// tieTo is for a fact that is of p's tier, unless the URLs have changed since p's chain began.
func (f *fact) tieTo(p *fact) {
	if f.kin == 0 && f.line != p.line && p.rootMs != 0 {
		f.kin, f.kinRootMs = p.line, p.rootMs
	}
}

// holdsBy reports whether q shows that its tier has resumed at the tied line's URL: it runs, and has sent no started to its own.
// A stopped or a completed does not show that, since a tier that has missed a pause sends those too.
func (t *tie) holdsBy(q *request, readAfterMs int64) bool {
	spans := q.line == t.other && q.rootMs <= t.rootMs && t.untilMs < readAfterMs
	unresumed := q.echo.stopped && q.echo.atMs <= t.untilMs && q.resumes(&q.echo, false)
	return spans && unresumed && q.runs()
}

// rivalsTie reports whether a third line may have been heard since the pause that q echoes. q's tier may have resumed there.
func (r *Record) rivalsTie(q *request) bool {
	sinceMs := min(r.pausedMs, q.echo.atMs)
	third, _ := r.lastOf(func(p *fact) bool { return p.atMs >= sinceMs && p.line != q.line && p.line != r.ends.tie.line })
	return third != nil || r.unheardMs > q.echo.atMs
}

// answeredMs returns a time at which q's tier existed, and since which its URL has had no stopped answered.
func (q *request) answeredMs() int64 {
	switch {
	case !q.echoed:
		return q.atMs
	case !q.echo.stopped && q.echo.counter.none():
		return max(q.echo.echoMs, q.rootMs)
	}
	return q.echo.atMs
}

// proveYounger is for a q that lacks bytes of the chain of o, which is earlier.
func (r *Record) proveYounger(q *request, f, o *fact, readAfterMs int64) {
	m, found := r.ends.markOf(o)
	moved := o.spanned.over(m.spanned)
	if behind := o.echoMs > m.afterMs; !found || !behind || q.counter.covers(moved) {
		return
	}
	stops := o.line == r.ends.line && r.ends.lastMs >= m.afterMs-patienceMs
	if stops && q.echoed && q.echo.atMs < m.afterMs {
		r.join(q, f, m.afterMs-patienceMs, readAfterMs)
	}
}

// proveByLeft is for a q that echoes a request which lacked just what the earlier o did. Nothing was downloaded between
// those two, unless a piece failed its hash. q's tier would have reported that by now, and a recheck draws a peer id.
func (r *Record) proveByLeft(q *request, f, o *fact) {
	sameLeft := q.echoed && o.left > 0 && o.left == q.echo.left
	sameID := q.drawsIDs && o.id == q.id && q.echo.id == q.id
	doubted := r.ends.wasted || o.stopped || q.echo.stopped
	if sameLeft && sameID && !doubted {
		echo := q.echo
		echo.total.Down = max(echo.total.Down, o.total.Down)
		f.total = f.total.higher(q.follow(&echo, false))
	}
}

// runsBeside reports whether q's line was heard during o's chain. Its tier was then added while a reply was under way.
func (r *Record) runsBeside(q *request, o *fact) bool {
	during := func(p *fact) bool {
		own := p.line == q.line || q.namesakes && p.line != o.line
		return own && p.rootMs < o.atMs && p.atMs > o.rootMs
	}
	heard, _ := r.lastOf(during)
	bornMs := q.line >> mintedBits
	return heard != nil || during(&q.fact) || bornMs < o.atMs && bornMs > o.rootMs
}

// join is for a q whose tier has sent a stopped that arrived after a time.
func (r *Record) join(q *request, f *fact, afterMs, readAfterMs int64) {
	e := &r.ends
	othersMs := e.othersMs
	if !q.wary && e.earlier == q.line && afterMs >= q.echo.atMs && r.hasOneURL(q) {
		othersMs = e.beforeMs // the reply to one of its own would have replaced its tracker id
	}
	if othersMs >= afterMs || e.lastMs < afterMs || !e.heardAll(q) {
		return
	}
	endsEchoedRun := q.echoed && !q.echo.stopped && q.echo.atMs <= afterMs
	if afterMs == q.echo.atMs {
		afterMs = q.echo.readAfterMs() // a stopped may have overtaken the echoed request
	}
	// That run's earlier bytes were not known to be the stopped's when it came. One of q's own chain of ids has its run already.
	ended := func(p *fact) bool { return p.atMs == e.lastMs && p.ends() && (!q.wary || p.rootMs != q.rootMs) }
	if only, _ := r.lastOf(ended); only != nil && e.priorMs < afterMs && endsEchoedRun {
		f.total = f.total.higher(q.echo.zero().plus(only.counter).plus(q.counter))
	}
	if e.priorMs < afterMs && r.named && q.line != e.line {
		readAfterMs = max(readAfterMs, e.lastMs+1) // it has read the reply to the only one
	}
	r.joinLine(q, f, e.line, readAfterMs)
}

func (r *Record) hasOneURL(q *request) bool {
	other, _ := r.lastOf(func(p *fact) bool { return p.line == q.line && p.url != q.url })
	return r.named && r.unheardMs == 0 && other == nil
}

func (r *Record) joinLine(q *request, f *fact, line, readAfterMs int64) {
	// A tier's counter does not fall within a run.
	ahead, _ := r.lastOf(func(p *fact) bool { return p.line == line && p.atMs > r.ends.lastMs && p.counter.Up > q.counter.Up })
	if q.wary && (r.ends.lastMs >= readAfterMs || ahead != nil) {
		return
	}
	if f.total = f.total.higher(r.totalInLine(line, q, readAfterMs)); q.line != line {
		f.line, f.kin, f.kinRootMs = line, q.line, 0
	}
}
