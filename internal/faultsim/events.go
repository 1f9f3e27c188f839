package faultsim

import "time"

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// eventQueue is a binary heap. Package heap would allocate twice for each event.
type eventQueue []event

func (q *eventQueue) push(e event) {
	*q = append(*q, e)
	events, i := *q, len(*q)-1
	for ; i > 0 && e.before(&events[(i-1)/2]); i = (i - 1) / 2 {
		events[i] = events[(i-1)/2]
	}
	events[i] = e
}

func (q *eventQueue) pop() event {
	events, end := *q, len(*q)-1
	first, last, i := events[0], events[end], 0
	for child := 1; child < end; i, child = child, 2*child+1 {
		if child+1 < end && events[child+1].before(&events[child]) {
			child++
		}
		if !events[child].before(&last) {
			break
		}
		events[i] = events[child]
	}
	events[i] = last
	events[end], *q = event{}, events[:end]
	return first
}
