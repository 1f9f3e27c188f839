package yield

import (
	"runtime"
	"testing"
	"time"
)

func TestHalfOfTheProcessorsAndASpareOneAddUp(t *testing.T) {
	t.Setenv("GOMAXPROCS", "4")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var got [4]int
	LeaveHalf(true)
	cores := Cores()
	got[0] = runtime.GOMAXPROCS(0)
	Aside(func() {
		got[1] = runtime.GOMAXPROCS(0)
		LeaveHalf(false)
		got[2] = runtime.GOMAXPROCS(0)
	})
	got[3] = runtime.GOMAXPROCS(0)
	if cores != 4 || got != [4]int{2, 3, 5, 4} {
		t.Errorf("of %d cores it ran on %v", cores, got)
	}
}

func TestCoresThatAnotherProcessWantsAreContended(t *testing.T) {
	CoresWanted(time.Hour)
	defer CoresWanted(0)
	if !new(Spacer).busy() {
		t.Error("background work would go on")
	}
}
