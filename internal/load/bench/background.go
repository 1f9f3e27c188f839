package bench

import (
	"context"
	"regexp"
	"strconv"
)

// Background is what the nodes' metrics showed of their background work during a run.
type Background struct {
	// FinalizationLagSec is the longest that a due window was seen waiting.
	FinalizationLagSec float64 `json:"finalization_lag_sec"`
	// BacklogSec is the longest that an entry or a read was.
	BacklogSec float64 `json:"backlog_sec"`
	// LongSlices counts the times that such work held a processor for over 2 ms.
	LongSlices int64 `json:"long_slices"`

	longSlicesByNode map[int]int64 // as last read
}

var (
	lagMetric         = regexp.MustCompile(`(?m)^lanternhold_finalization_lag_seconds\S* (\S+)$`)
	backlogMetric     = regexp.MustCompile(`(?m)^lanternhold_background_backlog_seconds (\S+)$`)
	slicesMetric      = regexp.MustCompile(`(?m)^lanternhold_background_slice_seconds_count\S* (\S+)$`)
	shortSlicesMetric = regexp.MustCompile(`(?m)^lanternhold_background_slice_seconds_bucket\S*le="0.002"} (\S+)$`)
)

// watchBackground reads the nodes that answer. The parts share the nodes out, so that each is asked as often as by a lone generator.
func (b *bench) watchBackground(ctx context.Context, seen *Background) {
	for i := b.options.Part; i < len(b.target.APIURLs); i += b.options.Parts {
		if metrics, err := get(ctx, b.target.APIURLs[i]+"/metrics", b.target.Token); err == nil {
			seen.add(i, metrics)
		}
	}
}

func (b *bench) background(ctx context.Context) (now Background) {
	b.watchBackground(ctx, &now)
	return now
}

func (b *Background) add(node int, metrics []byte) {
	_, lag := valuesOf(lagMetric, metrics)
	_, backlog := valuesOf(backlogMetric, metrics)
	b.FinalizationLagSec, b.BacklogSec = max(b.FinalizationLagSec, lag), max(b.BacklogSec, backlog)
	all, _ := valuesOf(slicesMetric, metrics)
	short, _ := valuesOf(shortSlicesMetric, metrics)
	if b.longSlicesByNode == nil {
		b.longSlicesByNode = map[int]int64{}
	}
	long := int64(all - short)
	if before, known := b.longSlicesByNode[node]; known {
		b.LongSlices += max(0, long-before) // a restart resets the counts
	}
	b.longSlicesByNode[node] = long
}

func valuesOf(metric *regexp.Regexp, metrics []byte) (sum, most float64) {
	for _, match := range metric.FindAllSubmatch(metrics, -1) {
		value, _ := strconv.ParseFloat(string(match[1]), 64)
		sum, most = sum+value, max(most, value)
	}
	return sum, most
}
