package oracle

import (
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Request is an announce as the tracker has seen it.
type Request struct {
	AtMs              int64
	Event             model.Event
	Uploaded          int64
	URL, Endpoint, ID int // ID numbers its peer id
	// Echoes is the position of the request whose reply it echoes, or -1.
	Echoes int
	// Read says that its reply is known to have been read, by an echo or by a ticket.
	Read bool
	// OldPasskey says that it was refused for a passkey that had been replaced.
	OldPasskey bool
	// Left, unless it is zero, is what an unfinished download lacks. Uploaded then stands for the downloaded counter.
	Left int64
}

// History is one identity's requests, in order of arrival.
type History struct {
	Prefix   string // of the peer id
	Requests []Request
	// Real asks for more than the axioms: the habits of real clients that the counter does not rely on.
	Real bool
	// TakesTurns asks for all of the axiom Turns, which only the count of a partial seed relies on.
	TakesTurns bool
}

// Reading is the moment at which the client read the counter for a request.
type Reading struct {
	Request int // its position in the history
	Tier    int
	// Moved is all that the client had uploaded by then.
	Moved int64
}

// World is the readings in the order in which they happened.
type World []Reading

func (h *History) is(prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(h.Prefix, p) })
}

func (h *History) tiered() bool { return h.is("-TR") }

func (h *History) patienceMs() int64 {
	switch {
	case h.Real:
		return 120_000
	case h.is("-LT", "-qB", "-DE"):
		return 300_000
	}
	return 125_000
}

func (h *History) of(r Reading) *Request { return &h.Requests[r.Request] }

// zero is what the client had moved when the counter of a reading began.
func (h *History) zero(r Reading) int64 { return r.Moved - h.of(r).Uploaded }

func (h *History) stopped(r Reading) bool { return h.of(r).Event == model.EventStopped }

// echoed returns the position in w of the reading whose reply r echoes, or -1.
func (h *History) echoed(w World, r Reading) int {
	return slices.IndexFunc(w, func(t Reading) bool { return t.Request == h.of(r).Echoes })
}

// previous returns the last reading of w that is of r's tier.
func previous(w World, r Reading) (Reading, bool) {
	for _, p := range slices.Backward(w) {
		if p.Tier == r.Tier {
			return p, true
		}
	}
	return Reading{}, false
}

// Allows reports whether w has each request once, and breaks no axiom.
func (h *History) Allows(w World) bool {
	for i, r := range w {
		if slices.ContainsFunc(w[:i], func(p Reading) bool { return p.Request == r.Request }) || !h.allowsNext(w[:i], r) {
			return false
		}
	}
	return len(w) == len(h.Requests)
}

// allowsNext reports whether r can follow the readings of w.
func (h *History) allowsNext(w World, r Reading) bool {
	if !h.inTime(w, r.Request) || !h.keepsOpening(w, r) {
		return false
	}
	if !h.counters(w, r) || !h.sharing(w, r) || !h.resume(w, r) {
		return false
	}
	if h.tiered() && (!h.KeepsTiers(w, r) || !h.peerIDs(w, r) || !h.edits(w.with(r))) {
		return false
	}
	if h.tiered() && (!h.KeepsOrigins(w, r) || !h.keepsLeft(w, r)) {
		return false
	}
	if h.TakesTurns && !h.KeepsTurns(w, r) {
		return false
	}
	return !h.Real || h.habits(w, r)
}

// earliestMs is the axioms Echo and Patience: when a request can have been read at the earliest.
func (h *History) earliestMs(q *Request) (atMs int64) {
	if q.Echoes >= 0 {
		atMs = h.Requests[q.Echoes].AtMs
	}
	// A passkey is issued after the last reply under the one before.
	for i := 0; q.Echoes < 0 && !q.OldPasskey && i < len(h.Requests); i++ {
		if o := &h.Requests[i]; o.OldPasskey && o.Echoes >= 0 && o.AtMs < q.AtMs {
			atMs = max(atMs, h.Requests[o.Echoes].AtMs+1)
		}
	}
	if q.Read && h.is("A2-") && q.Echoes < 0 && slices.ContainsFunc(h.Requests, func(o Request) bool { return o.Echoes >= 0 && o.AtMs < q.AtMs }) {
		return q.AtMs // it gives up a request before it sends the next
	}
	if q.Read {
		atMs = max(atMs, q.AtMs-h.patienceMs())
	}
	return atMs
}

// inTime reports whether a request can be read after all of w, and yet before it arrives.
func (h *History) inTime(w World, request int) bool {
	q := &h.Requests[request]
	if q.Echoes >= 0 && h.echoed(w, Reading{Request: request}) < 0 {
		return false
	}
	return !slices.ContainsFunc(w, func(p Reading) bool {
		givenUp := h.is("A2-") && h.of(p).Read && h.of(p).URL == q.URL // before aria2 sent q
		return p.Request > request && (givenUp || h.earliestMs(h.of(p)) > q.AtMs) || h.replaced(q, h.of(p))
	})
}

