package panics

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
)

func breakOne() { panic("broken") }

func TestAPanicSideBySideReachesTheCallersGuardOnceAllHaveEnded(t *testing.T) {
	var ended atomic.Int32
	release := make(chan struct{})
	err := Guard(func() error {
		Together([]func(){
			func() { <-release; ended.Add(1) },
			func() { defer close(release); breakOne() },
		})
		return nil
	})
	recovered, ok := errors.AsType[*Error](err)
	if !ok || recovered.Value != "broken" || !strings.Contains(recovered.Stack, "breakOne") || ended.Load() != 1 {
		t.Errorf("the guard returned %#v after %d other calls", err, ended.Load())
	}
}
