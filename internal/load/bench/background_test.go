package bench

import (
	"fmt"
	"testing"
)

func TestOnlyTheLongSlicesOfTheRunAreCounted(t *testing.T) {
	metrics := func(short, all int, backlog float64) []byte {
		return fmt.Appendf(nil, `lanternhold_background_backlog_seconds %v
lanternhold_background_slice_seconds_bucket{work="a",le="0.001"} 1
lanternhold_background_slice_seconds_bucket{work="a",le="0.002"} %d
lanternhold_background_slice_seconds_count{work="a"} %d
lanternhold_finalization_lag_seconds{group="t1"} 3
lanternhold_finalization_lag_seconds{group="t2"} 2
`, backlog, short, all)
	}
	var seen Background
	seen.add(0, metrics(10, 15, 0.5))
	seen.add(1, metrics(10, 90, 0))
	seen.add(0, metrics(100, 107, 0.25))
	seen.add(1, metrics(0, 0, 0))
	seen.add(1, metrics(4, 5, 0))
	if seen.LongSlices != 3 || seen.BacklogSec != 0.5 || seen.FinalizationLagSec != 3 {
		t.Errorf("%+v", seen)
	}
}