// replaced reports whether the tracker id of q had been replaced by the one that later has. An id never returns.
func (h *History) replaced(q, later *Request) bool {
	if q.Echoes < 0 || later.Echoes < 0 {
		return false
	}
	between := &h.Requests[later.Echoes]
	return between.Echoes == q.Echoes && between.URL == q.URL && later.URL == q.URL
}

// counters: the total never falls, and a counter is what has moved since some earlier moment.
func (h *History) counters(w World, r Reading) bool {
	if len(w) > 0 && r.Moved < w[len(w)-1].Moved {
		return false
	}
	p, found := previous(w, r)
	return h.zero(r) >= 0 && (!found || h.zero(r) == h.zero(p) || h.zero(r) >= p.Moved)
}

// sharing: only Transmission has several counters, and each of its URLs and ids stays in one tier.
// If all of its URLs have one name, a tier that sends tracker ids is told from another by its started,
// or by any event once an id has come back.
func (h *History) sharing(w World, r Reading) bool {
	if !h.tiered() {
		return r.Tier == 0
	}
	q := h.of(r)
	if t := h.echoed(w, r); t >= 0 && w[t].Tier != r.Tier {
		return false
	}
	named := slices.ContainsFunc(h.Requests, func(o Request) bool { return o.URL != q.URL })
	// Until an id has come back, a client that goes on without one is taken to have one tier for each name, if it has started once.
	first := slices.IndexFunc(h.Requests, func(o Request) bool { return o.Event != model.EventStarted || o.Echoes >= 0 })
	deaf := first < 0 || h.Requests[first].Echoes < 0 && (first < 2 || !h.Real)
	if named || deaf {
		return !slices.ContainsFunc(w, func(p Reading) bool { return h.of(p).URL == q.URL && p.Tier != r.Tier })
	}
	heard := slices.ContainsFunc(w, func(p Reading) bool { return p.Tier == r.Tier && p.Request < r.Request })
	echoed := slices.ContainsFunc(h.Requests[:r.Request], func(o Request) bool { return o.Echoes >= 0 })
	return heard || r.Request == 0 || q.Event == model.EventStarted || echoed && q.Event != model.EventNone
}

// resume: a client resets between a stopped and any other event. An unmeasured one does so always or never.
// Transmission does so when it reads the reply, and sends only a stopped or a completed before that.
func (h *History) resume(w World, r Reading) bool {
	q, all := h.of(r), w.with(r)
	if h.tiered() {
		return !slices.ContainsFunc(w, func(p Reading) bool {
			answered := q.Echoes == p.Request && (q.Event != model.EventStopped || q.Uploaded != h.of(p).Uploaded)
			goesOn := q.Event != model.EventStopped && q.Event != model.EventCompleted
			ended := p.Tier == r.Tier && h.stopped(p) && !h.of(p).OldPasskey
			return ended && (answered || goesOn) && h.zero(r) < p.Moved
		})
	}
	if !h.is("-LT", "-qB", "-DE", "-lt", "A2-") && h.zero(r) == h.zero(all[0]) && !h.showsAPause() {
		return true
	}
	if p, found := previous(w, r); found && h.is("-LT", "-qB", "-DE", "-lt") && h.stopped(p) && r.Moved != p.Moved && h.zero(r) < p.Moved {
		return false // nothing moves in a pause
	}
	// aria2 drops its tracker id only at a pause.
	if h.is("A2-") && q.Echoes < 0 && slices.ContainsFunc(w, func(p Reading) bool { return h.of(p).Echoes >= 0 && h.zero(r) < p.Moved }) {
		return false
	}
	if t := h.echoed(w, r); h.is("A2-") && t >= 0 && slices.ContainsFunc(w[t+1:], func(p Reading) bool { return h.of(p).Echoes < 0 }) {
		return false
	}
	for i := 1; i < len(all); i++ {
		if h.stopped(all[i-1]) && !h.stopped(all[i]) && h.zero(all[i]) < all[i-1].Moved {
			return false
		}
		if slices.ContainsFunc(all[:i], func(p Reading) bool { return h.zero(all[i]) < p.Moved && h.endTwoRuns(p.Request, all[i].Request) }) {
			return false
		}
	}
	return true
}

// showsAPause reports whether a started from zero has followed a stopped with bytes, and was read after the first request had arrived.
func (h *History) showsAPause() bool {
	ended := slices.IndexFunc(h.Requests, func(q Request) bool { return q.Event == model.EventStopped && q.Uploaded > 0 })
	return ended >= 0 && slices.ContainsFunc(h.Requests[ended:], func(q Request) bool {
		return q.Event == model.EventStarted && q.Uploaded == 0 && q.Read && q.AtMs-h.patienceMs() > h.Requests[0].AtMs
	})
}

