package oracle

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// orderly returns how many of the first requests have come from one endpoint, without a chain of
// tracker ids, and in the order of a client that resets.
func (h *History) orderly() int {
	first, last := &h.Requests[0], Request{Event: model.EventStopped}
	for i, q := range h.Requests {
		starts := q.Event == model.EventStarted && q.Uploaded == 0
		follows := q.Event != model.EventStarted && q.Uploaded >= last.Uploaded
		if last.Event == model.EventStopped {
			follows = starts
		}
		retried := i > 0 && q.Uploaded == last.Uploaded && (q.Event == model.EventStopped) == (last.Event == model.EventStopped)
		near := q.Endpoint == first.Endpoint && q.URL == first.URL
		chained := q.Echoes >= 0 && (h.measured() || h.Requests[q.Echoes].Echoes >= 0)
		if !near || chained || !follows && !retried {
			return i
		}
		last = q
	}
	return len(h.Requests)
}

// keepsPauses is the first sentence of the axiom Resume: those requests were read in the order of their arrival.
func (h *History) keepsPauses(w World, r Reading) bool {
	size := h.orderly()
	if h.Real || h.tiered() || r.Request >= size {
		return true
	}
	return !slices.ContainsFunc(w, func(p Reading) bool { return p.Request < size && (p.Request > r.Request || p.Tier != r.Tier) })
}
