package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// rTorrent sends its started without waiting for the reply to its stopped, so both echo one id and either may arrive first.
// A client that has heard the reply to that start never echoes the older id again. So the stopped was sent before
// whatever echoes that reply, which is of a later run. Nobody hears the reply to a copy, so its head is never followed.

// noteOvertaking keeps a head for each start of rTorrent that no stopped has preceded in its line, and
// gives it the totals of a stopped that echoes the same id. totals are p's.
func (c *Chain) noteOvertaking(p *passage, totals amounts) {
	t := p.echoed
	if !p.addsUp || t == nil {
		return
	}
	c.heads = slices.DeleteFunc(slices.Clone(c.heads), func(h head) bool { return h.atMs < t.AtMs })
	switch {
	case t.Stopped || t.AtMs < c.echoedAtMs:
	case p.event == model.EventStarted && !c.stopped && len(c.heads) < headsMax:
		c.heads = append(c.heads, head{url: p.url, atMs: p.nowMs, echoedAtMs: t.AtMs})
	case p.event == model.EventStopped:
		for i := range c.heads {
			if h := &c.heads[i]; h.url == p.url && h.echoedAtMs == t.AtMs && totals.covers(h.totals) {
				h.stopped, h.totals, h.counters = true, totals, p.amounts
			}
		}
	}
}

// afterOvertaken returns p's totals if it echoes the reply to a start that has overtaken a stopped, and is not that stopped again.
func (c *Chain) afterOvertaken(p *passage) amounts {
	for _, h := range c.heads {
		if p.addsUp && h.stopped && h.url == p.url && h.atMs == p.echoed.AtMs && (p.event != model.EventStopped || p.amounts != h.counters) {
			return h.totals.plus(p.amounts)
		}
	}
	return amounts{}
}
