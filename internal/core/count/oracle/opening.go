package oracle

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const openingMs = 125_000

// opening returns how many of the first requests have come quickly, from one endpoint, without
// tracker ids, and in the order of a client that resets.
func (h *History) opening() int {
	first, last := &h.Requests[0], Request{Event: model.EventStopped}
	for i, q := range h.Requests {
		starts := q.Event == model.EventStarted && q.Uploaded == 0
		follows := q.Event != model.EventStarted && q.Uploaded >= last.Uploaded
		if last.Event == model.EventStopped {
			follows = starts
		}
		retried := i > 0 && q.Uploaded == last.Uploaded && (q.Event == model.EventStopped) == (last.Event == model.EventStopped)
		near := q.AtMs-first.AtMs <= openingMs && q.Endpoint == first.Endpoint
		apart := q.Echoes >= 0 || h.tiered() && q.URL != first.URL
		if !near || apart || !follows && !retried {
			return i
		}
		last = q
	}
	return len(h.Requests)
}

// keepsOpening is the axiom Opening: those requests were read in the order of their arrival, from one counter.
func (h *History) keepsOpening(w World, r Reading) bool {
	size := h.opening()
	if h.Real || r.Request >= size {
		return true
	}
	return !slices.ContainsFunc(w, func(p Reading) bool { return p.Request < size && (p.Request > r.Request || p.Tier != r.Tier) })
}
