package oracle

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// KeepsOrigins reports whether the axiom Origins lets r follow the readings of w.
func (h *History) KeepsOrigins(w World, r Reading) bool {
	pauses := h.stopsFirst(w, r) && h.pausesAll(w.with(r))
	return pauses && h.origins(w.with(r)) && h.parts(w, r)
}

// origins: a counter of Transmission's begins when the reply to its stopped is read, or else at a change of URLs.
// A history that does not begin with a started, or has no stopped at all, may have had stoppeds answered elsewhere.
func (h *History) origins(w World) bool {
	for k, r := range w {
		p, found := previous(w[:k], r)
		fell := h.of(r).Echoes >= 0 && h.of(r).Uploaded < h.of(p).Uploaded
		switch {
		case found && h.zero(p) == h.zero(r), !found && h.Requests[0].Event != model.EventStarted && h.beganBy(w, r, 0):
		case found && h.stopped(p) && h.beganAtReply(w, r, p.Request):
		case fell && r.Tier == 0 && !slices.ContainsFunc(w, h.stopped):
		case h.of(r).Echoes >= 0 || h.of(r).Event == model.EventNone || h.isSpanned(w, h.zero(r)), h.outlivesTier(w, k):
			return false
		}
	}
	return true
}

// beganAtReply reports whether r's counter can have begun when the reply to a request was read. All that arrived before was read by then.
func (h *History) beganAtReply(w World, r Reading, request int) bool {
	early := slices.ContainsFunc(w, func(p Reading) bool { return p.Request < request && p.Moved > h.zero(r) })
	stopped := &h.Requests[request]
	// That reply would have replaced the tracker id of its URL.
	kept := slices.ContainsFunc(w[slices.Index(w, r):], func(p Reading) bool { return stopped.Echoes >= 0 && h.of(p).Echoes == stopped.Echoes })
	read := request < r.Request && !kept
	return read && !early && h.beganBy(w, r, request)
}

// outlivesTier reports whether the tier that a change of URLs has made at w[k] echoes an id of the one that it replaced.
func (h *History) outlivesTier(w World, k int) bool {
	return slices.ContainsFunc(w[k:], func(later Reading) bool {
		t := h.echoed(w, later)
		return later.Tier == w[k].Tier && t >= 0 && t < k
	})
}

// beganBy reports whether r's counter can have begun within a patience of a request's arrival.
func (h *History) beganBy(w World, r Reading, request int) bool {
	return !slices.ContainsFunc(w, func(p Reading) bool {
		return h.earliestMs(h.of(p)) > h.Requests[request].AtMs+h.patienceMs() && p.Moved < h.zero(r)
	})
}

// isSpanned reports whether one chain of tracker ids has a reading below a total, and another above it.
func (h *History) isSpanned(w World, total int64) bool {
	for _, later := range w {
		for t := h.echoed(w, later); t >= 0 && later.Moved > total; t = h.echoed(w, w[t]) {
			if w[t].Moved < total {
				return true
			}
		}
	}
	return false
}

func (h *History) running(r Reading) bool {
	return !h.stopped(r) && h.of(r).Event != model.EventCompleted
}

// stopsFirst: after a pause, a tier that was there starts or runs only once its own stopped has been answered.
func (h *History) stopsFirst(w World, r Reading) bool {
	if event := h.of(r).Event; event != model.EventNone && event != model.EventStarted {
		return true
	}
	for k, s := range w {
		t := h.echoed(w, s)
		if t < 0 || !h.stopped(s) || !h.running(w[t]) {
			continue
		}
		answered := slices.ContainsFunc(w[t:], func(p Reading) bool { return p.Tier == r.Tier && h.stopped(p) && p.Request < r.Request })
		since := w.with(r)[k:]
		first := since[slices.IndexFunc(since, func(p Reading) bool { return p.Tier == r.Tier })]
		if added := h.of(first).Echoes < 0 && h.zero(r) >= s.Moved; !answered && !added {
			return false
		}
	}
	return true
}

// pausesAll: a pause that one tier shows is every tier's, so whatever starts or runs after it has no bytes from before it.
func (h *History) pausesAll(w World) bool {
	for k := range w {
		least, most, paused := h.pauseBefore(w, k)
		for i := 0; paused && i < len(w); i++ {
			event := h.of(w[i]).Event
			goesOn, after := event == model.EventNone || event == model.EventStarted, i > k || w[i].Moved > most
			if goesOn && after && h.zero(w[i]) < least {
				return false
			}
		}
	}
	return true
}

// pauseBefore returns the totals between which w[k] shows a pause: its tier has stopped or been reset since it ran or was added.
func (h *History) pauseBefore(w World, k int) (least, most int64, paused bool) {
	s := w[k]
	p, found := previous(w[:k], s)
	switch {
	case !found:
		return h.zero(s), s.Moved, h.stopped(s) && h.Requests[0].Event == model.EventStarted
	case !h.running(p):
		return 0, 0, false
	case h.zero(s) != h.zero(p) && h.of(s).Echoes >= 0:
		return p.Moved, h.zero(s), true
	}
	return p.Moved, s.Moved, h.stopped(s)
}

// parts: two stoppeds of a tier are of different runs, if a started has followed its redirect between them.
// It has the second one's peer id, unless the torrent has started under that too. An echo of a running announce between them does as well.
func (h *History) parts(w World, r Reading) bool {
	started := func(from, to int, fits func(*Request) bool) bool {
		return slices.ContainsFunc(h.Requests[from:to], func(o Request) bool { return o.Event == model.EventStarted && o.Read && fits(&o) })
	}
	return !h.stopped(r) || !slices.ContainsFunc(w, func(p Reading) bool {
		first, second := min(p.Request, r.Request), max(p.Request, r.Request)
		q := &h.Requests[second]
		atURL := func(o *Request) bool { return o.URL == q.URL && o.Echoes < 0 && !h.isSecondCopy(o, len(h.Requests)) }
		sameRun := h.stopped(p) && p.Tier == r.Tier && h.zero(r) < p.Moved
		underID := started(first, len(h.Requests), func(o *Request) bool { return atURL(o) && o.ID == q.ID })
		t := h.echoed(w, r)
		ranSince := t >= 0 && w[t].Request > p.Request && h.running(w[t])
		awaited := q.Read || h.earliestMs(q) > h.Requests[first].AtMs
		parted := ranSince || awaited && underID && started(first, second, atURL)
		return sameRun && h.of(p).Uploaded != h.of(r).Uploaded && parted
	})
}

// keepsLeft: nothing is downloaded between two requests under one peer id that lack the same bytes. No history here reports corrupt.
func (h *History) keepsLeft(w World, r Reading) bool {
	q := h.of(r)
	return q.Left == 0 || !slices.ContainsFunc(w, func(p Reading) bool {
		return h.of(p).Left == q.Left && h.of(p).ID == q.ID && p.Moved != r.Moved
	})
}
