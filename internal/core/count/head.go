package count

import "github.com/lanternhold/lanternhold/internal/core/model"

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
	return p.transmission && !c.branched && p.url != p.before.head.url && p.before.echoedAtMs != 0 &&
		(p.echoed == nil || p.echoed.AtMs < p.before.echoedAtMs)
}

// byHead returns the totals that count for p at once. It may be a straggler, so the counter has to agree.
func (c *Chain) byHead(p *passage) amounts {
	return c.head.totalsAt(p.report).lower(c.mark.plus(p.found))
}
