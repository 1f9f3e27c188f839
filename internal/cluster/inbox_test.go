package cluster

import (
	"sync"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
)

// The counts have no lock, so the race detector sees any two turns that overlap. A lost wake-up hangs the test.
func TestEveryEventAndRequestGetsOneTurnAndInOrder(t *testing.T) {
	const posters, each = 6, 5000
	in := &inbox{wake: make(chan struct{}, 1)}
	var taken batch
	var pending sync.WaitGroup
	runTurns := func(turnsMax int) {
		for turns, goesOn := 1, true; goesOn; turns++ {
			taken = in.take(taken)
			for _, event := range taken.events {
				event()
			}
			for _, r := range taken.requests {
				r.done(nil, nil)
			}
			goesOn = in.rest(false, func() bool { return turns < turnsMax })
		}
	}
	in.turns = func() { runTurns(1) }
	go func() {
		for {
			select {
			case <-in.wake:
				if in.hold() {
					runTurns(each)
				}
			case <-t.Context().Done():
				return
			}
		}
	}()
	all := 0
	pending.Add(posters * each)
	for poster := range posters {
		next := 0
		go func() {
			for i := range each {
				event := func() {
					if all++; i != next {
						t.Errorf("event %d came in place of %d", i, next)
					}
					next++
					pending.Done()
				}
				switch poster % 3 {
				case 0:
					in.post(event, i%2 == 0)
				case 1:
					in.enqueue(event)
				default:
					in.submit(request{kind: replica.Bulk, done: func([]byte, error) { event() }}, nil)
				}
			}
		}()
	}
	if pending.Wait(); all != posters*each {
		t.Errorf("%d events ran", all)
	}
}

func TestAnAnnounceCostsTheInboxNoAllocationAndNoWakeUp(t *testing.T) {
	in := &inbox{wake: make(chan struct{}, 1)}
	var taken batch
	command := make([]byte, 130)
	beat := func() {
		taken = in.take(taken)
		in.rest(true, func() bool { return true })
		for range 100 {
			in.submit(request{kind: replica.Bulk}, command)
		}
	}
	beat()
	if allocations := testing.AllocsPerRun(10, beat); allocations > 0 || len(in.wake) > 0 {
		t.Errorf("a beat's announces made %v allocations and %d wake-ups", allocations, len(in.wake))
	}
}
