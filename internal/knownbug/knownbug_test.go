package knownbug

import (
	"fmt"
	"strings"
	"testing"
)

// outcome stands in for the test of a known bug.
type outcome struct {
	testing.TB
	failure string
}

func (*outcome) Helper()                             {}
func (*outcome) Logf(string, ...any)                 {}
func (o *outcome) Errorf(format string, args ...any) { o.failure = fmt.Sprintf(format, args...) }

func TestABugThatIsFixedOrWorseFailsItsTest(t *testing.T) {
	tooMuch, tooLittle := Bound[int]{Right: 5, Worst: 20}, Bound[int]{Right: 90, Worst: 60}
	for _, c := range []struct {
		got   int
		bound Bound[int]
		want  string
	}{
		{4, tooMuch, "no longer"}, {5, tooMuch, "no longer"}, {6, tooMuch, ""}, {20, tooMuch, ""}, {21, tooMuch, "worse"},
		{91, tooLittle, "no longer"}, {90, tooLittle, "no longer"}, {89, tooLittle, ""}, {60, tooLittle, ""}, {59, tooLittle, "worse"},
	} {
		var o outcome
		Expect(&o, c.got, c.bound, "seen")
		if !strings.Contains(o.failure, c.want) || (o.failure == "") != (c.want == "") {
			t.Errorf("%d within %+v gave %q, want %q", c.got, c.bound, o.failure, c.want)
		}
	}
}
