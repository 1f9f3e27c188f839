package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// silenceShownMs is the shortest stretch without acknowledgements that a run's line mentions.
	silenceShownMs = 300
	// backlogShownSec is likewise the shortest backlog.
	backlogShownSec = 0.1
	// rest lets the servers empty their queues between two runs of different rates.
	rest = 2 * time.Second
)

// Run is one stretch at one rate.
type Run struct {
	Rate      float64  `json:"rate"`
	Announces Traffic  `json:"announces"`
	Storm     *Traffic `json:"storm,omitempty"`
	// Behind is how late the generator sent. It is part of every latency above.
	Behind Latency `json:"generator_behind"`
	// Calls holds the other interfaces. A failed call counts as 12 s.
	Calls              map[string]Latency `json:"calls,omitempty"`
	AcknowledgedPerSec float64            `json:"acknowledged_per_sec"`
	// Redirected counts the announces that took a second request.
	Redirected int64 `json:"redirected"`
	// CPUMicros is all the servers' time for each acknowledged announce.
	CPUMicros float64 `json:"cpu_us_per_announce"`
	// ResidentMiB is the most that one server process held.
	ResidentMiB int `json:"resident_mib"`
	Background
	// Disturbance says what happened beside the run.
	Disturbance string `json:"disturbance,omitempty"`
}

// Met reports whether p99 was at or under 50 ms, for the storm and the rest
// alike, apart from the 2 s at a kill.
func (r *Run) Met() bool { return r.Announces.met() && (r.Storm == nil || r.Storm.met()) }

func (t *Traffic) met() bool {
	return cmp.Or(t.ApartFromKill, &t.Latency).P99 <= float64(latencyTarget.Milliseconds())
}

func (t *Traffic) String() string {
	text := fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.0f ms", t.P50, t.P99, t.Max)
	if t.ApartFromKill != nil {
		text += fmt.Sprintf(", apart from the kill p99 %.1f ms and max %.0f ms", t.ApartFromKill.P99, t.ApartFromKill.Max)
	}
	if t.Acknowledged < t.Count {
		text += fmt.Sprintf(", %d acknowledged (p99 %.0f ms, max %.0f ms), %d told to try again (p99 %.0f ms), %d rejected, %d lost",
			t.Acknowledged, t.AckLatency.P99, t.AckLatency.Max, t.TriedAgain, t.RefusalLatency.P99, t.Rejected, t.Lost)
	}
	if t.SilenceMs >= silenceShownMs {
		text += fmt.Sprintf(", none acknowledged for %d ms", t.SilenceMs)
	}
	if len(t.SlowSeconds) > 0 {
		text += fmt.Sprintf(", slow seconds %v", t.SlowSeconds)
	}
	return text
}

func (r *Run) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.0f/s: %v", r.Rate, &r.Announces)
	if r.Storm != nil {
		fmt.Fprintf(&text, "; storm: %v", r.Storm)
	}
	if r.Behind.P99 > float64(latencyTarget.Milliseconds())/10 {
		fmt.Fprintf(&text, "; the generator was behind by %.0f ms at p99", r.Behind.P99)
	}
	if r.Redirected > 0 {
		fmt.Fprintf(&text, "; %d redirected", r.Redirected)
	}
	if r.CPUMicros > 0 {
		fmt.Fprintf(&text, "; %.0f µs CPU each, %d MiB", r.CPUMicros, r.ResidentMiB)
	}
	if r.FinalizationLagSec > 0 {
		fmt.Fprintf(&text, "; windows waited %.1f s", r.FinalizationLagSec)
	}
	if r.LongSlices > 0 || r.BacklogSec >= backlogShownSec {
		fmt.Fprintf(&text, "; %d slices over 2 ms, backlog %.1f s", r.LongSlices, r.BacklogSec)
	}
	for _, name := range callNames {
		if calls := r.Calls[name]; calls.Count > 0 {
			fmt.Fprintf(&text, "; %s p99 %.1f ms", name, calls.P99)
		}
	}
	if r.Disturbance != "" {
		fmt.Fprintf(&text, "; %s", r.Disturbance)
	}
	return text.String()
}

