package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// This file is about a Transmission whose URLs are added, edited or removed. That loses all of its tracker ids,
// which puts its announces in order: one that has none because of it was sent after those of the lines before.

// noteChange takes the first announce that shows a change. Those that soon follow it may show the same one.
func (c *Chain) noteChange(nowMs int64) {
	if nowMs-c.changed.atMs > replyWaitMs {
		c.changed = moment{c.mark, nowMs}
	}
}

// noteBareStop looks for a stopped without an id. The first is no copy of one that had an id, nor its retry if a start has echoed the reply.
func (c *Chain) noteBareStop(p *passage) {
	if p.event != model.EventStopped || p.echoed != nil {
		return
	}
	if own := c.headOfURL(p.url); !c.bareStop && own >= 0 && len(c.heads) == 1 && c.heads[own].started && c.heads[own].echoedAtMs >= max(1, c.paused.atMs) {
		p.repeated, p.found = false, p.found.higher(p.over(c.heads[own].counters))
	}
	c.bareStop = true
}

// placeAfterChange lifts p, which has no id and follows own, to the mark if its URL has had an id since the last change.
func (c *Chain) placeAfterChange(p *passage, own *head, at *placement) {
	hadID := own.echoedAtMs >= max(1, c.changed.atMs) || own.started && own.atMs >= c.changed.atMs
	if c.noteChange(p.nowMs); hadID && at.known && !at.doubtful && !own.superseded {
		c.changed, at.totals = moment{c.mark, p.nowMs}, at.totals.higher(c.mark)
	}
}

// placeStart places a start that has no id. It is a retry, a resume or the first announce of an added tier.
func (c *Chain) placeStart(p *passage, at *placement) {
	c.noteTiers(p, -1)
	own, i := new(head), c.headOfURL(p.url)
	at.known, at.doubtful = true, c.hasOneName(p)
	if i >= 0 {
		own = &c.heads[i]
		retry := !p.repeated && own.echoedAtMs == 0 && p.nowMs-own.atMs <= retryMaxMs
		c.crowded = c.crowded || c.hasOneName(p) && !own.stopped && !p.elsewhere && !retry
	}
	if own.started && own.echoedAtMs == 0 && own.pauses == 0 && !p.fellFrom(own.counters) && (p.nowMs-own.atMs <= 3*retryMaxMs || !p.isPrompt()) {
		at.totals, _ = own.totalsAt(p.report)
		at.replaces, at.lagging, at.withheld = i, own.lagging, own.withheld
		return
	}
	if c.placeEndedStart(p, i, at) {
		return
	}
	// A tier sends a start only once its stopped has been acknowledged.
	at.totals, at.fresh = c.paused.mark.plus(p.amounts), at.fresh || i < 0 || own.stopped
	if c.startedAtMs < c.paused.atMs && c.mark == c.paused.mark {
		sole, _, fitting := c.lowest(p, func(*head) bool { return true })
		if fitting == 1 && c.heads[sole].stopped && !c.branched && !c.unsure && !c.crowded {
			at.supersedes = sole
		}
		at.fresh, c.startedAtMs = true, p.nowMs
		return
	}
	if own.stopped {
		at.totals = at.totals.higher(own.totals.plus(p.amounts))
	}
	if !own.stopped || own.superseded || own.pauses > 0 || p.isPrompt() {
		c.placeAdded(p, i < 0, at)
	}
}

// isPrompt reports whether x, a start, has too few bytes to be a retry with those of earlier announces.
func (x *report) isPrompt() bool { return x.volume() <= promptBytesMax }

// placeAdded places a start in mid-run.
func (c *Chain) placeAdded(p *passage, newURL bool, at *placement) {
	newest, sinceMs := c.head(), p.nowMs-c.startedAtMs
	at.lagging = p.amounts != amounts{} || sinceMs > promptMs
	c.branched = c.branched || newURL && len(c.heads) > 0 && (sinceMs > retryMaxMs || p.fellFrom(newest.counters) && !newest.stopped)
	if c.mark != (amounts{}) {
		c.noteChange(p.nowMs)
	}
	added := c.changed.mark
	if totals, follows := newest.totalsAt(p.report); p.isPrompt() && follows {
		at.totals = at.totals.higher(totals)
	} else if p.isPrompt() {
		added = added.plus(p.amounts)
	}
	if sinceMs > replyWaitMs {
		at.totals = at.totals.higher(added)
	} else {
		at.withheld = added.over(at.totals) // it may be slow, and have been sent with the start of another tier
	}
}
