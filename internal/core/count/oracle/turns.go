package oracle

import "slices"

// KeepsTurns is the axiom Turns: a tier sends nothing while it waits for a reply. So a request whose reply is read
// arrives before the tier's next, unless it is a second copy, its passkey is edited, or the torrent is removed.
func (h *History) KeepsTurns(w World, r Reading) bool {
	tier := slices.DeleteFunc(w.with(r), func(p Reading) bool { return p.Tier != r.Tier })
	for i, p := range tier {
		q, later := h.of(p), tier[i+1:]
		overtakes := func(s Reading) bool { return s.Request < p.Request && !h.isSecondCopy(q, s.Request+1) }
		if !q.Read || !slices.ContainsFunc(later, overtakes) {
			continue
		}
		edited := q.OldPasskey && h.zero(later[0]) >= p.Moved
		if !edited && !h.removedAfter(p, later) {
			return false
		}
	}
	return true
}

// isSecondCopy reports whether q may be the slower of the two that version 4 sends, one for each address family.
// The tier goes on at the first reply, and the other still follows redirects. The faster is among the first count requests.
func (h *History) isSecondCopy(q *Request, count int) bool {
	for i := 0; !h.is("-TR3") && i < count; i++ {
		o := &h.Requests[i]
		faster := o.AtMs < q.AtMs && o.pairsWith(*q, h.patienceMs())
		// Two that come at once are taken for one request's.
		paired := slices.ContainsFunc(h.Requests[max(0, i-1):min(i+2, len(h.Requests))], func(p Request) bool { return p.AtMs < q.AtMs && o.pairsWith(p, 2000) })
		if faster && !paired {
			return true
		}
	}
	return false
}

func (q *Request) pairsWith(o Request, withinMs int64) bool {
	near := o.Endpoint != q.Endpoint && max(o.AtMs-q.AtMs, q.AtMs-o.AtMs) <= withinMs
	o.AtMs, o.Endpoint, o.Read = q.AtMs, q.Endpoint, q.Read
	return near && o == *q
}

// removedAfter reports whether all that follows p is the stopped of a removal, which does not wait, and a torrent that is added again.
func (h *History) removedAfter(p Reading, later World) bool {
	if h.stopped(later[0]) && h.zero(later[0]) == h.zero(p) {
		p, later = later[0], later[1:]
	}
	return len(later) == 0 || h.of(later[0]).ID != h.of(p).ID && h.zero(later[0]) >= p.Moved
}
