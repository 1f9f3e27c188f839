package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// aria2 has one request under way at a time, and one tracker id for all URLs, which it drops only with its
// counters. So a started without an id begins a run or is that run's retry. Its chain has one head.

// startsLate returns the totals of p if it is such a started, and already has bytes.
func (c *Chain) startsLate(p *passage) (totals amounts, late bool) {
	if !p.serial || p.echoed != nil || p.event != model.EventStarted || p.amounts == (amounts{}) || len(p.before.heads) == 0 {
		return totals, false
	}
	h := p.before.head()
	if totals, retry := h.totalsAt(p.report); retry && h.started {
		return totals, true
	}
	return h.totals.plus(p.amounts), true
}

// countSerial counts such a started, unless it may be an overtaken try of the last one. line is the totals of any other announce.
func (c *Chain) countSerial(p *passage, line amounts) (rise amounts) {
	if p.echoed != nil {
		if !p.repeated || line.covers(c.head().totals) { // or it is a replay, and the tries of a start may go on
			c.heads = []head{{totals: line.higher(c.head().totals)}}
		}
		return rise
	}
	if p.event == model.EventStopped && p.followed && !p.repeated {
		c.heads = []head{{totals: c.mark}} // no start of its run has been answered
	}
	totals, late := c.startsLate(p)
	if !late || p.repeated {
		return rise
	}
	if p.nowMs-p.before.startedAtMs > p.graceMs {
		rise = c.reach(totals, p.nowMs)
	}
	if c.mark == totals {
		c.heads = []head{{totals: totals, counters: p.amounts, started: true}}
	}
	return rise
}
