package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"text/tabwriter"

	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
	"github.com/lanternhold/lanternhold/internal/trace"
)

type simulateCommand struct {
	Scenario string `arg:"" optional:"" help:"A scenario, or several joined by +. Without one, the scenarios are listed."`
	Out      string `help:"Trace to write, with its truth beside it. The default is SCENARIO.jsonl.gz." placeholder:"FILE"`
	scenarioFlags
}

func (c *simulateCommand) Run(ctx context.Context) error {
	if c.Scenario == "" {
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		for _, s := range simulate.Scenarios() {
			fmt.Fprintf(table, "%s\t%s\n", s.Name, s.About)
		}
		return table.Flush()
	}
	config, err := c.config()
	if err != nil {
		return err
	}
	path := cmp.Or(c.Out, c.Scenario+".jsonl.gz")
	// A run that fails must not leave half a trace beside an older truth.
	unfinished := filepath.Join(filepath.Dir(path), ".unfinished-"+filepath.Base(path))
	writer, err := trace.Create(unfinished)
	if err != nil {
		return fmt.Errorf("out: %w", err)
	}
	defer func() { _ = os.Remove(unfinished) }() // it is gone if all went well
	var lines, percent atomic.Int64
	config.Emit = func(line *trace.Line) error {
		lines.Add(1)
		writer.Write(line)
		return nil
	}
	config.Progress = func(fraction float64) { percent.Store(int64(100 * fraction)) }
	stop := showProgress(func() string { return fmt.Sprintf("simulate: %d%%", percent.Load()) })
	outcome, err := simulate.Run(ctx, config)
	stop()
	if err = errors.Join(err, writer.Close()); err != nil {
		return err
	}
	if err := truth.WriteFile(truth.PathBeside(path), outcome.Members); err != nil {
		return err
	}
	if err := os.Rename(unfinished, path); err != nil {
		return err
	}
	fmt.Printf("%s: %d lines, %.1f GB moved, %.1f GB of it to witnesses\n", path, lines.Load(),
		float64(outcome.MovedBytes)/1e9, float64(outcome.WitnessBytes)/1e9)
	return nil
}

func (c *simulateCommand) config() (config simulate.Config, err error) {
	if c.Out != "" && !strings.HasSuffix(strings.TrimSuffix(c.Out, ".gz"), ".jsonl") {
		return config, errors.New("out: must end in .jsonl or .jsonl.gz, since the truth is named after it")
	}
	config.Seed = c.Seed
	if config.Scenario, err = c.find(c.Scenario); err != nil {
		return config, err
	}
	if intervalMs := config.Scenario.IntervalMs; c.Audits {
		config.Auditor, err = backtest.New(backtest.Options{WindowMs: intervalMs, IntervalMs: intervalMs})
	}
	return config, err
}
