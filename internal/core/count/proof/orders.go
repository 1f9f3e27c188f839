package proof

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// orders is a search for the least total over every order in which a record's facts can have been read.
type orders struct {
	record *Record
	read   [factsMax + 1]fact // in the order being tried, each with its total in that
	least  Pair
	steps  int
	// next, if it is set, follows all the facts, and the search is for its total.
	next *fact
}

// stepsMax bounds a search. One that reaches it proves nothing.
const stepsMax = 256

// reachInAnyOrder pays what only three or more of Transmission's facts prove together.
func (r *Record) reachInAnyOrder(q *request, out *Outcome) {
	if q.habit != tiered || r.doubled || r.factCount < 3 {
		return
	}
	if r.facts[r.factCount-2].atMs < q.settledMs {
		return // time has ordered them
	}
	if slices.ContainsFunc(r.known(), func(p fact) bool { return p.id == 0 }) {
		return // an inherited fact has no peer id to place it by
	}
	if total := r.inAnyOrder(nil); !r.paid.covers(total) {
		r.paid, out.Inferred = r.paid.higher(total), true
	}
}

// afterAnyOrder returns the least total of q's fact f over the orders of the facts that precede it.
// So what only a search has paid passes into a fact, and a later run adds to it.
func (r *Record) afterAnyOrder(q *request, f *fact, readAfterMs int64) Pair {
	if r.doubled || slices.ContainsFunc(r.known(), func(p fact) bool { return p.id == 0 || p.total.covers(r.paid) }) {
		return Pair{}
	}
	earlier := Record{paid: f.total, hearing: hearing{keeps: r.keeps}}
	for i := range r.known() {
		if p := &r.facts[i]; r.precedes(p, q, readAfterMs) {
			earlier.facts[earlier.factCount] = *p
			earlier.factCount++
		}
	}
	return earlier.inAnyOrder(f)
}

// inAnyOrder returns a total that Transmission has reached, or that next has, in whichever order it read its counters.
func (r *Record) inAnyOrder(next *fact) Pair {
	s := orders{record: r, next: next, least: Pair{math.MaxInt64, math.MaxInt64}}
	if s.extend(0, 0, Pair{}); s.steps >= stepsMax || s.least.Up == math.MaxInt64 {
		return Pair{}
	}
	return s.least
}

// extend tries each fact that is not in the set used as the next after count others, which have reached a total.
func (s *orders) extend(count int, used uint, reached Pair) {
	r := s.record
	if count == r.factCount {
		if s.next != nil {
			reached = s.after(s.next, count).total
		}
		s.least = s.least.lower(reached)
		return
	}
	if s.next != nil {
		reached = reached.over(Pair{Down: s.next.counter.Down}) // the most that it can dip
	}
	for i := range r.known() {
		if s.steps >= stepsMax || reached.higher(r.paid).covers(s.least) {
			return
		}
		if f := &r.facts[i]; used&(1<<i) == 0 && s.mayFollow(f, count, used) {
			s.steps++
			s.read[count] = s.after(f, count)
			s.extend(count+1, used|1<<i, reached.higher(s.read[count].total))
		}
	}
}

// mayFollow reports whether f can be next. It follows what it echoes, and a peer id never returns.
func (s *orders) mayFollow(f *fact, count int, used uint) bool {
	for i := range s.record.known() {
		p := &s.record.facts[i]
		returns := count > 0 && p.id == s.read[count-1].id && p.id != f.id
		if used&(1<<i) == 0 && (p.atMs <= f.echoMs || returns) {
			return false
		}
	}
	return true
}

// after returns f with its least total after the first count facts of the order.
func (s *orders) after(f *fact, count int) fact {
	q := request{fact: *f, habit: tiered, keeps: s.record.keeps}
	if f.completed {
		q.event = model.EventCompleted
	}
	for i := range count {
		switch p := &s.read[i]; {
		case f.opened && p.id != f.id:
			q.total = q.total.higher(p.total.plus(f.counter))
		case p.line == f.line:
			q.total = q.total.higher(q.follow(p, false))
		default:
			q.total = q.total.higher(p.total.over(Pair{Down: q.dip(p)}))
		}
	}
	return q.fact
}
