package yield

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestABulkJobRestsInProportionWhileOthersWait(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var done atomic.Bool
	defer done.Store(true)
	for range 2 {
		go func() {
			for !done.Load() {
				runtime.Gosched()
			}
		}()
	}
	const worked = 3 * time.Millisecond
	began := time.Now()
	job := Bulk{restedAt: began.Add(-worked)}
	job.Yield()
	if rested := time.Since(began); rested < bulkRestPerWork*worked {
		t.Errorf("it rested %v after %v of work", rested, worked)
	}
}
