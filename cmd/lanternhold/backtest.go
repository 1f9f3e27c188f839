package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"text/tabwriter"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/report"
	"github.com/lanternhold/lanternhold/internal/trace"
)

type backtestCommand struct {
	Trace    string        `arg:"" help:"Trace in JSON Lines, decompressed if it ends in .gz, or - for standard input."`
	Window   time.Duration `default:"30m" help:"Length of a scoring window."`
	Interval time.Duration `default:"30m" help:"Announce interval that the traced tracker handed out."`
	JSON     bool          `name:"json" help:"Print one JSON line a member, in place of a table."`
	Policy   string        `placeholder:"JSON|FILE" help:"Instead, list the members whose outcome differs under this policy. It may have enforcement, allowance_percent, allowance_bytes, allowance_floor_bytes and held_expiry_ms."`
	reportFlags
}

// results has run work through the trace.
func (c *backtestCommand) results(
	ctx context.Context, founding func(windowMs, intervalMs int64) model.Policy, run func(context.Context, io.Reader, backtest.Options) ([]backtest.Result, error),
) ([]backtest.Result, error) {
	file, err := trace.Open(c.Trace)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Live state is small beside the garbage that scoring makes.
	debug.SetGCPercent(300)
	stop := showProgress(func() string { return fmt.Sprintf("backtest: %.0f%% of %s", 100*file.Fraction(), c.Trace) })
	results, err := run(ctx, file, backtest.Options{
		WindowMs: c.Window.Milliseconds(), IntervalMs: c.Interval.Milliseconds(), Parallel: true, Founding: founding,
	})
	stop()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.Trace, err)
	}
	return results, nil
}

func (c *backtestCommand) Run(ctx context.Context) error {
	if c.Policy != "" && c.reportFlags != (reportFlags{}) {
		return errors.New("policy: does not go with --page or --site-totals")
	}
	if c.Policy != "" {
		changes, err := c.tryPolicy(ctx)
		if err != nil {
			return err
		}
		return (&connection{JSON: c.JSON}).report(&changes, nil)
	}
	site, err := c.prepare(c.Trace)
	if err != nil {
		return err
	}
	var whole *report.Report
	results, err := c.results(ctx, model.DefaultPolicy, func(ctx context.Context, text io.Reader, options backtest.Options) (results []backtest.Result, err error) {
		if c.JSON && c.Page == "" {
			return backtest.Run(ctx, text, options)
		}
		results, whole, err = backtest.RunAndReport(ctx, text, options, site)
		return results, err
	})
	if err != nil {
		return err
	}
	return errors.Join(c.print(results, whole), c.writePage(whole))
}

// print keeps the summary apart from the table, which programs read. A page takes the table's place.
func (c *backtestCommand) print(results []backtest.Result, whole *report.Report) error {
	out := bufio.NewWriter(os.Stdout)
	if !c.JSON && c.Page != "" {
		printSummary(out, whole)
		return out.Flush()
	}
	if !c.JSON {
		defer printSummary(os.Stderr, whole)
		printResults(out, results)
		return out.Flush()
	}
	lines := json.NewEncoder(out)
	for i := range results {
		if err := lines.Encode(&results[i]); err != nil {
			return err
		}
	}
	return out.Flush()
}

func printResults(out io.Writer, results []backtest.Result) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "member\tstanding\tclaimed\tcredited\theld\tforfeited\t")
	for _, r := range results {
		fmt.Fprintf(table, "%d\t%v\t%d\t%d\t%d\t%d\t  %s\n", r.Member, r.Standing, r.Claimed, r.Credited, r.Held, r.Forfeited, r.Reason)
	}
	_ = table.Flush() // out keeps the error
}
