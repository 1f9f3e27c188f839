package evaluate

import (
	"runtime/debug"
	"testing"
)

// A simulation keeps little and allocates much, so these tests trade memory for less collection.
func TestMain(m *testing.M) {
	debug.SetGCPercent(300)
	m.Run()
}
