package model_test

import (
	"math"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestATrackerIDComesBackWholeOrNotAtAll(t *testing.T) {
	unreserved := regexp.MustCompile(`^[A-Za-z0-9_-]+$`)
	for _, id := range []model.TrackerID{
		{Chain: 1},
		{Chain: 77, AtMs: 1 << 40, Uploaded: 5, Downloaded: 6, Left: 7, TotalUp: 1 << 50, Stopped: true, Renewed: true},
		{Chain: math.MaxUint32, AtMs: math.MaxInt64, Uploaded: math.MaxInt64, Downloaded: math.MaxInt64, Left: math.MaxInt64, Resets: true, Offered: true},
	} {
		text := id.Append(nil)
		if got := model.ParseTrackerID(text); got != id || !unreserved.Match(text) {
			t.Errorf("%+v became %q, and then %+v", id, text, got)
		}
		for n := range text {
			if got := model.ParseTrackerID(text[:n]); got != (model.TrackerID{}) {
				t.Errorf("the first %d bytes of %q read as %+v", n, text, got)
			}
		}
	}
	negative := string(new(model.TrackerID{Chain: 1, TotalUp: -1}).Append(nil))
	for _, text := range []string{"t1", "a b", "\xff\x00", strings.Repeat("A", 88), strings.Repeat("x", 4000), negative} {
		if got := model.ParseTrackerID([]byte(text)); got != (model.TrackerID{}) {
			t.Errorf("%q read as %+v", text, got)
		}
	}
}
