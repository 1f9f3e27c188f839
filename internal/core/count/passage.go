package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// replyWaitMs is the longest that a measured client waits for a reply.
const replyWaitMs = 120_000

// passage is one announce on its way through a chain.
type passage struct {
	*report
	echoed       *model.TrackerID // nil unless it is of the chain
	before       Chain
	url          uint32
	transmission bool
	// repeated says that the history had it, and refused that its reply will have no id.
	repeated, refused bool
	// serial says that its client is aria2, which has one request under way at a time, and one id for all URLs.
	serial bool
	// found is the rise that the counter has found in it. followed says that the next will be from its counters.
	found    amounts
	followed bool
	// complete says that its own line has reached the mark.
	complete bool
}

// settled reports whether the client had reached the mark when it sent p, if p was under way for at most so long.
func (p *passage) settled(delayMs int64) bool {
	return p.nowMs-p.before.roseAtMs > delayMs || p.echoed != nil && p.echoed.AtMs >= p.before.roseAtMs
}

// followChain corrects the counter's reading of x, and returns the tracker id for its reply, if any.
// forked says that the counter reads the announces as several clients' too.
func (r *Record) followChain(x *report, a *model.Announce, read *reading, repeated, forked bool) (next model.TrackerID) {
	c, first := &r.chain, r.chain.name == 0
	if first && a.Seq != 0 {
		return next
	}
	if first {
		c.name = nameOf(a, x.nowMs)
	}
	known := c.knows(&a.TrackerID) && a.Seq == 0
	p := passage{report: x, before: *c, url: a.URL, transmission: IsTransmission(&a.PeerID) && a.Seq == 0, repeated: repeated, refused: a.CountOnly}
	p.serial = string(a.PeerID[:3]) == "A2-"
	if known {
		p.echoed = &a.TrackerID
	}
	if p.transmission {
		c.noteTier(&p, first)
	} else {
		c.branched = c.branched || !known && (forked || x.moved)
		if forked && c.branched {
			// No line knows the sum of several clients, so the counter has it alone.
			read.rise = c.reach(c.takeCounted(read.rise), x.nowMs)
			return next
		}
	}
	if known && r.split != nil {
		read.rise, r.split = read.rise.plus(r.split.surplusOfOne), nil // one line is one client, wherever it goes
	}
	p.found, p.followed = read.rise, !forked && read.age >= Repeated && (r.counter.standsAt(x) || read.rise != amounts{})
	if known {
		next = extend(p.echoed, x, p.transmission)
		read.rise = r.countLine(&p, totalsOf(&next))
	} else {
		next = model.TrackerID{Chain: c.name, Uploaded: x.up, Downloaded: x.down, Left: x.left, Stopped: x.event == model.EventStopped}
		read.rise = r.countUnechoed(&p)
	}
	if c.stopped && !p.before.stopped && !p.transmission {
		c.roseAtMs = x.nowMs // a request to another URL may have left before this stopped
	}
	line := totalsOf(&next)
	if p.serial && known {
		c.heads = []head{{totals: line.higher(c.head().totals)}}
	}
	reached, bound := r.reachedWhenSent(&p, line, read.age)
	if a.Seq != 0 || !known && !bound {
		return model.TrackerID{} // the counter has the next one too
	}
	if reached.down > line.down {
		next.Downloaded = r.downloadedAt(&p)
	}
	totals := reached.higher(line)
	next.AtMs, next.TotalUp, next.TotalDown, next.Offered = x.nowMs, totals.up, totals.down, totals.over(c.mark) != amounts{}
	if p.transmission {
		c.noteReply(&p, &next, line)
	}
	return next
}

// downloadedAt returns the highest downloaded of p's run, for a line that has missed some of it.
func (r *Record) downloadedAt(p *passage) int64 {
	own := &r.counter
	if !p.transmission && !own.lacksLess(p.report) && (!p.below(own.marks) || !p.knownToReset && p.wanted() == own.wanted) {
		return max(p.down, own.marks.down) // it may have dipped from there, or be what was on the disk
	}
	return p.down
}

// countUnechoed counts an announce that has no id of the chain.
func (r *Record) countUnechoed(p *passage) (rise amounts) {
	c := &r.chain
	totals := c.takeCounted(p.found)
	switch own := c.lostHead(p); {
	case c.resumes(p) && !p.repeated && c.followsHead(p):
		totals = c.mark.plus(p.amounts)
	case own != nil && !p.repeated:
		totals = own.totalsAt(p.report)
	case c.followsHead(p):
		totals = c.byHead(p)
	}
	rise = c.reach(totals, p.nowMs)
	c.stopped = c.stopped || p.event == model.EventStopped && p.followed
	return rise
}

