package count

import "github.com/lanternhold/lanternhold/internal/core/model"

const (
	// replyWaitMs is the longest that a measured client waits for a reply.
	replyWaitMs = 120_000
	// allAddressesMs covers the requests that libtorrent sends from all its addresses at once, with one lost SYN.
	allAddressesMs = 1500
)

// passage is one announce on its way through a chain.
type passage struct {
	*report
	echoed *model.TrackerID // nil unless it is of the chain
	before Chain
	url    uint32
	// repeated says that the history had it, and refused that its reply will have no id.
	repeated, refused bool
	// serial says that its client is aria2, which has one request under way at a time, and one id for all URLs.
	serial bool
	// drawsIDs says, of a Transmission, that it has a new peer id for each run.
	drawsIDs    bool
	pieceLength int64
	// found is the rise that the counter has found in it. followed says that the next will be from its counters.
	found    amounts
	followed bool
	// opened says that it has found a new run.
	opened bool
	// fellAtRestore says that it has less than the counter had before a restore. Unless it is a copy, only the lost cluster heard its run begin.
	fellAtRestore bool
}

// settled reports whether the client had reached the mark when it sent p, if p was under way for at most so long.
func (p *passage) settled(delayMs int64) bool {
	return p.nowMs-p.before.roseAtMs > delayMs || p.echoed != nil && p.echoed.AtMs >= p.before.roseAtMs
}

// longestWayMs is the grace, or as long as a client waits for a reply.
func (p *passage) longestWayMs() int64 { return max(p.graceMs, replyWaitMs) }

// waited reports whether the mark has stood for that long.
func (p *passage) waited() bool { return p.settled(p.longestWayMs()) }

// echoesStoppedRun reports whether p has an id of the run whose stopped has reached the mark.
func (p *passage) echoesStoppedRun() bool {
	t := p.echoed
	return t != nil && !t.Stopped && p.before.stopped && totalsOf(t).plus(p.before.final) == p.before.mark.plus(countersOf(t))
}

// followsStoppedRun reports whether p is also new, and says that its client runs.
func (p *passage) followsStoppedRun() bool {
	return p.echoesStoppedRun() && p.knownToReset && !p.repeated && p.event != model.EventStopped
}

// outlivesStop reports whether p is also of the next run. rTorrent may skip a start that fails, and go on at any URL.
func (p *passage) outlivesStop() bool {
	if !p.followsStoppedRun() || !p.addsUp && p.event != model.EventStarted {
		return false
	}
	return p.up > p.before.final.up || p.opened && (p.settled(p.graceMs) && p.event == model.EventStarted || p.addsUp && beginsAgain(p.echoed, p.report, false))
}

// followChain corrects the counter's reading of x, and returns the tracker id for its reply, if any.
// forked says that the counter reads the announces as several clients' too.
func (r *Record) followChain(x *report, a *model.Announce, read *reading, repeated, forked bool) (next model.TrackerID) {
	c, first := &r.chain, r.chain.name == 0
	if first && a.Seq != 0 {
		return next
	}
	p := passage{report: x, before: *c, url: a.URL, repeated: repeated, refused: a.CountOnly, serial: string(a.PeerID[:3]) == "A2-"}
	p.drawsIDs, p.pieceLength = drawsIDs(&a.PeerID), a.Terms.PieceLength
	if first {
		c.name = nameOf(a, x.nowMs)
	}
	known := c.knows(&a.TrackerID) && a.Seq == 0
	transmission := IsTransmission(&a.PeerID) && a.Seq == 0
	if !transmission {
		c.branched = c.branched || !known && (forked || x.moved) && !p.isOwnStart()
		c.multihomed = c.multihomed || c.branched && known && r.split == nil && p.isSentTwice(&a.TrackerID)
		if forked && c.branched {
			// No line knows the sum of several clients, so the counter has it alone.
			if t := &a.TrackerID; known && x.event == model.EventStopped && t.AtMs < c.echoedAtMs && x.nowMs-c.echoedAtMs <= x.graceMs && !beginsAgain(t, x, false) {
				read.rise = read.rise.lower(x.over(countersOf(t))) // the second may be a replay, and this stopped late
			}
			totals := c.takeCounted(read.rise)
			// A late copy of a stopped must not take the client back to its run.
			if c.multihomed && known && (!repeated || x.event != model.EventStopped || p.isSentTwice(&a.TrackerID)) {
				next = c.followLeadingLine(&a.TrackerID, x)
			}
			read.rise = c.reach(totals.higher(totalsOf(&next)), x.nowMs)
			return next
		}
	}
	if known && r.split != nil {
		read.rise, r.split = read.rise.plus(r.split.surplusOfOne), nil // one line is one client, wherever it goes
	}
	p.found, p.followed = read.rise, !forked && read.age >= Repeated && (r.counter.standsAt(x) || read.rise != amounts{})
	p.opened, p.fellAtRestore = read.opened, r.counter.is(restored) && x.below(r.counter.marks) && !r.counter.mayStraggle(x)
	next = model.TrackerID{Chain: c.name, Uploaded: x.up, Downloaded: x.down, Left: x.left, Stopped: x.event == model.EventStopped}
	if known {
		p.echoed = &a.TrackerID
		next = extend(p.echoed, x, transmission)
	}
	var answered bool
	if transmission {
		read.rise, answered = r.followHeads(&p, &next, read.age)
		c.noteFormer(&p)
	} else {
		read.rise, answered = r.followLine(&p, &next, read.age)
	}
	if a.Seq != 0 || !answered {
		return model.TrackerID{} // the counter has the next one too
	}
	next.AtMs, next.Offered = x.nowMs, totalsOf(&next).over(c.mark) != amounts{}
	return next
}

