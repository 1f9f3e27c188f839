package oracle

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	tiersMax = 4
	// exhaustiveMax is the highest total up to which Find tries every number.
	exhaustiveMax = 32
	// stepsMax bounds a search for a higher one.
	stepsMax = 3_000_000
)

// Find returns a world that h allows, in which the client has uploaded at most so much. Up to exhaustiveMax
// it tries them all. Beyond that it tries the totals that the counters suggest, and may miss a world.
func (h *History) Find(most int64) (World, bool) {
	s := search{History: h, most: most, used: make([]bool, len(h.Requests))}
	return s.extend(nil)
}

type search struct {
	*History
	most  int64
	used  []bool
	steps int
}

func (s *search) extend(w World) (World, bool) {
	if len(w) == len(s.Requests) {
		return w, true
	}
	tiers := 1
	for _, p := range w {
		if s.tiered() {
			tiers = min(tiersMax, max(tiers, p.Tier+2))
		}
	}
	first := slices.Index(s.used, false)
	for i := first; i < len(s.Requests); i++ {
		// The first that is left must still be able to arrive in time.
		if s.used[i] || s.earliestMs(&s.Requests[i]) > s.Requests[first].AtMs || !s.inTime(w, i) {
			continue
		}
		for tier := range tiers {
			for _, moved := range s.totals(w, Reading{Request: i, Tier: tier}) {
				r := Reading{i, tier, moved}
				if s.steps++; s.most > exhaustiveMax && s.steps > stepsMax || !s.allowsNext(w, r) {
					continue
				}
				s.used[i] = true
				whole, found := s.extend(append(w[:len(w):len(w)], r))
				if s.used[i] = false; found {
					return whole, true
				}
			}
		}
	}
	return nil, false
}

// totals returns what the client may have moved at r.
func (s *search) totals(w World, r Reading) (all []int64) {
	if s.most <= exhaustiveMax {
		for moved := range s.most + 1 {
			all = append(all, moved)
		}
		return all
	}
	counter := s.of(r).Uploaded
	all = append(all, counter)
	p, found := previous(w, r)
	if found {
		all = []int64{s.zero(p) + counter, p.Moved + counter}
	}
	// A new tier may have begun wherever another's counters show.
	if s.tiered() && s.of(r).Echoes < 0 {
		for _, p := range w {
			all = append(all, p.Moved, p.Moved+counter, s.zero(p)+counter)
		}
		for i := 0; len(w) > 0 && i < len(s.Requests); i++ {
			for k, own := range s.Requests {
				if !s.used[i] && !s.used[k] && own.URL == s.of(r).URL {
					all = append(all, s.zero(w[len(w)-1])+s.Requests[i].Uploaded-own.Uploaded+counter)
				}
			}
		}
	}
	slices.SortFunc(all, cmp.Compare)
	return slices.DeleteFunc(slices.Compact(all), func(moved int64) bool { return moved > s.most })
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
