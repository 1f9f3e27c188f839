package yield

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestASpacedJobRestsInProportionWhileOthersWait(t *testing.T) {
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
	job := Spacer{restedAt: began.Add(-worked)}
	job.Wait()
	if rested := time.Since(began); rested < spacerRestPerWork*worked {
		t.Errorf("it rested %v after %v of work", rested, worked)
	}
}
