package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Transmission's counters belong to a tier and its tracker ids to that tier's URLs. So after a failure
// it goes on with an old id or none, and an edit of the URLs loses them all. Such an announce follows
// a head, as others follow the id that they echo.

const (
	// retryMaxMs is the longest wait for a reply, and the pause before a retry with some slack.
	retryMaxMs = replyWaitMs + 30_000
	// togetherMs is half of the shortest time in which the client moves to a backup URL. Two URLs that are heard within it are of two tiers.
	togetherMs = 250
	// unechoedMax is chosen, above the URLs of a tier.
	unechoedMax = 6
)

// head is the newest announce to one URL. A tier resets its counters only once its stopped
// is acknowledged, and then sends a start.
type head struct {
	totals, counters amounts
	atMs             int64
	url              uint32
	started, stopped bool
	// echoedAtMs is the time of the id that the announce had, or zero.
	echoedAtMs int64
}

// startsTier reports whether x is what a tier of Transmission begins or resumes with.
func (x *report) startsTier() bool {
	return x.event == model.EventStarted || x.event == model.EventPaused && x.amounts == amounts{}
}

// totalsAt returns what the client has reached at least, if x is of h's tier and follows it.
func (h *head) totalsAt(x *report) amounts {
	if h.stopped && (x.startsTier() || x.event == model.EventStopped && x.fellFrom(h.counters) || x.event == model.EventCompleted && x.down < h.counters.down) {
		return h.totals.plus(x.amounts)
	}
	return h.totals.plus(x.over(h.counters))
}

// head returns the newest one.
func (c *Chain) head() *head {
	if len(c.heads) == 0 {
		return new(head)
	}
	return &c.heads[0]
}

// headOf returns the position of a URL's head, or -1.
func (c *Chain) headOf(url uint32) int {
	return slices.IndexFunc(c.heads, func(h head) bool { return h.url == url && url != 0 })
}

// noteTier looks for a further tier in p. first says that it begins the chain.
func (c *Chain) noteTier(p *passage, first bool) {
	h, i := c.head(), c.headOf(p.url)
	sinceMs := p.nowMs - h.atMs
	switch {
	case first:
		c.unsure = !p.startsTier()
	case p.url != h.url && sinceMs < togetherMs, p.echoed == nil && i > 0 && c.heads[i].echoedAtMs != 0:
		c.branched = true
	case !p.startsTier():
		c.branched = c.branched || !p.repeated && !h.stopped && p.fellFrom(h.counters)
	case p.echoed != nil || h.stopped:
	case p.repeated && i >= 0, h.started && sinceMs <= retryMaxMs:
		c.unsure = true // a copy or a retry
	default:
		c.branched = true
	}
	if p.echoed == nil && p.startsTier() && i >= 0 && !c.resumes(p) && (c.branched || i > 0) {
		// Its URL may have a new tier. An empty head still shows that the URLs have several names.
		if c.heads = slices.Clone(c.heads); len(c.heads) > 1 {
			c.heads[i] = head{}
		} else {
			c.heads = nil
		}
	}
}

func (x *report) fellFrom(counters amounts) bool { return counters.over(x.amounts) != amounts{} }

// echoes reports whether the client has sent an id back.
func (p *passage) echoes() bool { return p.echoed != nil || p.before.echoedAtMs != 0 }

// resumes reports whether p is a start without an id, and nothing has counted since a tier stopped.
func (c *Chain) resumes(p *passage) bool {
	return p.transmission && p.echoed == nil && p.startsTier() && p.echoes() &&
		slices.ContainsFunc(p.before.heads, func(h head) bool { return h.stopped && h.totals == p.before.mark })
}

// idles reports whether p has no id and no bytes, in a run of Transmission that has reported none.
// It then repeats the run's other announces, though it may be a backup URL's first.
func (p *passage) idles() bool {
	h := p.before.head()
	return p.transmission && p.echoed == nil && p.echoes() && p.amounts == amounts{} && h.counters == amounts{} && h.totals == p.before.mark
}

