package yield

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/knob"
)

// Collecting is set during a forced collection.
var Collecting atomic.Bool

var (
	cores    = runtime.GOMAXPROCS(0)
	lowWork  = make(chan func())
	lowBusy  atomic.Int64
	extraNow atomic.Int64
)

// StartLab follows the switches.
func StartLab() {
	for i := range 3 {
		go func() {
			lowerPriority()
			lowerPriority()
			for {
				if i >= knob.Get("nice", 0) {
					time.Sleep(100 * time.Millisecond)
					continue
				}
				work := <-lowWork
				lowBusy.Add(1)
				work()
				lowBusy.Add(-1)
			}
		}()
	}
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			spare.mu.Lock()
			if x := knob.Get("x", 0); int64(x) != extraNow.Load() && spare.borrowers == 0 {
				extraNow.Store(int64(x))
				runtime.GOMAXPROCS(cores + x)
			}
			spare.mu.Unlock()
		}
	}()
}

func runLow(canWait func() bool, work func()) {
	done := make(chan struct{})
	job := func() { work(); close(done) }
	for canWait() {
		select {
		case lowWork <- job:
			<-done
			return
		case <-time.After(lookEvery):
		}
	}
	work()
}
