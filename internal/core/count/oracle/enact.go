package oracle

import (
	"fmt"
	"slices"
	"strings"
)

// Stage says which courses Enact may try.
type Stage struct {
	// Shared says that each tier may hold another tracker too.
	Shared bool
	// Most is the highest total, Tiers the most tiers at once (up to 3), and LateMs the longest delay of a request that was given up.
	Most, LateMs int64
	Tiers        int
	// Lost has the positions of the requests whose replies were not read. A Deaf client keeps no tracker id.
	Lost []int
	Deaf bool
}

// enactment is a breadth-first search. No course in reached covers a later one of the same state.
type enactment struct {
	History
	Stage
	reached map[announcer][]*course
	// open has the courses that are yet to be continued, by how many requests have arrived.
	open [][]*course
}

// Enact searches the steps of Transmission's announcer for a course that sends just h's requests. It returns the least total
// of any, and that course's steps. The axioms allow worlds that no client makes, but a course is a recipe.
// It takes up to 64 requests and 8 URLs, and finds none for more.
func (h *History) Enact(stage Stage) (least int64, steps string, found bool) {
	s := enactment{History: History{Prefix: h.Prefix}, Stage: stage, open: make([][]*course, len(h.Requests)+1)}
	var urls []int
	for _, q := range h.Requests {
		if !slices.Contains(urls, q.URL) {
			urls = append(urls, q.URL)
		}
		q.URL = slices.Index(urls, q.URL)
		s.Requests = append(s.Requests, q)
	}
	if len(urls) > urlsMax || len(s.Requests) > 64 {
		return 0, "", false
	}
	s.reached = map[announcer][]*course{}
	first := &course{announcer: announcer{peerID: none}}
	copy(first.ids[:], slices.Repeat([]int8{none}, urlsMax))
	s.take(first)
	for arrived := range s.Requests {
		for i := 0; i < len(s.open[arrived]); i++ {
			if c := s.open[arrived][i]; slices.Contains(s.reached[c.announcer], c) {
				s.step(c)
			}
		}
	}
	var best *course
	for _, c := range s.open[len(s.Requests)] {
		if best == nil || c.least() < best.least() {
			best = c
		}
	}
	if best == nil {
		return 0, "", false
	}
	return best.least(), best.String(), true
}

// take keeps a course, unless it leads nowhere or another does as well.
func (s *enactment) take(c *course) {
	if c.least() > s.Most || s.isOverdue(c) || s.lacksAnID(c) {
		return
	}
	if c.running {
		c.move()
	}
	for slot, k := range c.tiers {
		if len(k.queue) > queueMax {
			return
		} else if !k.exists {
			c.reset(slot)
		}
	}
	others := s.reached[c.announcer]
	if slices.ContainsFunc(others, func(o *course) bool { return o.covers(&c.zone) }) {
		return
	}
	s.reached[c.announcer] = append(slices.DeleteFunc(others, func(o *course) bool { return c.covers(&o.zone) }), c)
	s.open[c.arrived] = append(s.open[c.arrived], c)
}

// isOverdue reports whether c has passed an arrival or a time-out.
func (s *enactment) isOverdue(c *course) bool {
	if c.arrived < len(s.Requests) && c.nowMs > s.Requests[c.arrived].AtMs {
		return true
	}
	return slices.ContainsFunc(c.tiers[:], func(k tier) bool { return k.busy && c.nowMs > s.Requests[k.request].AtMs+wayMs })
}

// lacksAnID reports whether c has lost a tracker id that it has yet to echo.
func (s *enactment) lacksAnID(c *course) bool {
	for i := c.arrived; i < len(s.Requests); i++ {
		q := &s.Requests[i]
		if issued := q.Echoes >= 0 && q.Echoes < c.arrived; !issued || c.hasSent(i) || int(c.ids[q.URL]) == q.Echoes {
			continue
		}
		if !slices.ContainsFunc(c.tiers[:], func(k tier) bool { return k.busy && int(k.request) == q.Echoes }) {
			return true
		}
	}
	return false
}

func (c *course) String() string {
	var steps []string
	for ; c.before != nil; c = c.before {
		if c.number == none {
			steps = append(steps, c.format)
		} else {
			steps = append(steps, fmt.Sprintf(c.format, c.number))
		}
	}
	slices.Reverse(steps)
	return strings.Join(steps, ", ")
}
