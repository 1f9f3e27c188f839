package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// placement is where the heads put an announce of Transmission. Of several that it can follow, the lowest counts.
type placement struct {
	// Its totals are what the client has reached at least, unless the announce is a copy or a straggler.
	head
	// known says that it has a place. Otherwise the counter decides.
	known bool
	// doubtful says that it may well be a straggler, so that only what the counter finds too counts at once.
	// behind says that its counters may then be of another run than its totals.
	doubtful, behind bool
	// fresh says that it is no copy or straggler, or one that would do no harm as a head.
	fresh bool
	// late says that the pause which it reports is known already.
	late bool
	// missed says that it is of a further tier that has missed a pause, whatever its id holds.
	missed bool
	// replaces and supersedes are positions of heads, or -1.
	replaces, supersedes int
}

// place finds what p follows. line is the totals that the id which it echoes gives it.
func (c *Chain) place(p *passage, line amounts) placement {
	at := placement{head: head{totals: line}, replaces: -1, supersedes: -1, fresh: !p.repeated}
	switch {
	case p.echoed != nil:
		c.placeInLine(p, &at)
	case p.startsTier():
		c.placeStart(p, &at)
	default:
		c.placeAtURL(p, &at)
	}
	c.placeByLeft(p, &at)
	return at
}

// placeInLine places an announce that has an id.
func (c *Chain) placeInLine(p *passage, at *placement) {
	t, own := p.echoed, c.headOfLine(p)
	c.noteTiers(p, own)
	if at.known, at.replaces = true, own; own < 0 {
		// Its head is gone or was not kept, or the announce is older than that.
		at.fresh = !p.repeated && !t.Renewed || t.AtMs > c.echoedAtMs || c.headOfURL(p.url) < 0
		at.lagging, at.late = true, t.AtMs < c.paused.atMs
		return
	}
	h := &c.heads[own]
	at.fresh = t.AtMs >= h.atMs || !p.repeated && at.totals.covers(h.totals)
	if totals, follows := h.totalsAt(p.report); t.AtMs < h.atMs && h.tookOver && follows && !p.repeated && !at.totals.covers(totals) {
		at.totals, at.doubtful, at.fresh, at.tookOver = at.totals.higher(totals), true, true, true // it has missed a reply that had more
	}
	c.placeAfter(p, h, at)
	together := (t.Stopped || h.stopped) && c.paused.atMs-h.atMs <= shortestRunMs
	if p.startsTier() && p.amounts == (amounts{}) && (together || !c.branched && !c.hasOneName(p)) {
		at.totals, at.lagging = at.totals.higher(c.paused.mark), false // all tiers stop together
	}
	if p.refused {
		c.startedAtMs = 0 // a URL with the member's new passkey is younger than this id
	} else if at.fresh && p.startsTier() {
		c.startedAtMs = p.nowMs
	}
}

// placeAtURL places an announce that has no id, and is no start.
func (c *Chain) placeAtURL(p *passage, at *placement) {
	c.noteTiers(p, -1)
	own, oneName := c.headOfURL(p.url), c.hasOneName(p)
	if own < 0 {
		c.placeAtNewURL(p, at)
		return
	}
	if c.crowded && oneName {
		return
	}
	if lowest, _, fitting := c.lowest(p, func(h *head) bool { return h.url == p.url }); fitting > 0 {
		if own = lowest; fitting == 1 && !c.branched && oneName {
			at.supersedes = own // it may be another URL of that name
		}
	}
	h := &c.heads[own]
	if totals, follows := h.totalsAt(p.report); follows {
		at.totals, at.known = totals, true
	}
	at.behind = p.fellFrom(h.counters) || !p.mayCarry() && h.pauses == 0 && p.nowMs-c.paused.atMs <= p.graceMs
	at.doubtful = at.behind
	if at.supersedes < 0 || h.echoedAtMs == 0 && h.stopped {
		at.replaces = own
	}
	// An idle tier repeats itself, and a further one what another has reported.
	at.fresh = at.fresh || !h.stopped && (p.amounts == h.counters && !h.superseded || at.known && !at.behind && at.totals == c.mark)
	c.placeAfter(p, h, at)
	switch {
	case p.repeated:
	case oneName && !h.stopped && !c.isFound(p, at.totals):
		*at = placement{replaces: -1, supersedes: -1} // it may be a straggler from before the first id
	default:
		c.placeAfterChange(p, h, at)
	}
}

