package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// runsInARow is the fewest through which a rate must hold, however short the windows.
	runsInARow = 3
	// A search climbs by searchClimb, and then descends by searchDescent and ever longer steps.
	searchClimb   = 1.15
	searchDescent = 0.95
	descentMin    = 0.8
	// lowestShare of the first rate is where a search gives up.
	lowestShare = 0.05
)

// subject is the tracker that a search tries.
type subject interface {
	run(ctx context.Context, rate float64, start time.Time) (*Run, error)
	// background reads what is waiting now.
	background(ctx context.Context) Background
}

// search finds the highest rate that holds. Windows all fall due at once, and the tail is longest
// while they are finalized, so a few runs that lie between two windows prove nothing.
type search struct {
	subject
	runLength, window time.Duration
}

// ceiling returns the runs through which that rate held. It climbs by single runs until a rate
// has failed twice, so that one stall does not end the climb, and then descends by whole windows.
func (s search) ceiling(ctx context.Context, first float64) ([]*Run, error) {
	rate := first
	for failed := 0; failed < 2; {
		s.settle(ctx)
		run, err := s.run(ctx, rate, time.Now())
		if err != nil {
			return nil, err
		}
		if failed++; s.passes(run) {
			rate, failed = rate*searchClimb, 0
		}
	}
	for descent := searchDescent; rate > first*lowestShare; descent = max(descent-0.01, descentMin) {
		rate *= descent
		s.settle(ctx)
		if held, err := s.hold(ctx, rate); held != nil || err != nil {
			return held, err
		}
	}
	return nil, fmt.Errorf("no rate down to %.0f/s was sustained", rate)
}

// passes also asks that each window was final before the next fell due.
func (s search) passes(run *Run) bool {
	return run.Met() && run.FinalizationLagSec <= s.window.Seconds()
}

// hold offers a rate for a whole window, and on until the finalization then under way has ended.
// Two windows always contain a whole one. It returns no runs as soon as one fails.
func (s search) hold(ctx context.Context, rate float64) ([]*Run, error) {
	var held []*Run
	for {
		run, err := s.run(ctx, rate, time.Now())
		if err != nil || !s.passes(run) {
			return nil, err
		}
		held = append(held, run)
		lasted := time.Duration(len(held)) * s.runLength
		if len(held) >= runsInARow && lasted >= s.window && (lasted >= 2*s.window || s.background(ctx).FinalizationLagSec == 0) {
			return held, nil
		}
	}
}

// settle lets the servers work off what an overload has left, for at most two windows. It does not
// wait for a finalization that is on time, since idling would leave later windows little to do.
func (s search) settle(ctx context.Context) {
	for end := time.Now().Add(2 * s.window); sleep.For(ctx, rest) && time.Now().Before(end); {
		if left := s.background(ctx); left.BacklogSec < backlogShownSec && left.FinalizationLagSec < s.window.Seconds()/2 {
			return
		}
	}
}

// worstOf returns the run with the highest p99, with the mean CPU of all and the most memory and lag of any.
func worstOf(runs []*Run) *Run {
	worst := *slices.MaxFunc(runs, func(a, b *Run) int { return cmp.Compare(a.Announces.P99, b.Announces.P99) })
	worst.CPUMicros = 0
	for _, run := range runs {
		worst.CPUMicros += run.CPUMicros / float64(len(runs))
		worst.ResidentMiB = max(worst.ResidentMiB, run.ResidentMiB)
		worst.FinalizationLagSec = max(worst.FinalizationLagSec, run.FinalizationLagSec)
	}
	return &worst
}
