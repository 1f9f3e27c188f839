package yield

import (
	"runtime"
	"testing"
	"time"
)

func TestBorrowersShareOneSpareProcessor(t *testing.T) {
	t.Setenv("GOMAXPROCS", "4")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var got [3]int
	var cores int
	Aside(func() {
		Aside(func() { got[0], cores = runtime.GOMAXPROCS(0), Cores() })
		got[1] = runtime.GOMAXPROCS(0)
	})
	got[2] = runtime.GOMAXPROCS(0)
	if cores != 4 || got != [3]int{5, 5, 4} {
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
