package evaluate

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	costScenario   = "ring"
	backtestCores  = 4
	linesPerSecMin = 500_000
	timedBacktests = 3
	// Peer records last three days, so after a week the live state has levelled off.
	memoryDays      = 14
	memoryGrowthMax = 1.25
)

// WriteCost measures backtest's speed and memory, and prints them beside their
// targets. Nothing else may run in the process meanwhile.
func WriteCost(ctx context.Context, w io.Writer, seed uint64) error {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(backtestCores, runtime.GOMAXPROCS(0))))
	s := newSheet(nil)
	if err := s.backtestSpeed(ctx, seed); err != nil {
		return err
	}
	if err := s.backtestMemory(ctx, seed); err != nil {
		return err
	}
	return s.write(w, "Targets of backtest")
}

// traceText returns the text of a simulated trace, and the options to backtest it with.
func traceText(ctx context.Context, seed uint64, members int, durationMs int64) ([]byte, backtest.Options, error) {
	scenario, err := simulate.Find(costScenario)
	if err != nil {
		return nil, backtest.Options{}, err
	}
	scenario.Members, scenario.DurationMs = members, durationMs
	var text []byte
	_, err = simulate.Run(ctx, simulate.Config{Scenario: scenario, Seed: seed, Emit: func(line *trace.Line) error {
		text = trace.Append(text, line)
		return nil
	}})
	return text, backtest.Options{WindowMs: scenario.IntervalMs, IntervalMs: scenario.IntervalMs}, err
}

func (s *sheet) backtestSpeed(ctx context.Context, seed uint64) error {
	const members = 10_000
	text, options, err := traceText(ctx, seed, members, model.DayMs/2)
	options.Parallel = true
	var rates []float64
	for err == nil && len(rates) < timedBacktests {
		began := time.Now()
		_, err = backtest.Run(ctx, bytes.NewReader(text), options)
		rates = append(rates, float64(bytes.Count(text, []byte("\n")))/time.Since(began).Seconds())
	}
	if err != nil {
		return err
	}
	slices.Sort(rates)
	median := quantile(rates, 0.5)
	s.check(fmt.Sprintf("lines a second on %d cores, %d members", runtime.GOMAXPROCS(0), members), fmt.Sprint("at least ", linesPerSecMin),
		fmt.Sprintf("%.0f (%.0f to %.0f)", median, rates[0], rates[len(rates)-1]), median >= linesPerSecMin)
	return nil
}

func (s *sheet) backtestMemory(ctx context.Context, seed uint64) error {
	text, options, err := traceText(ctx, seed, 2*simulate.MembersMin, memoryDays*model.DayMs)
	if err != nil {
		return err
	}
	before := liveMegabytes()
	var daily []float64
	var nextMs int64
	options.OnWindow = func(in *evidence.Inputs, _ *evidence.Result) {
		if in.SealedAtMs >= nextMs {
			daily, nextMs = append(daily, liveMegabytes()-before), in.SealedAtMs+model.DayMs
		}
	}
	if _, err := backtest.Run(ctx, bytes.NewReader(text), options); err != nil {
		return err
	}
	half, whole := slices.Max(daily[:memoryDays/2]), slices.Max(daily)
	s.check("memory over a trace twice as long", fmt.Sprintf("at most %v times", memoryGrowthMax),
		fmt.Sprintf("%.1f MB in %d days, %.1f MB in %d", half, memoryDays/2, whole, memoryDays), whole <= memoryGrowthMax*half)
	return nil
}

func liveMegabytes() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}
