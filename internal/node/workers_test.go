package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWorkerFollowsAChangeOfItsPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var period, calls atomic.Int64
		period.Store(int64(6 * time.Hour))
		go repeat(t.Context(), func() time.Duration { return time.Duration(period.Load()) }, func() { calls.Add(1) })
		synctest.Wait()
		for _, changed := range []time.Duration{250 * time.Millisecond, time.Minute} {
			period.Store(int64(changed))
			time.Sleep(2 * time.Second)
			calls.Store(0)
			time.Sleep(100 * changed)
			if got := calls.Load(); got < 99 || got > 101 {
				t.Errorf("%d calls in 100 periods of %s", got, changed)
			}
		}
	})
}
