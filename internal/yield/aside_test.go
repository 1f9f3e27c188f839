package yield

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/lanternhold/lanternhold/internal/panics"
)

func TestWorkAsideSharesOneSpareProcessorAndGivesItBack(t *testing.T) {
	usual := runtime.GOMAXPROCS(0)
	t.Setenv("GOMAXPROCS", strconv.Itoa(usual))
	var nested, afterNested int
	Aside(func() {
		Aside(func() { nested = runtime.GOMAXPROCS(0) })
		afterNested = runtime.GOMAXPROCS(0)
	})
	if after := runtime.GOMAXPROCS(0); nested != usual+1 || afterNested != usual+1 || after != usual {
		t.Fatalf("%d processors became %d, %d and %d", usual, nested, afterNested, after)
	}
}

func TestAPanicAsideReachesTheCaller(t *testing.T) {
	usual := runtime.GOMAXPROCS(0)
	t.Setenv("GOMAXPROCS", strconv.Itoa(usual))
	if err := panics.Catch(func() { Aside(func() { panic("broken") }) }); err == nil || runtime.GOMAXPROCS(0) != usual {
		t.Fatalf("the caller got %v, and %d processors became %d", err, usual, runtime.GOMAXPROCS(0))
	}
}
