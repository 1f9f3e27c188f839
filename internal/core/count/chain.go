package count

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// replyWaitMs is the longest that a measured client waits for a reply.
const replyWaitMs = 120_000

// Chain is a client's running totals over all of its runs, from feature level 3.
//
// Each of its lines (line.go) knows a lower bound of those, so only a rise of their highest counts. That
// needs no grace and no memory of announces, and the tracker ids outlast a restore.
//
// The counter reads every announce as well. It decides for one that echoes no id of the chain, less what the
// lines have counted ahead of it. Where it finds more in an announce of a line that has fallen behind, the
// reply offers that. Nobody hears the reply to a copy or a straggler, so an offer that comes back counts.
type Chain struct {
	name uint32 // zero if there is none yet
	// mark is what has been counted, and byCounter is where the counter would have it.
	mark, byCounter amounts
	roseAtMs        int64 // of the mark
	// echoedAtMs is the time of the newest tracker id that has come back.
	echoedAtMs int64
	// stopped says that a stopped has reached the mark.
	stopped bool
	// renewed says that the client has shown that it takes more ids than its first.
	renewed bool
	// branched says that a line may have counters of its own: it has begun at a second endpoint, or is a further tier's.
	branched bool
	// heads has one for each of a Transmission's URLs, newest first. It is never changed in place.
	heads []head
}

// Chain returns r's.
func (r *Record) Chain() Chain { return r.chain }

// Share gives r the chain that its client has under other peer ids.
func (r *Record) Share(chain Chain) { r.chain = chain }

// Or returns the one of two records' chains that the client which echoes t has come further with.
func (c Chain) Or(other Chain, t *model.TrackerID) Chain {
	switch {
	case c.name == other.name:
		if other.mark.over(c.mark) != (amounts{}) {
			return other
		}
	case c.name == 0 || other.knows(t):
		return other
	}
	return c
}

// Recover is for a chain that lies in several records, of which the newest may have left their swarm.
// Unless the shard has lost its past since, what t holds has been counted.
func (c *Chain) Recover(t *model.TrackerID) {
	if c.knows(t) && !t.Offered {
		c.mark = c.mark.higher(totalsOf(t))
	}
}

// Gains reports whether a, a Transmission's first announce under a peer id, passes the mark.
func (c *Chain) Gains(a *model.Announce) bool {
	p := passage{report: new(newReport(a, 0)), before: *c, url: a.URL, transmission: true}
	var totals amounts
	if c.knows(&a.TrackerID) {
		p.echoed = &a.TrackerID
		totals = totalsOf(new(extend(p.echoed, p.report, true)))
	}
	if c.followsHead(&p) && !c.head().showsAnotherTier(p.report, p.echoed != nil, false) {
		totals = totals.higher(c.head().totalsAt(p.report))
	}
	return totals.over(c.mark) != amounts{}
}

func (c *Chain) knows(t *model.TrackerID) bool { return c.name != 0 && t.Chain == c.name }

// nameOf draws a name. Totals of another origin must not fit it, also those from before a restore.
func nameOf(a *model.Announce, nowMs int64) uint32 {
	h := model.Mix(model.Mix(uint64(nowMs)+model.Mix(uint64(a.Member))) + binary.LittleEndian.Uint64(a.InfoHash[:]))
	return max(1, uint32(model.Mix(h+uint64(keyOf(0, &a.PeerID)))>>(64-keyBits)))
}

// takeCounted notes a rise that the counter has found, and returns where that would leave the mark.
func (c *Chain) takeCounted(rise amounts) amounts {
	c.byCounter = c.byCounter.plus(rise)
	return c.mark.plus(rise).lower(c.byCounter).higher(c.mark)
}

// reach moves the mark, and returns its rise.
func (c *Chain) reach(totals amounts, nowMs int64) (rise amounts) {
	if rise = totals.over(c.mark); rise != (amounts{}) {
		c.mark, c.roseAtMs, c.stopped = c.mark.higher(totals), nowMs, false
	}
	return rise
}

// Greet returns the tracker id for the announce with which r has begun.
func (r *Record) Greet(a *model.Announce, nowMs int64, policy *model.Policy) model.TrackerID {
	x := newReport(a, nowMs)
	x.graceMs = policy.GraceMs()
	return r.followChain(&x, a, &reading{age: Newest}, false, false)
}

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
}

