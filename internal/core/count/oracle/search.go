package oracle

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	tiersMax = 4
	// effortMax bounds the worlds that a search for a twin looks at.
	effortMax = 12_000
)

// Find returns a world that h allows, in which the client has uploaded at most so much.
// It tries every world, and so is for a few requests and bytes.
func (h *History) Find(most int64) (World, bool) { return h.extend(nil, most) }

func (h *History) extend(w World, most int64) (World, bool) {
	if len(w) == len(h.Requests) {
		return w, true
	}
	for _, r := range h.candidates(w, math.MaxInt64) {
		for r.Moved = 0; r.Moved <= most; r.Moved++ {
			if !h.allowsNext(w, r) {
				continue
			}
			if whole, found := h.extend(w.with(r), most); found {
				return whole, true
			}
		}
	}
	return nil, false
}

func (w World) with(r Reading) World { return append(w[:len(w):len(w)], r) }

// Moved returns all that the client has uploaded in w.
func (w World) Moved() int64 { return w[len(w)-1].Moved }

func (h *History) unread(w World) []bool {
	left := slices.Repeat([]bool{true}, len(h.Requests))
	for _, p := range w {
		left[p.Request] = false
	}
	return left
}

// candidates returns each request that may be read next, in each tier, if no other is then over lateMs late.
func (h *History) candidates(w World, lateMs int64) (all []Reading) {
	tiers, left := 1, h.unread(w)
	for i := 0; h.tiered() && i < len(w); i++ {
		tiers = min(tiersMax, max(tiers, w[i].Tier+2))
	}
	dueMs := h.Requests[slices.Index(left, true)].AtMs
	for i := range h.Requests {
		if q := &h.Requests[i]; !left[i] || q.AtMs-dueMs > lateMs || h.earliestMs(q) > dueMs {
			continue
		}
		for tier := range tiers {
			all = append(all, Reading{Request: i, Tier: tier})
		}
	}
	return all
}

// Twin looks for a world in which the client has uploaded at most so much, and no request is over lateMs late.
// It takes histories of any size, and may miss a world. Check what it returns with Allows.
func (h *History) Twin(most, lateMs int64) (World, bool) {
	for worldsMax := 4; worldsMax*len(h.Requests) <= effortMax; worldsMax *= 4 {
		if w, found := h.search(most, lateMs, worldsMax); found {
			return w, true
		}
	}
	return nil, false
}

// search reads one request at a time, and keeps the most promising worlds.
func (h *History) search(most, lateMs int64, worldsMax int) (World, bool) {
	worlds := []World{nil}
	for range h.Requests {
		next := map[string]World{}
		for _, w := range worlds {
			h.eachNext(w, most, lateMs, func(longer World) {
				if old, known := next[h.stateOf(longer)]; !known || longer.Moved() < old.Moved() {
					next[h.stateOf(longer)] = longer
				}
			})
		}
		worlds = worlds[:0]
		for _, state := range slices.Sorted(maps.Keys(next)) {
			worlds = append(worlds, next[state])
		}
		slices.SortStableFunc(worlds, func(a, b World) int {
			return cmp.Or(cmp.Compare(h.zero(a[len(a)-1]), h.zero(b[len(b)-1])), cmp.Compare(a.Moved(), b.Moved()))
		})
		if worlds = worlds[:min(len(worlds), worldsMax)]; len(worlds) == 0 {
			return nil, false
		}
	}
	return slices.MinFunc(worlds, func(a, b World) int { return cmp.Compare(a.Moved(), b.Moved()) }), true
}

func (h *History) eachNext(w World, most, lateMs int64, take func(World)) {
	for _, r := range h.candidates(w, lateMs) {
		for _, r.Moved = range append(h.likelyTotals(w, r), h.addedTotals(w, r, most)...) {
			if r.Moved <= most && h.allowsNext(w, r) {
				take(w.with(r))
			}
		}
	}
}

// stateOf names what the rest of a world mostly depends on.
func (h *History) stateOf(w World) string {
	state := make([]byte, len(h.Requests))
	for _, p := range w {
		state[p.Request] = 1
	}
	for tier := range tiersMax {
		if p, found := previous(w, Reading{Tier: tier}); found {
			state = fmt.Appendf(state, " %d", p.Request)
			if h.tiered() {
				state = fmt.Appendf(state, ":%d", p.Moved)
			}
		}
	}
	return string(state)
}

// addedTotals returns, for Transmission's first reading, the totals at which its tier was added if it ends at most.
func (h *History) addedTotals(w World, r Reading, most int64) (all []int64) {
	for _, o := range h.Requests {
		if ends := o.URL == h.of(r).URL && o.Event == model.EventStopped; ends && h.tiered() && len(w) == 0 {
			all = append(all, most-o.Uploaded+h.of(r).Uploaded)
		}
	}
	return all
}

// likelyTotals returns the totals at r that the counters suggest.
func (h *History) likelyTotals(w World, r Reading) []int64 {
	q := h.of(r)
	all := []int64{q.Uploaded}
	if p, found := previous(w, r); found {
		all = []int64{h.zero(p) + q.Uploaded, p.Moved + q.Uploaded}
	}
	if !h.tiered() || len(w) == 0 {
		return all
	}
	// A tier may have begun at the last reading, or where its counter and another's come to the same total.
	last, left := w[len(w)-1], h.unread(w)
	all = append(all, last.Moved, last.Moved+q.Uploaded, h.zero(last)+q.Uploaded)
	for i := 0; q.Echoes < 0 && i < min(len(left), r.Request+8); i++ {
		for k := r.Request; left[i] && k < min(len(left), r.Request+8); k++ {
			if h.Requests[k].URL == q.URL && h.Requests[i].URL != q.URL {
				all = append(all, h.zero(last)+h.Requests[i].Uploaded-h.Requests[k].Uploaded+q.Uploaded)
			}
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Tell describes a world for people, with a line for each request in the order of sending.
func (h *History) Tell(w World) string {
	var text strings.Builder
	for i, r := range w {
		q := h.of(r)
		if p, found := previous(w[:i], r); found && h.zero(p) != h.zero(r) || !found && h.zero(r) > 0 {
			fmt.Fprintf(&text, "    counter %d begins at %d\n", r.Tier, h.zero(r))
		}
		fmt.Fprintf(&text, "    #%d, URL %d, counter %d: %q with %d, of %d in all; arrives at %.1f s",
			r.Request, q.URL, r.Tier, q.Event, q.Uploaded, r.Moved, float64(q.AtMs)/1000)
		if slices.ContainsFunc(w[i:], func(later Reading) bool { return later.Request < r.Request }) {
			text.WriteString(", late")
		}
		text.WriteString("\n")
	}
	return text.String()
}