// endTwoRuns is the axiom Stop: a client that has started again waits for no further stopped of the run before, with other counters.
func (h *History) endTwoRuns(i, j int) bool {
	i, j = min(i, j), max(i, j)
	first, second := &h.Requests[i], &h.Requests[j]
	if first.Event != model.EventStopped || second.Event != model.EventStopped {
		return false
	}
	if first.URL != second.URL || first.Uploaded == second.Uploaded {
		return false
	}
	between := h.Requests[i+1 : j]
	begins := func(o Request) bool { return o.Uploaded == 0 && first.Uploaded > 0 }
	goesOn := func(o Request) bool {
		return begins(o) || o.Event != model.EventStopped && (o.Uploaded > first.Uploaded || h.earliestMs(&o) > first.AtMs)
	}
	after := h.earliestMs(second) > first.AtMs
	fromThere := func(o Request) bool {
		there := after || first.Endpoint == second.Endpoint || o.Endpoint == second.Endpoint
		return goesOn(o) && o.URL == first.URL && there
	}
	return (second.Read || after) && slices.ContainsFunc(between, fromThere)
}

// KeepsTiers is the axiom Tiers: a request without an event follows the answer to a started or stopped of its tier, which follows the last pause.
func (h *History) KeepsTiers(w World, r Reading) bool {
	if h.of(r).Event != model.EventNone {
		return true
	}
	answered := -1
	for i, p := range w {
		if p.Tier == r.Tier && p.Request < r.Request && (h.stopped(p) || h.of(p).Event == model.EventStarted) {
			answered = i
		}
	}
	// All that arrived before that answer was read by then.
	if answered < 0 || slices.Contains(h.unread(w)[:w[answered].Request], true) {
		return false
	}
	for _, s := range w[answered+1:] {
		t := h.echoed(w, s)
		if t <= answered {
			continue
		}
		paused := h.stopped(s) && !h.stopped(w[t]) && h.of(w[t]).Event != model.EventCompleted
		resumed := h.of(s).Event == model.EventStarted && h.stopped(w[t]) && h.of(w[answered]).AtMs < h.of(w[t]).AtMs-h.patienceMs()
		if paused || resumed && h.Real {
			return false
		}
	}
	// Every tier that runs has been answered under a peer id under which another has started.
	opened := slices.ContainsFunc(h.Requests, func(o Request) bool { return o.ID == h.of(r).ID && o.Event == model.EventStarted })
	return !opened || h.of(w[answered]).ID == h.of(r).ID
}

// peerIDs: Transmission's peer id never returns, and a started has no bytes from before its id.
// Version 3 draws one for each run.
func (h *History) peerIDs(w World, r Reading) bool {
	q := h.of(r)
	for _, p := range w {
		o := h.of(p)
		returned := o.ID == q.ID && h.of(w[len(w)-1]).ID != q.ID
		early := o.ID != q.ID && h.restarts(w, r) && h.zero(r) < p.Moved
		sameRun := h.is("-TR3") && o.ID == q.ID && p.Tier == r.Tier && o.Event == model.EventNone && o.Read
		if returned || early || sameRun && h.zero(r) != h.zero(p) {
			return false
		}
	}
	return true
}

// restarts reports whether r's tier has been reset or added under r's peer id.
func (h *History) restarts(w World, r Reading) bool {
	q := h.of(r)
	if t := h.echoed(w, r); t >= 0 && h.stopped(w[t]) && h.of(w[t]).ID == q.ID && h.zero(r) != h.zero(w[t]) {
		return true
	}
	return q.Event == model.EventStarted
}

// edits: a change of URLs clears every tracker id, so none is echoed across it. One has happened before a request
// that has lost its id, and where a tier's counter began if its started has no id, unless that was at a pause.
func (h *History) edits(w World) bool {
	for j, later := range w {
		t := h.echoed(w, later)
		if t < 0 {
			continue
		}
		for k, r := range w {
			q := h.of(r)
			lost := t < k && k < j && q.URL == h.of(later).URL && r.Tier == later.Tier
			between := w[t].Moved < h.zero(r) || w[t].Moved == h.zero(r) && h.of(w[t]).Echoes >= 0 && h.zero(r) > h.zero(later)
			added := q.Event == model.EventStarted && between && h.zero(r) < later.Moved && h.zero(r) != h.zero(later)
			if q.Echoes < 0 && (lost || added) {
				return false
			}
		}
	}
	return true
}

// habits are what real clients do besides. Each has one request under way for each URL and address, so one that is
// overtaken there has been given up. Transmission resets a counter only after a stopped or for a new tier.
func (h *History) habits(w World, r Reading) bool {
	q := h.of(r)
	for _, p := range w {
		if o := h.of(p); o.Read && o.URL == q.URL && o.Endpoint == q.Endpoint && p.Tier == r.Tier && o.AtMs > q.AtMs {
			return false
		}
	}
	p, found := previous(w, r)
	return !h.tiered() || !found || h.zero(r) == h.zero(p) || h.stopped(p) || q.Echoes < 0
}
