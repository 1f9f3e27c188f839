package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// head is the newest announce of a Transmission with one tier. The counters belong to the tier and the
// tracker ids to its URLs, so after a failure it goes on with an old id or none.
// Those announces follow the head, as others follow the id that they echo.
//
// A tier resets its counters only once its stopped is acknowledged, and then sends a start.
type head struct {
	totals, counters amounts
	stopped          bool
	url              uint32
}

func (h *head) resumes(x *report) bool {
	return h.stopped && (x.event == model.EventStarted || x.event == model.EventPaused && x.amounts == amounts{})
}

// totalsAt returns what the client has reached at least with x.
func (h *head) totalsAt(x *report) amounts {
	if h.resumes(x) {
		return h.totals.plus(x.amounts)
	}
	return h.totals.plus(x.over(h.counters))
}

// showsAnotherTier reports whether x may be of a second tier. known says that it echoes an id of the chain.
func (h *head) showsAnotherTier(x *report, known, repeated bool) bool {
	if x.event == model.EventStarted || x.event == model.EventPaused && x.amounts == (amounts{}) {
		return !known && !h.stopped
	}
	return !repeated && !h.stopped && x.below(h.counters)
}

// followsHead reports whether p is of a Transmission that echoes, has one tier, and has changed its URL.
func (c *Chain) followsHead(p *passage) bool {
	return p.transmission && !c.branched && p.url != p.before.head().url && p.before.echoedAtMs != 0 &&
		(p.echoed == nil || p.echoed.AtMs < p.before.echoedAtMs && !p.complete)
}

// byHead returns the totals that count for p at once. It may be a straggler, so the counter has to agree.
func (c *Chain) byHead(p *passage) amounts {
	return c.head().totalsAt(p.report).lower(c.mark.plus(p.found))
}

// head returns the head of a chain with one tier.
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

// noteTier looks for a further tier in p. known says that it echoes an id, and first that it begins the chain.
func (c *Chain) noteTier(p *passage, known, first bool) {
	i := c.headOf(p.url)
	c.branched = c.branched || !known && i > 0 || !first && c.head().showsAnotherTier(p.report, known, p.repeated)
	if !known && i >= 0 && p.event == model.EventStarted && !c.heads[i].stopped && p.below(c.heads[i].counters) && !p.repeated {
		c.heads = nil // a proxy may give two tiers one name
	}
}

// lostHead returns the head of p's URL, if p has lost its id, as all do when the URLs are edited.
func (c *Chain) lostHead(p *passage) *head {
	if i := c.headOf(p.url); i >= 0 && c.branched && len(c.heads) > 1 && p.echoed == nil && c.echoedAtMs != 0 {
		return &c.heads[i]
	}
	return nil
}

// advanceHead notes the reply to p.
func (c *Chain) advanceHead(next head, p *passage) {
	i := slices.IndexFunc(c.heads, func(h head) bool { return h.url == next.url })
	if !c.branched && next.totals != c.mark || i >= 0 && (c.heads[i].totals.over(next.totals) != amounts{} || p.repeated && p.echoed == nil) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(c.heads), func(h head) bool { return h.url == next.url })
	c.heads = slices.Insert(others[:min(len(others), tiersMax-1)], 0, next)
}