// settled reports whether the client had reached the mark when it sent p, if it is still waiting for the reply.
func (p *passage) settled() bool {
	return p.nowMs-p.before.roseAtMs > min(p.graceMs, replyWaitMs) || p.echoed != nil && p.echoed.AtMs >= p.before.roseAtMs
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
	if p.transmission {
		c.noteTier(&p, known, first)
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
		p.echoed = &a.TrackerID
		next = extend(p.echoed, x, p.transmission)
		read.rise = r.countLine(&p, totalsOf(&next))
	} else {
		next = model.TrackerID{Chain: c.name, Uploaded: x.up, Downloaded: x.down, Left: x.left, Stopped: x.event == model.EventStopped}
		read.rise = r.countUnechoed(&p)
	}
	reached, bound := r.reachedWhenSent(&p, totalsOf(&next), read.age)
	if a.Seq != 0 || !known && !bound {
		return model.TrackerID{} // the counter has the next one too
	}
	if reached.down > next.TotalDown {
		next.Downloaded = r.downloadedAt(&p)
	}
	totals := reached.higher(totalsOf(&next))
	next.AtMs, next.TotalUp, next.TotalDown, next.Offered = x.nowMs, totals.up, totals.down, totals.over(c.mark) != amounts{}
	if p.transmission && (!repeated || known && p.echoed.AtMs > p.before.echoedAtMs || c.branched) {
		c.advanceHead(head{totals, countersOf(&next), next.Stopped, a.URL}, &p)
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
	if own := c.lostHead(p); own != nil && !p.repeated {
		totals = own.totalsAt(p.report)
	} else if c.followsHead(p) {
		totals = c.byHead(p)
	}
	rise = c.reach(totals, p.nowMs)
	c.stopped = c.stopped || p.event == model.EventStopped && p.followed
	return rise
}

// countLine counts an announce that has brought its line to totals.
func (r *Record) countLine(p *passage, totals amounts) (rise amounts) {
	c, t := &r.chain, p.echoed
	leads, byCounter := c.mark.over(totals) == amounts{}, c.takeCounted(p.found)
	// A client that has missed a reply may have reset unseen by its line. Transmission waits for each.
	missedReply := p.refused || t.AtMs == c.echoedAtMs || t.AtMs < c.echoedAtMs && !c.renewed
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
	c, t, settled := &r.chain, p.echoed, p.settled()
	starts := p.amounts == amounts{} && mayStart(p.event) && p.event != model.EventStopped
	inTurn := settled || t == nil && p.found != amounts{} || !p.transmission && (t == nil || t.AtMs >= p.before.echoedAtMs)
	if t != nil && p.transmission {
		inTurn = inTurn && p.event == model.EventNone // the counter may take one tier's event for another's
	}
	switch own := c.lostHead(p); {
	case p.tellsNothing():
		return totals, false
	case own != nil && settled:
		return own.totalsAt(p.report).higher(c.mark), true
	case own != nil:
		return own.totalsAt(p.report), true
	case c.followsHead(p) && settled:
		return c.head().totalsAt(p.report).higher(c.mark), true
	case c.followsHead(p):
		return c.head().totalsAt(p.report), true
	case t != nil && !p.transmission && p.before.stopped && p.knownToReset && settled && p.event != model.EventStopped && !p.repeated:
		return p.before.mark.plus(p.amounts), true // it has resumed, though its start may be lost
	case t != nil && !p.transmission && p.before.stopped && !t.Stopped && p.event != model.EventStopped && beginsAgain(t, p.report, false) && !mayReportDisk(t, p.report) &&
		(settled || p.event == model.EventStarted && t.AtMs >= p.before.echoedAtMs):
		return p.before.mark.plus(line.over(totalsOf(t))), true // it has missed the reply to that stopped
	case p.followed && inTurn && c.mark.over(c.byCounter) == amounts{}:
		return c.byCounter, true
	case settled && (t != nil || starts || age >= Repeated), starts && (p.serial || c.stopped && p.knownToReset && !p.transmission):
		return c.mark, true
	}
	return totals, false
}

// provesNewest reports whether a was sent after all that r has heard, and so is no copy either.
func (r *Record) provesNewest(a *model.Announce, at *Arrival) bool {
	return at.OwnID && r.chain.knows(&a.TrackerID) && a.TrackerID.AtMs >= at.NowMs-at.SinceMs && a.TrackerID.AtMs > r.chain.echoedAtMs
}
