package bench

import (
	"errors"
	"fmt"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Merge adds up the announces of the parts of one benchmark, run by run. Their
// percentiles cannot be averaged: one slow part in fifteen sets the p99 of all.
// The storm's announces count with the others, and of the other calls the slowest part's are kept.
func Merge(parts []Report) ([]Run, error) {
	if len(parts) == 0 {
		return nil, errors.New("no report")
	}
	runs := make([]Run, len(parts[0].Runs))
	for i := range runs {
		sum, all := &runs[i], newTimings()
		sum.Calls = map[string]Latency{}
		for p := range parts {
			if len(parts[p].Runs) != len(runs) {
				return nil, fmt.Errorf("report %d has %d runs, and the first has %d", p+1, len(parts[p].Runs), len(runs))
			}
			if err := sum.add(&parts[p].Runs[i], all); err != nil {
				return nil, fmt.Errorf("report %d: %w", p+1, err)
			}
		}
		sum.Announces.Latency = all.summary()
	}
	return runs, nil
}

// add counts in one part's run, and puts its times into all.
func (r *Run) add(part *Run, all timings) error {
	for _, traffic := range []*Traffic{&part.Announces, part.Storm} {
		if traffic == nil {
			continue
		}
		times, err := hdrhistogram.Decode([]byte(traffic.Histogram))
		if err != nil {
			return err
		}
		all.Merge(times)
		r.Announces.Acknowledged += traffic.Acknowledged
		for second, counts := range traffic.Seconds {
			if second == len(r.Announces.Seconds) {
				r.Announces.Seconds = append(r.Announces.Seconds, Second{})
			}
			r.Announces.Seconds[second].Add(counts)
		}
	}
	r.Redirected += part.Redirected
	r.Rate += part.Rate
	r.AcknowledgedPerSec += part.AcknowledgedPerSec
	r.FinalizationLagSec = max(r.FinalizationLagSec, part.FinalizationLagSec)
	if part.Behind.P99 > r.Behind.P99 {
		r.Behind = part.Behind
	}
	for name, calls := range part.Calls {
		if calls.P99 > r.Calls[name].P99 {
			r.Calls[name] = calls
		}
	}
	return nil
}
