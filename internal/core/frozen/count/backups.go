package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// libtorrent goes back to its first URL as soon as that answers, with the id that it had there. If only a backup URL has
// heard it resume, it says started again, as it does in mid-run when its interface returns. Its chain has a head for each backup.

// isNewAtBackup notes p, and reports whether it is at a further URL and is no copy: it is the first there, or has a newer id.
func (c *Chain) isNewAtBackup(p *passage) bool {
	if c.firstURL == 0 {
		c.firstURL = p.url
	}
	next, i := head{url: p.url}, c.headOfURL(p.url)
	if p.echoed != nil {
		next.echoedAtMs = p.echoed.AtMs
	}
	switch {
	case p.url == c.firstURL, i < 0 && len(c.heads) == headsMax, i >= 0 && next.echoedAtMs <= c.heads[i].echoedAtMs:
		return false
	case i < 0:
		c.heads = append(slices.Clone(c.heads), next)
	default:
		c.heads = slices.Clone(c.heads)
		c.heads[i] = next
	}
	return true
}

// noteResume takes an announce whose reply has those totals. The pause before a start at a backup URL may be unheard.
func (c *Chain) noteResume(p *passage, totals amounts) {
	if !p.isLibtorrent() || c.branched || !c.isNewAtBackup(p) {
		return
	}
	if base := totals.over(p.amounts); p.event == model.EventStarted && !p.before.stopped && base != (amounts{}) && base.covers(p.before.mark) &&
		p.nowMs-p.before.startedAtMs > p.longestWayMs() {
		c.paused = moment{base, p.nowMs}
	}
}

// afterResume returns p's totals if it is the start that follows such a pause at another URL.
func (c *Chain) afterResume(p *passage) (totals amounts) {
	if c.paused.atMs == 0 || p.repeated || p.nowMs-c.paused.atMs <= p.graceMs {
		return totals
	}
	if p.event == model.EventStarted && !c.branched {
		totals = c.paused.mark.plus(p.amounts)
	}
	c.paused = moment{}
	return totals
}

// noteStop keeps the mark at a stopped that has reached it, in c as it is or as p found it. A URL that misses the
// stopped, or the next start, has an id from before.
func (c *Chain) noteStop(p *passage) {
	for _, at := range [...]*Chain{&p.before, c} {
		if p.isLibtorrent() && len(c.heads) > 0 && at.stopped && at.mark.covers(at.final) {
			c.changed = moment{at.mark, at.roseAtMs}
		}
	}
}

// afterStop returns p's totals if it is such a URL's start in a later run. It may be a straggler only if those add nothing.
func (c *Chain) afterStop(p *passage) amounts {
	last := &c.changed
	totals := last.mark.plus(p.amounts)
	later := p.nowMs-last.atMs > p.longestWayMs() || p.up > last.mark.up || c.mark.covers(totals)
	if last.atMs == 0 || p.event != model.EventStarted || p.volume() == 0 || p.repeated || c.branched || !later {
		return amounts{}
	}
	return totals
}