// runAll does the runs that the options ask for, with witnesses reporting throughout.
func (b *bench) runAll(ctx context.Context) error {
	o := b.options
	if err := b.warmUp(ctx); err != nil {
		return err
	}
	b.counting, b.killNext = true, o.KillAfter > 0
	highest := slices.Max(o.Rates)
	if o.Search {
		held, err := search{b, o.Duration, o.Window}.ceiling(ctx, o.Rates[0])
		if err != nil {
			return err
		}
		b.report.Sustained = worstOf(held)
		b.say("sustained %v; the worst of %d runs, with their mean CPU", b.report.Sustained, len(held))
		highest = b.report.Sustained.Rate
	} else {
		for i, rate := range o.Rates {
			start := time.Now().Add(rest * time.Duration(min(i, 1)))
			if o.StartAt != 0 {
				start = time.Unix(o.StartAt, 0).Add(time.Duration(i) * (o.Duration + rest))
			}
			if i < len(o.Disturb) {
				b.disturbNext = o.Disturb[i]
			}
			if _, err := b.run(ctx, rate, start); err != nil {
				return err
			}
		}
	}
	if o.Herd == 0 {
		return nil
	}
	herd, err := b.run(ctx, highest*o.Herd, time.Now().Add(rest))
	if err == nil {
		b.say("herd: %.0f%% of %.0f/s was acknowledged", 100*herd.AcknowledgedPerSec/highest, highest)
	}
	return err
}

// warmUp does runs that are left out of the report.
func (b *bench) warmUp(ctx context.Context) error {
	if b.options.WarmUp == 0 {
		return nil
	}
	for end := time.Now().Add(b.options.WarmUp); time.Now().Before(end); {
		if _, err := b.run(ctx, b.options.Rates[0], time.Now()); err != nil {
			return err
		}
	}
	b.report.Runs = nil
	b.say("warmed up")
	return nil
}

// run offers one rate for the set duration, and waits for the replies.
func (b *bench) run(ctx context.Context, rate float64, start time.Time) (*Run, error) {
	o := b.options
	if late := time.Since(start); late > time.Second {
		b.say("starting %.0f s behind --start-at", late.Seconds())
		start = time.Now()
	}
	var killAt time.Time
	if b.killNext {
		killAt, b.killNext = start.Add(o.KillAfter), false
	}
	tallies := make([]*tally, len(b.workers))
	for i := range tallies {
		tallies[i] = newTally(start, killAt, o.Duration)
	}
	disturbance := b.disturbNext
	if b.disturbNext = ""; disturbance == "reboot" {
		b.planReboot()
	}
	sleep.For(ctx, time.Until(start))

	run := Run{Rate: rate}
	before := readUsage(b.target.PIDs)
	watching, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	watchers.Go(func() {
		for watching.Err() == nil {
			run.ResidentMiB = max(run.ResidentMiB, readUsage(b.target.PIDs).largestResidentMiB)
			b.watchBackground(watching, &run.Background)
			sleep.For(watching, time.Second)
		}
	})
	if b.api != nil {
		watchers.Go(func() { run.Calls = b.callAlongside(ctx, start, start.Add(o.Duration)) })
	}
	if b.counting && o.Profiles != "" {
		watchers.Go(func() { b.saveProfiles(ctx, len(b.report.Runs)+1) })
	}
	var killedCPUSec float64
	var unkilled, undisturbed error
	watchers.Go(func() { run.Disturbance, undisturbed = b.disturb(ctx, disturbance, start.Add(o.Duration)) })
	if !killAt.IsZero() {
		watchers.Go(func() { killedCPUSec, unkilled = b.killStormLeader(ctx, killAt) })
	}
	err := b.onWorkers(o.Connection, func(i int, w *worker) error {
		w.offer(ctx, rate/float64(len(b.workers)), o.StormPeers > 0, tallies[i])
		return ctx.Err()
	})
	cpuSec := readUsage(b.target.PIDs).cpuSec - before.cpuSec
	stop()
	watchers.Wait()
	if err = cmp.Or(err, unkilled, undisturbed); err != nil {
		return nil, err
	}
	if disturbance == "reboot" {
		run.Disturbance = b.endReboot()
	}
	run.summarize(tallies, cpuSec+killedCPUSec)
	b.report.Runs = append(b.report.Runs, run)
	b.say("%v", &run)
	return &run, nil
}

func (r *Run) summarize(tallies []*tally, cpuSec float64) {
	all := tallies[0]
	for _, t := range tallies[1:] {
		all.usual.merge(&t.usual)
		all.storm.merge(&t.storm)
		all.behind.Merge(t.behind.Histogram)
		all.redirected += t.redirected
	}
	r.Behind, r.Redirected = all.behind.summary(), all.redirected
	r.Announces = all.usual.summary()
	storm := all.storm.summary()
	if storm.Count > 0 {
		r.Storm = &storm
	}
	acknowledged := float64(r.Announces.Acknowledged + storm.Acknowledged)
	r.AcknowledgedPerSec = acknowledged / all.length.Seconds()
	r.CPUMicros = max(cpuSec, 0) * 1e6 / max(acknowledged, 1) // a server that died takes its time with it
}