// isOwnStart reports whether p, which has no id, is of the chain's client and no second machine's, wherever it comes from.
func (p *passage) isOwnStart() bool {
	if p.serial { // aria2 drops its id at each pause. A further machine's first start has no bytes.
		return p.event == model.EventStarted && (!p.moved || p.before.stopped && p.volume() > 0)
	}
	return p.isLibtorrent() && p.repeated && p.elsewhere && p.nowMs-p.before.startedAtMs <= allAddressesMs
}

// isLibtorrent is for a passage that is not Transmission's.
func (p *passage) isLibtorrent() bool { return p.knownToReset && !p.serial && !p.addsUp }

// isSentTwice reports whether p, which echoes t, repeats from another address what has just raised the mark. Two machines do not.
func (p *passage) isSentTwice(t *model.TrackerID) bool {
	return p.elsewhere && p.repeated && t.AtMs >= p.before.echoedAtMs && p.nowMs-p.before.roseAtMs <= promptMs
}

// followLeadingLine is for a peer that is read as several clients and may be one. It returns the id that follows t,
// unless that line lags. No line is too high for either reading.
func (c *Chain) followLeadingLine(t *model.TrackerID, x *report) model.TrackerID {
	next := extend(t, x, false)
	if t.AtMs < c.echoedAtMs || !totalsOf(&next).covers(c.mark) {
		return model.TrackerID{}
	}
	next.AtMs = x.nowMs
	return next
}

// followLine counts p, and raises next, the id for its reply, to what the client has reached. It reports whether that is known.
func (r *Record) followLine(p *passage, next *model.TrackerID, age Age) (rise amounts, known bool) {
	c, line := &r.chain, totalsOf(next)
	least := line
	if p.echoed != nil {
		least = line.higher(c.afterResume(p)).higher(c.afterStop(p)).higher(c.afterOvertaken(p))
		rise = r.countLine(p, least)
	} else {
		rise = c.reach(c.takeCounted(p.found), p.nowMs)
		c.stopped = c.stopped || p.event == model.EventStopped && p.followed
	}
	if c.stopped && !p.before.stopped {
		c.roseAtMs = p.nowMs // a request to another URL may have left before this stopped
	}
	if c.stopped && (!p.before.stopped || rise != amounts{}) {
		c.final = countersOf(next)
	}
	if p.serial {
		rise = rise.plus(c.countSerial(p, line))
	}
	if p.knownToReset && (p.echoed == nil || p.opened || p.event == model.EventStarted) {
		c.startedAtMs = p.nowMs
	} else if p.nowMs-c.startedAtMs > p.longestWayMs() {
		c.startedAtMs = 0
	}
	reached, bound := r.reachedWhenSent(p, line, age)
	if reached.down > line.down {
		next.Downloaded = r.downloadedAt(p)
	}
	totals := reached.higher(least)
	next.TotalUp, next.TotalDown = totals.up, totals.down
	c.noteResume(p, totals)
	c.noteStop(p)
	c.noteOvertaking(p, least)
	if c.refused && p.echoed != nil {
		// While the client keeps the id that refusals have left with it, the counter decides. A new one must lack nothing.
		return rise, !r.heldBack && (bound || totals.covers(c.mark) && !p.tellsNothing())
	}
	return rise, bound || p.echoed != nil
}

// downloadedAt returns the highest downloaded of p's run, for a line that has missed some of it.
func (r *Record) downloadedAt(p *passage) int64 {
	own := &r.counter
	if !own.lacksLess(p.report) && (!p.below(own.marks) || !p.knownToReset && p.wanted() == own.wanted) {
		return max(p.down, own.marks.down) // it may have dipped from there, or be what was on the disk
	}
	return p.down
}

// goesOnFrom reports whether the counter will find only what follows p. If it has heard a stopped and a start,
// its marks are the old run's, and it will find all of the new one.
func (r *Record) goesOnFrom(p *passage) bool {
	betweenRuns := r.counter.flags&(stopped|armed) == stopped|armed && p.event != model.EventStopped
	return p.followed && r.counter.marks == p.amounts && !betweenRuns
}

