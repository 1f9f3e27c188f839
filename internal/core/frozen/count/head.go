package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Transmission's counters belong to a tier and its tracker ids to that tier's URLs. So after a failure
// it goes on with an old id or none, and a change of the URLs loses them all. Its chain keeps the
// head of each line, and such an announce follows one of those (placement.go).

const (
	// retryMaxMs is the longest wait for a reply, and the pause before a retry with some slack.
	retryMaxMs = replyWaitMs + 30_000
	// stopWaitMs is the same for a stopped, which is given up sooner, and a move to the backup URL.
	stopWaitMs = 30_000
	// shortestRunMs is chosen. Two stops that are closer are two tiers' reports of one pause.
	shortestRunMs = 10_000
	// togetherMs is half of the shortest time in which the client moves to a backup URL. Two URLs that are heard within it are of two tiers.
	togetherMs = 250
	// headsMax is chosen, above the URLs that a torrent has for one tracker.
	headsMax = 6
	// dueGraces is an interval and a grace.
	dueGraces = 7
)

// lines is what a chain knows of a Transmission's.
type lines struct {
	// paused is the last pause, and changed the last change of the URLs that an announce has shown.
	paused, changed moment
	// startedAtMs is the time of the last start that may have a slow twin at another tier.
	startedAtMs int64
	// unsure says that the chain has begun in mid-run, so that it may not know all tiers. inherited are that run's counters.
	unsure    bool
	inherited amounts
	// crowded says that several tiers may have one name, so that the heads cannot tell them apart.
	crowded bool
	// rerun says that a start has followed a pause. A client that has not echoed an id by then is deaf.
	rerun bool
	// multihomed is for other clients. It says that a branched chain has had one announce from two addresses at once.
	multihomed bool
	// refused is for other clients too. It says that an announce with the newest id that has come back was refused, and so got no later one.
	refused bool
	// firstURL is for libtorrent, for which paused is a pause that only a backup URL has shown, and changed the last stopped (backups.go).
	firstURL uint32
	// bareStop says that the history may have a stopped that came without an id.
	bareStop bool
	// ended are the last runs, oldest first (ended.go). It is never changed in place. runKey is the key of the newest run's peer id.
	ended  []endedRun
	runKey uint32
	// wanted is the most that left and the total download have added up to (lacking.go).
	wanted int64
	// newcomers has the last two, newest first, since the stopped of one may follow the start of the next (readded.go).
	newcomers [2]newcomer
}

// moment is a time, and the mark at it.
type moment struct {
	mark amounts
	atMs int64
}

// head is the newest announce of a line. A tier resets its counters only once its stopped
// is acknowledged, and then sends a start.
type head struct {
	totals, counters amounts
	// withheld is what the totals of a start lack if its tier has just been added.
	withheld amounts
	atMs     int64
	// echoedAtMs is the time of the id that the announce had, or zero.
	echoedAtMs int64
	// pauses counts those that only other lines have reported, up to two.
	pauses           int64
	url              uint32
	started, stopped bool
	// superseded says that its tier has gone on in another line, and resumed that it has done so with a start.
	superseded, resumed bool
	// twinned says that it is the launch's start, and that another URL has had the same a moment later.
	twinned bool
	// tookOver says that the announce has followed another line than that of its id.
	tookOver bool
	// lagging says that the line may have begun after bytes that nobody had reported, so that its totals fall short.
	lagging bool
	// debut says that it is a start without bytes, and the first that was heard at its URL.
	debut bool
}

// inheritRun comes before a record of an earlier level gets its chain.
func (r *Record) inheritRun() {
	if r.chain.unsure, r.chain.bareStop = true, true; !r.Stopped() {
		r.chain.inherited = r.counter.marks
	}
}

// startsTier reports whether x is what a tier of Transmission begins or resumes with.
func (x *report) startsTier() bool {
	return x.event == model.EventStarted || x.event == model.EventPaused && x.amounts == amounts{}
}

// mayCarry reports whether x is what a tier that has missed a pause sends first, with the earlier run on its counters.
func (x *report) mayCarry() bool {
	return x.event == model.EventStopped || x.event == model.EventCompleted
}

func (x *report) fellFrom(counters amounts) bool { return !x.covers(counters) }

// totalsAt returns what the client has reached at least if x is of h's tier and follows it, and whether it can.
func (h *head) totalsAt(x *report) (totals amounts, follows bool) {
	fell := x.fellFrom(h.counters)
	if h.stopped && (x.startsTier() || fell && x.mayCarry() && x.nowMs-h.atMs > stopWaitMs) {
		return h.totals.plus(x.amounts), true
	}
	return h.totals.plus(x.over(h.counters)), !fell
}

// isRunAhead reports whether p can follow h only as the end of a run whose start nobody has heard.
func (h *head) isRunAhead(p *passage) bool {
	return h.stopped && p.mayCarry() && p.fellFrom(h.counters)
}

// head returns the newest one.
func (c *Chain) head() *head {
	if len(c.heads) == 0 {
		return new(head)
	}
	return &c.heads[0]
}

// headOfLine returns the position of the head of the line whose id p echoes, or -1.
func (c *Chain) headOfLine(p *passage) int {
	t := p.echoed
	answered := func(h *head) bool { return h.atMs == t.AtMs }
	missedReply := func(h *head) bool { return h.echoedAtMs != 0 && h.echoedAtMs <= t.AtMs && t.AtMs < h.atMs }
	// The id has answered a repeat, or only a lost cluster knew it.
	passed := func(h *head) bool {
		return h.atMs < t.AtMs && (!h.superseded && t.Renewed && t.AtMs > c.echoedAtMs || t.AtMs-h.atMs <= promptMs)
	}
	for _, fits := range [...]func(*head) bool{answered, missedReply, passed} {
		for i := range c.heads {
			if h := &c.heads[i]; h.url == p.url && fits(h) {
				return i
			}
		}
	}
	return -1
}

