// Package longtest marks the tests that would keep `go test ./...` busy for an hour on two cores.
// They run when -run selects them, as .ci/run does, or when LANTERNHOLD_LONG_TESTS is set.
package longtest

import (
	"flag"
	"os"
	"testing"
)

// SkipUnlessEnabled skips a long test, unless it was asked for.
func SkipUnlessEnabled(t testing.TB) {
	t.Helper()
	if os.Getenv("LANTERNHOLD_LONG_TESTS") == "" && flag.Lookup("test.run").Value.String() == "" {
		t.Skip("this is a long test; name it with -run, or set LANTERNHOLD_LONG_TESTS=1")
	}
}