// countLine counts an announce that has brought its line to totals.
func (r *Record) countLine(p *passage, line amounts) (rise amounts) {
	c, t, totals := &r.chain, p.echoed, line
	renews := c.renewed || p.knownToReset
	// An id that refusals have left with its client says nothing of when p was sent.
	stale := p.refused || c.refused && t.AtMs == c.echoedAtMs
	overtaken := (p.crossing || !line.covers(c.mark) && !p.settled(p.graceMs)) && c.renewed && !beginsAgain(t, p.report, false) &&
		!t.Stopped && !p.echoesStoppedRun() // or that run has had its stopped
	if p.event == model.EventStopped && !stale && (t.AtMs < c.echoedAtMs && renews || overtaken) {
		p.found = amounts{} // the counter may take a late stopped for a whole run
	}
	if p.opened && p.event != model.EventStarted && c.renewed && !c.stopped && !stale && !line.covers(c.mark) && !beginsAgain(t, p.report, false) {
		p.found = amounts{} // it may be a failed try of its line that is sent again, after a replay of the start
	}
	leads, byCounter := c.mark.over(totals) == amounts{}, c.takeCounted(p.found)
	// A client that has missed a reply may have reset unseen by its line.
	missedReply := p.refused || t.AtMs == c.echoedAtMs || t.AtMs < c.echoedAtMs && !renews
	// A start may have overtaken the stopped before it, so that its id lacks that one's bytes.
	began := countersOf(t) == amounts{} && t.AtMs >= c.echoedAtMs && p.found.up == p.up
	if !p.repeated && (began || missedReply) {
		totals = totals.higher(byCounter)
	}
	if p.outlivesStop() {
		totals = totals.higher(c.mark.plus(p.amounts))
	} else if p.followsStoppedRun() && p.up < t.Uploaded {
		// Should that stopped be of p's run and not t's, the mark lacks t's counters.
		totals = totals.higher(c.mark.plus(p.lower(countersOf(t))))
	}
	rise = c.reach(totals, p.nowMs)
	if leads && t.AtMs > c.echoedAtMs {
		c.byCounter = c.byCounter.lower(c.mark)
	}
	// The counter takes a stopped with an earlier run's totals for a replay.
	if leads && (r.goesOnFrom(p) || p.repeated && p.event == model.EventStopped && rise != amounts{}) {
		c.byCounter = c.byCounter.higher(c.mark) // what it has missed, it will not find later
	}
	if leads && (t.AtMs > c.echoedAtMs || rise != amounts{}) {
		c.stopped = p.event == model.EventStopped && (p.followed || line.covers(c.mark))
	} else if stale && !p.repeated && p.event == model.EventStopped && p.followed && totals.covers(c.mark) {
		c.stopped = true
	}
	if t.AtMs >= c.echoedAtMs {
		c.refused = stale
	}
	c.echoedAtMs, c.renewed = max(c.echoedAtMs, t.AtMs), c.renewed || t.Renewed
	return rise
}

// reachedWhenSent returns totals that the client had reached when it sent p, supposing that it is still
// waiting for the reply. Without those the reply can only continue the line of the id that p has echoed.
func (r *Record) reachedWhenSent(p *passage, line amounts, age Age) (totals amounts, known bool) {
	c, t := &r.chain, p.echoed
	// The counter assumes the grace. Without its word the mark must also have stood for as long as a client waits.
	settled, long := p.settled(p.graceMs), p.waited()
	// rTorrent may skip a start that fails, and go on at a backup URL.
	starts := p.amounts == amounts{} && (mayStart(p.event) || p.addsUp && t == nil) && p.event != model.EventStopped
	inTurn := settled || t == nil || p.outlivesStop() || t.AtMs >= p.before.echoedAtMs
	if totals, late := c.startsLate(p); late {
		return totals, true
	}
	switch {
	case p.tellsNothing():
		return totals, false
	case t != nil && p.before.stopped && p.knownToReset && settled && p.event != model.EventStopped && !p.repeated:
		return p.before.mark.plus(p.amounts), true // it has resumed, though its start may be lost
	case t != nil && p.before.stopped && !t.Stopped && p.event != model.EventStopped && beginsAgain(t, p.report, false) && !mayReportDisk(t, p.report) &&
		(settled || p.event == model.EventStarted && t.AtMs >= p.before.echoedAtMs):
		return p.before.mark.plus(line.over(totalsOf(t))), true // it has missed the reply to that stopped
	case p.followed && inTurn && c.mark.over(c.byCounter) == amounts{}:
		return c.byCounter, true
	case long && (t != nil || starts || age >= Repeated || p.fellAtRestore), starts && (p.serial || p.knownToReset && (c.stopped || t == nil && p.nowMs-p.before.startedAtMs > replyWaitMs)):
		return c.mark, true
	}
	return totals, false
}

// provesNewest reports whether a was sent after all that r has heard, and so is no copy either.
func (r *Record) provesNewest(a *model.Announce, at *Arrival) bool {
	return at.OwnID && r.chain.knows(&a.TrackerID) && a.TrackerID.AtMs >= at.NowMs-at.SinceMs && a.TrackerID.AtMs > r.chain.echoedAtMs
}
