// Package knownbug marks the tests that show open bugs. Each is named TestKnownBug...,
// and has a line in docs/known-issues.md.
package knownbug

import (
	"cmp"
	"fmt"
	"testing"
)

// ExpectUnsized is Expect for a bug that only shows or does not. holds is whether the right behaviour was seen,
// and the rest says what was seen. The test fails once the check holds, so that a fixed
// bug gets an ordinary test and leaves that page.
func ExpectUnsized(t testing.TB, holds bool, format string, args ...any) {
	t.Helper()
	seen := fmt.Sprintf(format, args...)
	if holds {
		t.Errorf("this known bug no longer shows (%s); make this an ordinary check, and update docs/known-issues.md", seen)
		return
	}
	t.Logf("expected failure: %s", seen)
}

// Bound says which measures show an open bug. A measure of Right, or on its far side from
// Worst, means that the bug is fixed. One past Worst means that it has grown worse.
type Bound[N cmp.Ordered] struct{ Right, Worst N }

// Expect marks a measure as expected to be wrong. The test fails once the bug is fixed, or has grown worse.
func Expect[N cmp.Ordered](t testing.TB, got N, bound Bound[N], format string, args ...any) {
	t.Helper()
	worse := cmp.Compare(bound.Worst, bound.Right)
	if cmp.Compare(got, bound.Worst) == worse {
		t.Errorf("this known bug has grown worse: %v is past %v (%s)", got, bound.Worst, fmt.Sprintf(format, args...))
		return
	}
	ExpectUnsized(t, cmp.Compare(got, bound.Right) != worse, format, args...)
}