// followsHead reports whether p is of a Transmission with one tier that has changed its URL.
func (c *Chain) followsHead(p *passage) bool {
	h, t := p.before.head(), p.echoed
	switch {
	case !p.transmission || c.branched || !p.echoes(), !h.stopped && p.fellFrom(h.counters):
		return false
	case c.unsure && h.stopped && !p.startsTier():
		return false // it may be the same end of a tier that began later
	case t == nil:
		// A URL that still has no id has not read the reply to its stopped, so the tier has kept its counters.
		ends := p.event == model.EventStopped || p.event == model.EventCompleted
		return p.url != h.url || ends && h.stopped && h.echoedAtMs == 0 && !p.fellFrom(h.counters)
	case t.AtMs >= h.atMs:
		return false
	case t.Stopped && h.stopped && (c.unsure || h.echoedAtMs == 0) && h.totals.over(totalsOf(t)) == h.counters.over(countersOf(t)):
		return false // the head may be a second tier's end of the same run
	case h.stopped && p.startsTier():
		return true
	case c.unsure && p.event == model.EventNone && p.nowMs-c.stoppedAtMs <= p.graceMs:
		return false // a second tier's announce may have crossed the first one's pause
	case c.unsure && p.complete && (p.event == model.EventStopped || p.event == model.EventCompleted || t.AtMs >= c.stoppedAtMs):
		return false // only a backup URL goes on without a stopped of its own
	}
	// Two URLs can have one hash. The id of a straggler has come back before, with the request after it,
	// but so has that of a retry of the head.
	return p.url != h.url || t.AtMs == h.echoedAtMs && (!h.started || p.event != model.EventNone) || slices.Contains(p.before.unechoed, t.AtMs)
}

// byHead returns the totals that the newest head gives p. Where p may be a straggler, the counter has to agree.
func (c *Chain) byHead(p *passage) amounts {
	h := p.before.head()
	totals := h.totalsAt(p.report)
	if p.url == h.url || p.repeated || p.event == model.EventNone {
		return totals.lower(p.before.mark.plus(p.found))
	}
	return totals
}

// isFresh reports whether p is no copy, or is one that would do no harm as a head.
func (c *Chain) isFresh(p *passage) bool {
	t, i := p.echoed, c.headOf(p.url)
	return !p.repeated || c.resumes(p) || p.idles() ||
		t != nil && (t.AtMs > p.before.echoedAtMs || slices.Contains(c.unechoed, t.AtMs) || i >= 0 && t.AtMs == c.heads[i].atMs)
}

// lostHead returns the head of p's URL, if p is of one of several tiers and has lost its id.
func (c *Chain) lostHead(p *passage) *head {
	if i := c.headOf(p.url); i >= 0 && p.transmission && c.branched && len(c.heads) > 1 && !p.startsTier() && p.echoed == nil && p.echoes() {
		return &c.heads[i]
	}
	return nil
}

// noteReply notes the id that p is answered with. line is the totals that its own line had reached.
func (c *Chain) noteReply(p *passage, id *model.TrackerID, line amounts) {
	next := head{totals: totalsOf(id), counters: countersOf(id), atMs: p.nowMs, url: p.url, started: p.startsTier(), stopped: id.Stopped}
	switch {
	case c.isFresh(p):
		c.noteIDs(p)
		c.advanceHead(next, p)
	case p.echoed != nil && c.branched:
		next.totals = line // the rest holds only if somebody reads this reply
		c.advanceHead(next, p)
	}
}

// advanceHead makes next the newest head, unless it is behind.
func (c *Chain) advanceHead(next head, p *passage) {
	i := slices.IndexFunc(c.heads, func(h head) bool { return h.url == next.url })
	if h := c.head(); !c.branched && (next.totals != c.mark || !h.stopped && p.fellFrom(h.counters)) ||
		i >= 0 && c.heads[i].totals.over(next.totals) != (amounts{}) {
		return
	}
	if p.echoed != nil {
		next.echoedAtMs = p.echoed.AtMs
	}
	if next.stopped && (p.echoed != nil && p.echoed.AtMs >= c.stoppedAtMs || c.followsHead(p)) {
		c.stoppedAtMs = next.atMs
	}
	others := slices.DeleteFunc(slices.Clone(c.heads), func(h head) bool { return h.url == next.url })
	c.heads = slices.Insert(others[:min(len(others), tiersMax-1)], 0, next)
}

// noteIDs notes that p has spent the id that it echoes, and that its reply has another.
func (c *Chain) noteIDs(p *passage) {
	ids := slices.DeleteFunc(slices.Clone(c.unechoed), func(atMs int64) bool { return p.echoed != nil && atMs == p.echoed.AtMs })
	ids = append(ids, p.nowMs)
	c.unechoed = ids[max(0, len(ids)-unechoedMax):]
}
