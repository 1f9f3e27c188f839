package node

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

func TestDeadlinesFollowTheWorkThatIsDone(t *testing.T) {
	began := time.Unix(0, 0)
	plan := timetable{began: began, allowance: allowance{4 * time.Second, 20 * time.Second}, weight: 100}
	for _, step := range []struct {
		done        int64
		busyPercent int
		due, end    time.Duration
	}{
		{0, 0, 0, 4 * time.Second},
		{25, 59, time.Second, 4 * time.Second},
		{25, 60, 5 * time.Second, 20 * time.Second},
		{50, 10, 10 * time.Second, 20 * time.Second},  // a lull causes no rush
		{300, 10, 20 * time.Second, 20 * time.Second}, // work beyond the estimate gets no more time
	} {
		plan.done.Store(step.done)
		plan.noteLoad(step.busyPercent)
		if due, end := plan.due().Sub(began), plan.end().Sub(began); due != step.due || end != step.end {
			t.Errorf("%+v: due after %v, and all after %v", step, due, end)
		}
		if due := plan.due(); !plan.onTime(due.Add(lateMax)) || plan.onTime(due.Add(lateMax+1)) {
			t.Errorf("%+v: it is not on time until %v after its deadline", step, lateMax)
		}
	}
}

func TestWorkThatBeginsLateIsNeverOnTime(t *testing.T) {
	now := time.Unix(0, 0)
	for _, late := range []allowance{finalizingAllowance(time.Minute, time.Minute), judgingAllowance(time.Minute, time.Minute)} {
		plan := timetable{began: now, allowance: late, weight: 100}
		plan.done.Store(50)
		if plan.noteLoad(100); plan.onTime(now) || plan.due().After(now) {
			t.Errorf("%+v leaves time", late)
		}
	}
}

func TestVerdictsAreDueBeforeTheNextWindow(t *testing.T) {
	for _, window := range []time.Duration{time.Second, 15 * time.Second, time.Minute, 30 * time.Minute} {
		finalizing := finalizingAllowance(window, 0)
		calm := finalizing.calm + judgingAllowance(window, finalizing.calm).calm
		busy := finalizing.busy + judgingAllowance(window, finalizing.busy).busy
		if calm > busy || calm >= 10*time.Second || busy >= window || busy > 35*time.Second {
			t.Errorf("windows of %v may take %v, and %v on busy nodes", window, calm, busy)
		}
		if finalizing.busy.Milliseconds() >= pipeline.SlowShardWaitMs {
			t.Errorf("a member shard would not wait %v", finalizing.busy)
		}
	}
}
