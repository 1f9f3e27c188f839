package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/offline/evaluate"
)

// seedsMax keeps a mistyped count from filling memory.
const seedsMax = 1000

type evaluateCommand struct {
	Subjects []string `arg:"" optional:"" help:"Scenarios, or traces (*.jsonl, *.jsonl.gz) with their truth beside them."`
	Targets  string   `placeholder:"DIR" help:"Measure every target instead, on all scenarios and on the recorded traces in DIR."`
	Storms   bool     `help:"Measure the targets in storms instead, at their own size or at --members."`
	scenarioFlags
	Seeds      uint64        `default:"1" help:"How many seeds to play, from --seed up."`
	BarMembers int64         `help:"Set the bar for conviction as on a site of this many members."`
	Window     time.Duration `default:"30m" help:"Length of a scoring window, for traces."`
	Interval   time.Duration `default:"30m" help:"Announce interval, for traces."`
	Plots      string        `placeholder:"DIR" help:"Draw scores, credit and time to detection into DIR."`
}

func (c *evaluateCommand) Run(ctx context.Context) error {
	jobs, err := c.jobs()
	if err != nil {
		return err
	}
	runs, err := runSuite(ctx, jobs)
	if err != nil {
		return err
	}
	if err := evaluate.WriteTables(os.Stdout, runs); err != nil {
		return err
	}
	if c.Storms {
		if err := evaluate.WriteStormTargets(os.Stdout, runs); err != nil {
			return err
		}
	}
	if c.Targets != "" {
		if err := cmp.Or(evaluate.WriteTargets(os.Stdout, runs), evaluate.WriteCost(ctx, os.Stdout, c.Seed)); err != nil {
			return err
		}
		runs = evaluate.Pictured(runs)
	}
	if c.Plots == "" {
		return nil
	}
	return evaluate.WritePlots(c.Plots, runs)
}

func runSuite(ctx context.Context, jobs []evaluate.Job) ([]*evaluate.Run, error) {
	// Most runs hold little and allocate much.
	defer debug.SetGCPercent(debug.SetGCPercent(300))
	suite := evaluate.NewSuite(jobs)
	defer showProgress(func() string { return fmt.Sprintf("evaluate: %.0f%% of %d runs", 100*suite.Fraction(), len(jobs)) })()
	return suite.Run(ctx, runtime.GOMAXPROCS(0))
}

func (c *evaluateCommand) jobs() ([]evaluate.Job, error) {
	seeds := evaluate.Seeds{First: c.Seed, Count: c.Seeds}
	switch {
	case c.Seeds < 1 || c.Seeds > seedsMax:
		return nil, fmt.Errorf("seeds: must be from 1 to %d", seedsMax)
	case c.Storms && (c.Targets != "" || len(c.Subjects) > 0 || c.scenarioFlags != scenarioFlags{Seed: c.Seed, Members: c.Members}):
		return nil, errors.New("storms: take only --members, --seed, --seeds and --plots")
	case c.Storms:
		return evaluate.StormJobs(c.Members, seeds)
	case (c.Targets == "") == (len(c.Subjects) == 0):
		return nil, errors.New("name either some traces or scenarios, or --targets; `lanternhold simulate` lists the scenarios")
	case c.Targets != "" && c.scenarioFlags != scenarioFlags{Seed: c.Seed}:
		return nil, errors.New("targets: are measured on the scenarios as they are, without --members, --duration, --witness-hosts or --audits")
	case c.Targets != "":
		return evaluate.TargetJobs(c.Targets, seeds)
	}
	var jobs []evaluate.Job
	for _, subject := range c.Subjects {
		if strings.Contains(subject, ".") {
			jobs = append(jobs, evaluate.Job{Trace: subject, WindowMs: c.Window.Milliseconds(), IntervalMs: c.Interval.Milliseconds(), BarMembers: c.BarMembers})
			continue
		}
		scenario, err := c.find(subject)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, seeds.Jobs(evaluate.Job{Scenario: scenario, Audits: c.Audits, BarMembers: c.BarMembers})...)
	}
	return jobs, nil
}