// countLine counts an announce that has brought its line to totals.
func (r *Record) countLine(p *passage, totals amounts) (rise amounts) {
	c, t := &r.chain, p.echoed
	renews := c.renewed || p.knownToReset
	if p.event == model.EventStopped && t.AtMs < c.echoedAtMs && renews && !p.refused && !p.transmission {
		p.found = amounts{} // the counter may take a late stopped for a whole run
	}
	p.complete = c.mark.over(totals) == amounts{}
	leads, byCounter := p.complete, c.takeCounted(p.found)
	// A client that has missed a reply may have reset unseen by its line. Transmission waits for each.
	missedReply := p.refused || t.AtMs == c.echoedAtMs || t.AtMs < c.echoedAtMs && !renews
	// A start may have overtaken the stopped before it, so that its id lacks that one's bytes.
	began := countersOf(t) == amounts{} && t.AtMs >= c.echoedAtMs && p.found.up == p.up
	if !p.repeated && !p.transmission && (began || missedReply) {
		totals = totals.higher(byCounter)
	}
	if c.followsHead(p) {
		totals = totals.higher(c.byHead(p))
	}
	rise = c.reach(totals, p.nowMs)
	if leads && (t.AtMs > c.echoedAtMs || p.transmission) {
		c.byCounter = c.byCounter.lower(c.mark)
	}
	if leads && p.followed && r.counter.marks == p.amounts && (!p.transmission || !c.branched) {
		c.byCounter = c.byCounter.higher(c.mark) // what it has missed, it will not find later
	}
	if leads && (t.AtMs > c.echoedAtMs || rise != amounts{}) {
		c.stopped = p.event == model.EventStopped
	}
	c.echoedAtMs, c.renewed = max(c.echoedAtMs, t.AtMs), c.renewed || t.Renewed
	if r.Holds() {
		r.Discard() // its line has settled it
	}
	return rise
}

// reachedWhenSent returns totals that the client had reached when it sent p, supposing that it is still
// waiting for the reply. Without those the reply can only continue the line of the id that p has echoed.
func (r *Record) reachedWhenSent(p *passage, line amounts, age Age) (totals amounts, known bool) {
	c, t := &r.chain, p.echoed
	// The counter assumes the grace. Without its word the mark must also have stood for as long as a client waits.
	settled, long := p.settled(p.graceMs), p.settled(max(p.graceMs, replyWaitMs))
	starts := p.amounts == amounts{} && mayStart(p.event) && p.event != model.EventStopped
	inTurn := settled || t == nil && p.found != amounts{} || !p.transmission && (t == nil || t.AtMs >= p.before.echoedAtMs)
	if t != nil && p.transmission {
		// The counter may take one tier for another, so it speaks only for a URL that has slept through a stop.
		inTurn = inTurn && p.event == model.EventNone && t.AtMs < c.stoppedAtMs
	}
	switch own := c.lostHead(p); {
	case p.tellsNothing():
		return totals, false
	case p.serial && t == nil && p.event == model.EventStarted && !starts && len(c.heads) > 0:
		return c.head().totals.plus(p.amounts), true // it drops its id only with its counters
	case c.resumes(p):
		return p.before.mark.plus(p.amounts), true
	case own != nil && long:
		return own.totalsAt(p.report).higher(c.mark), true
	case own != nil:
		return own.totalsAt(p.report), true
	case c.followsHead(p) && p.repeated && !long && p.url == c.head().url && p.amounts != amounts{} && p.amounts != c.head().counters:
		return totals, false // it may be of an earlier run, and its counters must not get this run's totals
	case c.followsHead(p):
		if totals = c.head().totalsAt(p.report); p.url == c.head().url && (!p.startsTier() || p.repeated) {
			totals = c.byHead(p)
		}
		if long {
			totals = totals.higher(c.mark)
		}
		return totals, true
	case t != nil && !p.transmission && p.before.stopped && p.knownToReset && settled && p.event != model.EventStopped && !p.repeated:
		return p.before.mark.plus(p.amounts), true // it has resumed, though its start may be lost
	case t != nil && !p.transmission && p.before.stopped && !t.Stopped && p.event != model.EventStopped && beginsAgain(t, p.report, false) && !mayReportDisk(t, p.report) &&
		(settled || p.event == model.EventStarted && t.AtMs >= p.before.echoedAtMs):
		return p.before.mark.plus(line.over(totalsOf(t))), true // it has missed the reply to that stopped
	case p.followed && inTurn && c.mark.over(c.byCounter) == amounts{}:
		return c.byCounter, true
	case long && (t != nil || starts || age >= Repeated || p.idles()), starts && (p.serial || c.stopped && p.knownToReset && !p.transmission):
		return c.mark, true
	}
	return totals, false
}

// provesNewest reports whether a was sent after all that r has heard, and so is no copy either.
func (r *Record) provesNewest(a *model.Announce, at *Arrival) bool {
	return at.OwnID && r.chain.knows(&a.TrackerID) && a.TrackerID.AtMs >= at.NowMs-at.SinceMs && a.TrackerID.AtMs > r.chain.echoedAtMs
}
