package yield

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestABusyNodeKeepsHalfOfItsPlacesForLateJobs(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	defer SetBusy(false)
	now := time.Now()
	for _, c := range []struct {
		busy         bool
		late, placed int
	}{{false, 0, 4}, {true, 0, 2}, {true, 1, 3}, {true, 3, 4}} {
		SetBusy(c.busy)
		l := lane{watching: true}
		for i := range 6 {
			job := &Turn{rank: now.Add(time.Duration(i)), Due: now.Add(time.Hour), granted: make(chan *place, 1)}
			if i >= 6-c.late {
				job.Due = now.Add(-time.Second)
			}
			l.waiting = append(l.waiting, job)
		}
		if l.dispatch(now); 6-len(l.waiting) != c.placed {
			t.Errorf("%+v: %d jobs still wait", c, len(l.waiting))
		}
	}
}

func TestOnlyABusyNodeWaitsForACollectionAndNotForLong(t *testing.T) {
	defer SetBusy(false)
	for _, c := range []struct {
		busy         bool
		lasts, waits time.Duration
	}{
		{false, time.Second, 0},
		{true, 95 * time.Millisecond, 100 * time.Millisecond},
		{true, time.Second, collectionWaitMax},
	} {
		synctest.Test(t, func(t *testing.T) {
			SetBusy(c.busy)
			collecting.Store(true)
			defer collecting.Store(false)
			defer time.AfterFunc(c.lasts, func() { collecting.Store(false) }).Stop()
			began := time.Now()
			if AfterCollection(); time.Since(began) != c.waits {
				t.Errorf("%+v: it waited %v", c, time.Since(began))
			}
		})
	}
}
