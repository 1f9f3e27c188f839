// Package knownbug marks the tests that show open bugs. Each is named TestKnownBug...,
// and has a line in docs/known-issues.md.
package knownbug

import (
	"fmt"
	"testing"
)

// Expect marks a check as expected to fail. holds is whether the right behaviour was seen,
// and the rest says what was seen. The test fails once the check holds, so that a fixed
// bug gets an ordinary test and leaves that page.
func Expect(t testing.TB, holds bool, format string, args ...any) {
	t.Helper()
	seen := fmt.Sprintf(format, args...)
	if holds {
		t.Errorf("this known bug no longer shows (%s); make this an ordinary check, and update docs/known-issues.md", seen)
		return
	}
	t.Logf("expected failure: %s", seen)
}
