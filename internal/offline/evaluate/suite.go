package evaluate

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// Suite is jobs that run side by side.
type Suite struct {
	jobs []Job
	done []atomic.Uint64 // each job's fraction, as the bits of a float
}

// NewSuite returns a suite that has not begun.
func NewSuite(jobs []Job) *Suite { return &Suite{jobs: jobs, done: make([]atomic.Uint64, len(jobs))} }

// Run does up to workers jobs at a time, and returns their runs in the order of the jobs.
func (s *Suite) Run(ctx context.Context, workers int) ([]*Run, error) {
	runs := make([]*Run, len(s.jobs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for i := range s.jobs {
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				runs[i], err = s.jobs[i].Do(ctx, func(fraction float64) { s.done[i].Store(math.Float64bits(fraction)) })
			}
			return err
		})
	}
	return runs, group.Wait()
}

// Fraction returns how much is done. It may be called while the suite runs.
func (s *Suite) Fraction() (fraction float64) {
	for i := range s.done {
		fraction += math.Float64frombits(s.done[i].Load()) / float64(len(s.done))
	}
	return fraction
}

// Seeds is a range of seeds.
type Seeds struct{ First, Count uint64 }

// Jobs returns a copy of a job for each seed.
func (s Seeds) Jobs(job Job) []Job {
	jobs := make([]Job, s.Count)
	for i := range jobs {
		jobs[i], jobs[i].Seed = job, s.First+uint64(i)
	}
	return jobs
}

// recordedIntervalMs is the interval and the window of the recorded traces.
const recordedIntervalMs = 60_000

// passiveSeedsFactor is how many more seeds the scenarios get without audits,
// where they are quicker and ten million verdicts are wanted.
const passiveSeedsFactor = 4

// TargetJobs lists what WriteTargets needs: the storms, the community's scenarios
// with and without audits, and the recorded traces in a directory.
func TargetJobs(recordingsDir string, seeds Seeds) ([]Job, error) {
	paths, err := filepath.Glob(filepath.Join(recordingsDir, "real-*.jsonl.gz"))
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("targets: there is no real-*.jsonl.gz in %s", recordingsDir)
	}
	var jobs []Job
	for _, name := range slices.Concat(storms, []string{month}, attacks, judgedScenarios, auditedOnly, []string{unprovable}) {
		scenario, err := simulate.Find(name)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, seeds.targetJobs(scenario)...)
	}
	for _, path := range paths {
		jobs = append(jobs, Job{Trace: path, WindowMs: recordedIntervalMs, IntervalMs: recordedIntervalMs})
	}
	return jobs, nil
}

func (s Seeds) targetJobs(scenario simulate.Scenario) []Job {
	var jobs []Job
	switch scenario.Name {
	case month:
		scenario.Members, scenario.DurationMs = monthMembers, monthDurationMs
		return s.audited(scenario)
	case surge:
		scenario.Members, scenario.DurationMs = surgeMembers, surgeDurationMs
	case baselineScenario:
		jobs = s.Jobs(Job{Scenario: scenario, truthful: true})
	}
	if slices.Contains(storms, scenario.Name) {
		return []Job{{Scenario: scenario, Seed: s.First}}
	}
	if slices.Contains(framings, scenario.Name) {
		scenario.DurationMs = framingMs
	}
	if slices.Contains(auditedOnly, scenario.Name) {
		return s.audited(scenario)
	}
	passive := s
	if !slices.Contains(attacks, scenario.Name) {
		passive.Count *= passiveSeedsFactor
	}
	return slices.Concat(jobs, passive.Jobs(Job{Scenario: scenario}), s.audited(scenario))
}

// audited has the fleet and the bar for conviction of a large site.
func (s Seeds) audited(scenario simulate.Scenario) []Job {
	const witnessHosts, barMembers = 12, 400_000
	scenario.WitnessHosts = witnessHosts
	return s.Jobs(Job{Scenario: scenario, Audits: true, BarMembers: barMembers})
}