func (c *Chain) placeAtNewURL(p *passage, at *placement) {
	switch at.fresh = true; {
	case !c.unsure:
		if !c.precedes(p) {
			c.takeOver(p, nil, at)
		}
		if !at.known && p.mayCarry() && len(c.heads) > 0 {
			// It may be an added tier whose start has failed, with bytes that the others have reported.
			at.totals, at.known, at.lagging, at.late = c.mark, true, true, true
		}
	case len(c.heads) > 0 && c.inherited != (amounts{}) && !p.fellFrom(c.inherited):
		at.totals, at.known = p.over(c.inherited), true
	}
}

// precedes reports whether p repeats the end of a run that was counted before the chain began, as a slow tier does at the switch of level.
func (c *Chain) precedes(p *passage) bool {
	return p.repeated && p.mayCarry() && c.paused.atMs == 0 && !c.mark.covers(p.amounts)
}

// isFound reports whether the counter finds in p what takes the mark to totals.
func (c *Chain) isFound(p *passage, totals amounts) bool { return c.mark.plus(p.found).covers(totals) }

// placeAfter corrects the place that p has in its own line, whose head is own.
func (c *Chain) placeAfter(p *passage, own *head, at *placement) {
	at.lagging, at.late = own.lagging, own.pauses > 0 || own.stopped && p.over(own.counters) == at.totals.over(own.totals)
	if at.known && !p.startsTier() && !at.totals.covers(own.totals.plus(own.withheld)) && (p.echoed != nil || !c.hasOneName(p)) {
		at.totals = at.totals.plus(own.withheld) // a tier that had begun with the run would have reached those
	}
	switch {
	case c.followsSlowStart(p, own) && at.totals.covers(c.mark):
		at.totals, at.missed, at.late = c.mark, true, true
		return
	case own.retries(p):
		return
	case at.known && c.hasTimedOut(p, own, at.totals):
		at.fresh, at.late = false, true // its tier has gone on without it
		return
	case own.stopped && p.event == model.EventNone && !p.repeated && p.echoed != nil && p.echoed.AtMs < own.atMs &&
		p.nowMs-own.atMs > p.longestWayMs() && !at.totals.covers(own.totals.plus(p.amounts)):
		// Its tier runs, so a backup URL has answered that stopped.
		at.totals, at.tookOver, at.fresh = at.totals.higher(own.totals.plus(p.amounts)), true, true
		if own.pauses == 0 && !own.superseded {
			return
		}
	case own.superseded && !c.branched:
	case own.pauses == 0:
		return
	case !at.known: // its tier has reset its counters, so a backup URL has heard that pause
	case p.event == model.EventNone && p.nowMs-c.paused.atMs <= max(shortestRunMs, p.graceMs):
		at.pauses = own.pauses // a second tier's announce may have crossed the first one's pause
		return
	case !c.branched && len(c.heads) == 2 && p.echoed == nil && own.twinned:
		// The reply to its start was lost, so the other URL's was the retry.
	case c.branched, p.mayCarry() && (own.lagging || at.totals.covers(c.mark)):
		if p.event == model.EventCompleted {
			at.pauses = own.pauses
		}
		return // it may be a tier that has missed that pause
	}
	c.takeOver(p, own, at)
}

// retries reports whether p may repeat h's stopped. A start that has come between them was then an added tier's, or a copy.
func (h *head) retries(p *passage) bool {
	unread := p.echoed == nil || p.echoed.AtMs < h.atMs
	return h.stopped && h.resumed && p.mayCarry() && (p.amounts == h.counters && h.pauses == 0 || unread && !p.fellFrom(h.counters))
}