// headOfURL returns the position of the newest head of a URL, or -1.
func (c *Chain) headOfURL(url uint32) int {
	return slices.IndexFunc(c.heads, func(h head) bool { return h.url == url })
}

// hasOneName reports whether all lines have p's URL, as http and https do. Otherwise each URL is taken to have one line.
func (c *Chain) hasOneName(p *passage) bool {
	return !slices.ContainsFunc(c.heads, func(h head) bool { return h.url != p.url })
}

// hasResumed reports whether the tier of one of several URLs has been heard since the last pause, and so carries nothing from before.
func (c *Chain) hasResumed(url uint32) bool {
	i := c.headOfURL(url)
	return i >= 0 && len(c.heads) > 1 && !c.crowded && c.paused.atMs != 0 && c.heads[i].pauses == 0 && !c.heads[i].stopped && !c.heads[i].lagging
}

// isLive reports whether h may be the last announce of the tier that sends p.
func (c *Chain) isLive(h *head, p *passage) bool {
	switch {
	case h.superseded && (h.resumed || !c.branched), h.pauses > 1:
		return false
	case h.pauses == 1:
		pausing := p.nowMs-c.paused.atMs <= stopWaitMs || c.startedAtMs < c.paused.atMs
		return p.mayCarry() && pausing && c.paused.atMs-h.atMs <= dueGraces*p.graceMs
	case h.stopped:
		return p.mayCarry() || p.startsTier() || h.atMs >= c.startedAtMs
	}
	return c.head().atMs-h.atMs <= dueGraces*p.graceMs
}

// lowest returns the position of the head that gives p the lowest totals, those, and how many of the chosen live ones p can follow.
func (c *Chain) lowest(p *passage, chosen func(*head) bool) (position int, least amounts, fitting int) {
	for i := range c.heads {
		h := &c.heads[i]
		totals, follows := h.totalsAt(p.report)
		if !follows || !chosen(h) || !c.isLive(h, p) {
			continue
		}
		if fitting++; fitting == 1 {
			position, least = i, totals
		} else if !totals.covers(least) {
			position, least = i, least.lower(totals)
		}
	}
	return position, least, fitting
}

// noteTiers looks for a second tier in p, whose line has the head at own, or -1.
func (c *Chain) noteTiers(p *passage, own int) {
	switch newest := c.head(); {
	case p.url == newest.url:
	case p.nowMs-newest.atMs < togetherMs, p.event == model.EventStopped && newest.started && p.nowMs-c.paused.atMs <= shortestRunMs:
		c.branched = true
	case own >= 0 && p.echoed.AtMs == c.heads[own].atMs && c.heads[own].pauses == 0:
		// It has read that reply, so the same event at another URL was no retry. Nor do a tier's counters fall.
		h := &c.heads[own]
		twice := newest.atMs-h.atMs <= retryMaxMs && (h.started && newest.started || h.stopped && newest.stopped)
		c.branched = c.branched || twice || !newest.stopped && !h.stopped && !p.repeated && p.fellFrom(newest.counters)
	}
}

// advance makes the announce that id answers the newest head.
func (c *Chain) advance(p *passage, at *placement, id *model.TrackerID) {
	next := at.head
	next.counters, next.atMs, next.url, next.started, next.stopped = countersOf(id), p.nowMs, p.url, p.startsTier(), id.Stopped
	if p.echoed != nil {
		next.echoedAtMs = p.echoed.AtMs
	}
	if !p.repeated || next.started { // or the rest holds only if somebody reads this reply
		next.totals = totalsOf(id)
	}
	next.debut = next.started && p.amounts == amounts{} && c.headOfURL(p.url) < 0
	c.noteRunKey(p)
	c.noteWanted(p, &next)
	c.rerun = c.rerun || next.started && c.paused.atMs != 0
	replaces := at.replaces
	if replaces < 0 && !c.hasOneName(p) {
		replaces = c.headOfURL(p.url)
	}
	c.heads = slices.Clone(c.heads)
	if len(c.heads) == 1 && replaces < 0 && next.started && !next.lagging && c.paused.atMs == 0 {
		c.heads[0].twinned = c.heads[0].started
	}
	if at.supersedes >= 0 {
		c.heads[at.supersedes].superseded, c.heads[at.supersedes].resumed = true, next.started
	}
	if next.stopped && !at.late {
		c.pause(p)
	}
	if next.stopped && p.nowMs-c.paused.atMs <= shortestRunMs {
		c.paused.mark = c.paused.mark.higher(next.totals.lower(c.mark))
	}
	if replaces >= 0 {
		c.heads = slices.Delete(c.heads, replaces, replaces+1)
	}
	c.heads = slices.Insert(c.heads[:min(len(c.heads), headsMax-1)], 0, next)
}

// pause begins one. Every tier that can be reached has been heard since the one before.
func (c *Chain) pause(p *passage) {
	c.endRun(p)
	var heard int
	for i := range c.heads {
		h := &c.heads[i]
		if h.pauses == 0 && !h.resumed {
			heard++
		}
		h.pauses = min(2, h.pauses+1)
	}
	soon := p.nowMs-c.paused.atMs <= max(retryMaxMs, p.graceMs) // a report of that one may still come
	c.branched, c.unsure, c.inherited = c.branched && (heard > 1 || soon), c.unsure && c.paused.atMs == 0, amounts{}
	c.paused.atMs = p.nowMs
}
