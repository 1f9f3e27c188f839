package yield

import (
	"runtime"
	"sync/atomic"
	"testing"
)

func TestWorkInLineLetsOthersGoFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var other atomic.Bool
	var runs int
	go other.Store(true)
	NewLine().Run(func() bool { return true }, func() {
		runs++
		if !other.Load() {
			t.Error("the work took the only processor")
		}
	})
	if runs != 1 {
		t.Errorf("the work ran %d times", runs)
	}
}

// A follower that becomes leader must not wait behind another that is stuck on its disk.
func TestWorkThatCannotWaitLeavesTheLine(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	line, looks, ran := NewLine(), 0, false
	line.Run(func() bool { return true }, func() { // It holds the only turn.
		line.Run(func() bool { looks++; return looks < 3 }, func() { ran = true })
	})
	if !ran || looks != 3 || len(line.turns) != 1 {
		t.Errorf("ran: %v, after %d looks, with %d turns left", ran, looks, len(line.turns))
	}
}
