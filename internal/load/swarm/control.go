package swarm

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"text/tabwriter"
	"time"
)

// copyToControl sends the bare handler as many of the announces as one node gets, so that it
// shows what the network and this machine add to them. It returns at once.
func (t *tracker) copyToControl(ctx context.Context, m *member, path string) {
	if t.controlURL == "" || rand.IntN(len(t.urls)) > 0 {
		return
	}
	t.controls.Go(func() {
		began := time.Now()
		if _, err := get(ctx, m.http, t.controlURL+path); err != nil {
			t.control.add(began, latencyMax)
		} else {
			t.control.add(began, time.Since(began))
		}
	})
}

// note keeps an announce's latency, if there is a bare handler to compare it with.
func (t *tracker) note(began time.Time, took time.Duration) {
	if t.controlURL != "" {
		t.announces.add(began, took)
	}
}

// BySecond counts requests by the Unix second in which they began, and then by their latency in
// milliseconds, rounded up to two digits. One that was never answered has the longest latency.
type BySecond struct {
	mu     sync.Mutex
	Counts map[int64]latencyCounts `json:"counts"`
}

type latencyCounts map[int64]int64

func (b *BySecond) add(began time.Time, took time.Duration) {
	ms, unit := int64((took+time.Millisecond-1)/time.Millisecond), int64(1)
	for ms > 100*unit {
		unit *= 10
	}
	b.merge(map[int64]latencyCounts{began.Unix(): {(ms + unit - 1) / unit * unit: 1}})
}

func (b *BySecond) merge(seconds map[int64]latencyCounts) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.Counts == nil {
		b.Counts = map[int64]latencyCounts{}
	}
	for second, counts := range seconds {
		if b.Counts[second] == nil {
			b.Counts[second] = latencyCounts{}
		}
		b.Counts[second].add(counts)
	}
}

// sum adds up the seconds that are wanted.
func (b *BySecond) sum(wanted func(second int64) bool) latencyCounts {
	all := latencyCounts{}
	for second, counts := range b.Counts {
		if wanted(second) {
			all.add(counts)
		}
	}
	return all
}

func (c latencyCounts) add(other latencyCounts) {
	for ms, count := range other {
		c[ms] += count
	}
}

func (c latencyCounts) within(limitMs int64) (total int64) {
	for ms, count := range c {
		if ms <= limitMs {
			total += count
		}
	}
	return total
}

func (c latencyCounts) total() int64 { return c.within(math.MaxInt64) }

// percentileMs returns zero if nothing was counted.
func (c latencyCounts) percentileMs(percent int64) int64 {
	total, below := c.total(), int64(0)
	for _, ms := range slices.Sorted(maps.Keys(c)) {
		below += c[ms]
		if 100*below >= percent*total {
			return ms
		}
	}
	return 0
}

// WriteAgainstControl compares the latencies of the announces and of the bare handler. It leaves out
// those that began in the given whole seconds. With rows it first prints every period, with all in.
func (r *Record) WriteAgainstControl(w io.Writer, except time.Time, exceptFor time.Duration, rows bool) error {
	if len(r.Control.Counts) == 0 || len(r.Announces.Counts) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "begun\tannounces\tp50 ms\tp99 ms\tbare handler\tp50 ms\tp99 ms\twithin %s of its p50\t\n", promptWithin)
	row := func(name string, wanted func(second int64) bool) {
		own, bare := r.Announces.sum(wanted), r.Control.sum(wanted)
		prompt := own.within(bare.percentileMs(50) + promptWithin.Milliseconds())
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%.2f%%\t\n", name, own.total(), own.percentileMs(50), own.percentileMs(99),
			bare.total(), bare.percentileMs(50), bare.percentileMs(99), 100*float64(prompt)/float64(max(1, own.total())))
	}
	seconds, step := slices.Sorted(maps.Keys(r.Announces.Counts)), int64(periodLength/time.Second)
	for from := seconds[0]; rows && from <= seconds[len(seconds)-1]; from += step {
		row(time.Unix(from, 0).UTC().Format(time.TimeOnly), func(second int64) bool { return second >= from && second < from+step })
	}
	row("in all", func(second int64) bool { return second < except.Unix() || second >= except.Add(exceptFor).Unix() })
	return table.Flush()
}
