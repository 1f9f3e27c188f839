package bench

import (
	"errors"
	"fmt"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Merge adds up the announces of the parts of one benchmark, run by run. Their
// percentiles cannot be averaged: one slow part in fifteen sets the p99 of all.
// The storm's announces are left out.
func Merge(parts []Report) ([]Run, error) {
	if len(parts) == 0 {
		return nil, errors.New("no report")
	}
	runs := make([]Run, len(parts[0].Runs))
	for i := range runs {
		sum, all := &runs[i], newTimings()
		for p := range parts {
			if len(parts[p].Runs) != len(runs) {
				return nil, fmt.Errorf("report %d has %d runs, and the first has %d", p+1, len(parts[p].Runs), len(runs))
			}
			run := &parts[p].Runs[i]
			times, err := hdrhistogram.Decode([]byte(run.Announces.Histogram))
			if err != nil {
				return nil, fmt.Errorf("report %d: %w", p+1, err)
			}
			all.Merge(times)
			sum.Redirected += run.Redirected
			sum.Rate += run.Rate
			sum.AcknowledgedPerSec += run.AcknowledgedPerSec
			sum.Announces.Acknowledged += run.Announces.Acknowledged
			sum.FinalizationLagSec = max(sum.FinalizationLagSec, run.FinalizationLagSec)
		}
		sum.Announces.Latency = all.summary()
	}
	return runs, nil
}
