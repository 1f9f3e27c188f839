package bench

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

const fakeRunLength = 10 * time.Second

// fakeSubject finalizes a window once a minute, and bears less while it does.
type fakeSubject struct {
	firstDue         time.Time
	finalizing       time.Duration
	idleMax, busyMax float64       // the rates that meet the target between windows and during one
	verdictsMax      float64       // above this rate, if it is set, a window takes over a minute
	aftermath        time.Duration // for which an overload's backlog fails any rate
	stallIn          int           // this run fails, counting from 1
	err              error

	runs         int
	backlogUntil time.Time
}

func (f *fakeSubject) background(context.Context) (now Background) {
	if since := time.Since(f.firstDue); since >= 0 && since%time.Minute < f.finalizing {
		now.FinalizationLagSec = (since%time.Minute + time.Millisecond).Seconds()
	}
	now.BacklogSec = max(0, time.Until(f.backlogUntil).Seconds())
	return now
}

func (f *fakeSubject) run(ctx context.Context, rate float64, _ time.Time) (*Run, error) {
	f.runs++
	run := &Run{Rate: rate}
	slow := rate > f.idleMax || f.runs == f.stallIn || f.background(ctx).BacklogSec > 0
	for range fakeRunLength / time.Second {
		run.FinalizationLagSec = max(run.FinalizationLagSec, f.background(ctx).FinalizationLagSec)
		time.Sleep(time.Second)
	}
	if slow || run.FinalizationLagSec > 0 && rate > f.busyMax {
		run.Announces.P99 = 51
	}
	if f.verdictsMax > 0 && rate > f.verdictsMax {
		run.FinalizationLagSec = 61
	}
	if rate > f.idleMax {
		f.backlogUntil = time.Now().Add(f.aftermath)
	}
	return run, f.err
}

func (f *fakeSubject) search() search { return search{f, fakeRunLength, time.Minute} }

func TestASearchFindsTheRateThatHoldsThroughAWindowWheneverThatFallsDue(t *testing.T) {
	for name, test := range map[string]struct {
		subject fakeSubject
		want    float64
	}{
		"windows cost little":         {fakeSubject{idleMax: 140, busyMax: 140, finalizing: 5 * time.Second}, 140},
		"windows lengthen the tail":   {fakeSubject{idleMax: 140, busyMax: 110, finalizing: 5 * time.Second}, 110},
		"windows take all their time": {fakeSubject{idleMax: 140, busyMax: 110, finalizing: time.Minute}, 110},
		"verdicts fall behind":        {fakeSubject{idleMax: 140, busyMax: 140, verdictsMax: 120}, 120},
		"an overload leaves backlog":  {fakeSubject{idleMax: 140, aftermath: 100 * time.Second}, 140},
		"one probe stalls":            {fakeSubject{idleMax: 140, stallIn: 1}, 140},
		"the first rate is too high":  {fakeSubject{idleMax: 80}, 80},
	} {
		t.Run(name, func(t *testing.T) {
			for due := time.Duration(0); due < time.Minute; due += 3 * time.Second {
				synctest.Test(t, func(t *testing.T) {
					subject := test.subject
					subject.firstDue = time.Now().Add(due)
					held, err := subject.search().ceiling(t.Context(), 100)
					if err != nil {
						t.Fatal(err)
					}
					if rate := held[0].Rate; rate > test.want || rate < 0.9*test.want || len(held) < 6 {
						t.Errorf("due after %v: %.0f held for %d runs, want nearly %.0f for a minute", due, rate, len(held), test.want)
					}
				})
			}
		})
	}
}

func TestAHoldLastsUntilTheWindowUnderWayIsFinal(t *testing.T) {
	for _, test := range []struct {
		window, due, finalizing time.Duration
		runs                    int
	}{
		{time.Minute, 5 * time.Second, 20 * time.Second, 6},
		{time.Minute, 55 * time.Second, 20 * time.Second, 8},
		{time.Minute, 0, time.Minute, 12},
		{time.Second, 0, 0, runsInARow},
	} {
		synctest.Test(t, func(t *testing.T) {
			subject := &fakeSubject{idleMax: 1, busyMax: 1, firstDue: time.Now().Add(test.due), finalizing: test.finalizing}
			if held, err := (search{subject, fakeRunLength, test.window}).hold(t.Context(), 1); len(held) != test.runs || err != nil {
				t.Errorf("%+v: %d runs, %v", test, len(held), err)
			}
		})
	}
}

func TestASearchEndsIfNothingHoldsOrARunBreaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hopeless := &fakeSubject{aftermath: time.Hour}
		if held, err := hopeless.search().ceiling(t.Context(), 100); held != nil || err == nil {
			t.Errorf("%d runs held, %v", len(held), err)
		}
		broken := &fakeSubject{idleMax: 140, err: errors.New("broken")}
		if _, err := broken.search().ceiling(t.Context(), 100); !errors.Is(err, broken.err) || broken.runs != 1 {
			t.Errorf("%v after %d runs", err, broken.runs)
		}
	})
}

func TestTheSustainedRunHidesNoWorseOne(t *testing.T) {
	runs := []*Run{{CPUMicros: 60, ResidentMiB: 9}, {CPUMicros: 90}, {CPUMicros: 60, Background: Background{FinalizationLagSec: 4}}}
	runs[1].Announces.P99 = 40
	if got := worstOf(runs); got.Announces.P99 != 40 || got.CPUMicros != 70 || got.ResidentMiB != 9 || got.FinalizationLagSec != 4 {
		t.Errorf("%+v", got)
	}
}