// takeOver places an announce to a backup URL, which goes on from another line than own.
func (c *Chain) takeOver(p *passage, own *head, at *placement) {
	returns := own == nil || own.superseded
	i, totals, fitting := c.lowest(p, func(h *head) bool {
		// Only a URL that is known to be a backup ends a run whose start nobody has heard.
		return h != own && (h.url != p.url || returns && !c.crowded) && (!h.isRunAhead(p) || own != nil && own.superseded)
	})
	if fitting == 0 {
		return
	}
	h := &c.heads[i]
	oneName := h.url == p.url && !p.startsTier()
	if oneName && !c.isFound(p, totals) && !p.waited() {
		return // that head may be a copy's
	}
	at.totals, at.known, at.behind, at.tookOver, at.lagging = at.totals.higher(totals), true, false, true, h.lagging
	at.late = h.pauses > 0 || h.stopped && !p.fellFrom(h.counters)
	at.doubtful = oneName || p.event == model.EventNone && own != nil
	at.fresh = at.fresh || !p.repeated || p.amounts == h.counters && (!h.stopped || h.url != p.url)
	if at.supersedes = -1; fitting == 1 && !c.branched && !c.unsure && (returns || !p.mayCarry()) {
		at.supersedes = i
	}
}

// followHeads is followLine for Transmission.
func (r *Record) followHeads(p *passage, next *model.TrackerID, age Age) (rise amounts, known bool) {
	c, line := &r.chain, totalsOf(next)
	if len(c.heads) == 0 && c.echoedAtMs == 0 { // it is the chain's first
		c.unsure, c.startedAtMs = c.unsure || !p.startsTier(), p.nowMs
	}
	c.forgetEndedRuns(p)
	c.noteBareStop(p)
	at := c.place(p, line)
	line = c.placeAfterNewcomer(p, &at, line)
	if at.missed {
		line, c.branched = line.lower(at.totals), true
	}
	at.known = at.known && (p.echoes() || !c.hasOneName(p) || p.startsTier() && len(c.heads) > 0 && c.paused.atMs == 0)
	rise = r.countPlaced(p, &at, line)
	totals, known := c.reachedAt(p, &at, line, age)
	if !known {
		return rise, false
	}
	if p.waited() {
		totals = totals.higher(c.mark)
		at.withheld = at.withheld.over(totals.over(at.totals))
	}
	if next.TotalUp, next.TotalDown = totals.up, totals.down; at.fresh {
		c.advance(p, &at, next)
	}
	return rise, true
}

// countPlaced counts p. Until its client has echoed an id it may be deaf, so in its first run its place only caps the counter.
func (r *Record) countPlaced(p *passage, at *placement, line amounts) (rise amounts) {
	c := &r.chain
	totals, placed := c.takeCounted(p.found), at.known && p.echoes()
	switch {
	case placed && (p.repeated || at.doubtful):
		totals = at.totals.lower(c.mark.plus(p.found)).higher(line)
	case placed:
		totals = at.totals
	case at.known && !c.rerun && !c.hasOneName(p) && !p.startsTier():
		totals = totals.lower(at.totals)
	}
	leads := line.covers(c.mark)
	rise = c.reach(totals, p.nowMs)
	if placed && r.Holds() {
		r.Discard() // the heads have settled it
	}
	if p.echoed == nil {
		return rise
	}
	if leads && r.goesOnFrom(p) && !c.branched && !c.crowded && c.hasOneName(p) {
		c.byCounter = c.mark // what it has missed, it will not find later
	} else if leads {
		c.byCounter = c.byCounter.lower(c.mark)
	}
	c.echoedAtMs = max(c.echoedAtMs, p.echoed.AtMs)
	return rise
}

// reachedAt is reachedWhenSent for an announce that has been placed and counted. It gives one without a place the counter's.
func (c *Chain) reachedAt(p *passage, at *placement, line amounts, age Age) (totals amounts, known bool) {
	switch {
	case at.known && !p.waited() && (at.behind || p.repeated && !at.fresh && !p.startsTier()):
		return line, p.echoed != nil // it may be of an earlier run, and its counters must not get this run's totals
	case at.known:
	case p.followed && (p.settled(p.graceMs) || p.found != amounts{}) && c.byCounter.covers(c.mark):
		at.totals, at.fresh = c.byCounter, true
	case p.waited() && (p.startsTier() || age >= Repeated || p.fellAtRestore):
		at.totals = c.mark
	default:
		return totals, false
	}
	return at.totals, true
}

// echoes reports whether the client has sent an id back.
func (p *passage) echoes() bool { return p.echoed != nil || p.before.echoedAtMs != 0 }
