package main

import (
	"context"
	"fmt"
	"os"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/movein"
)

type importCommand struct {
	connection
	// Neither gain was measured, and journal/moving-in-rules.md has both rules. Revive restores a torrent that was deleted by mistake,
	// and is off because sites keep deleted torrents' files. KnownOnly leaves such files out, and is off because a folder
	// may be the only list of torrents. Give it when the torrents were registered in an earlier run.
	Revive    bool     `help:"Let torrent lines, or without them torrent files, register deleted torrents again."`
	KnownOnly bool     `help:"Take only the files of torrents that are registered. That is implied when torrent lines are imported too."`
	DryRun    bool     `help:"Print what would be added and changed, and change nothing."`
	Paths     []string `arg:"" name:"path" help:"Files of member, torrent, balance and peer lines (- for standard input), torrent files, or folders of them."`
}

func (c *importCommand) Run(ctx context.Context) error {
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	loader := movein.Loader{Client: cluster, Revive: c.Revive, KnownOnly: c.KnownOnly}
	if c.DryRun {
		loader.DryRun = movein.NewDryRun()
	}
	stop := showProgress(func() string {
		r := loader.Report()
		return fmt.Sprintf("import: %d members, %d torrents, %d balances, %d peers, %d torrent files", r.Members, r.Torrents, r.Balances, r.Peers, r.Files)
	})
	err = loader.LoadAll(ctx, c.Paths)
	stop()
	if err != nil {
		return err
	}
	report := loader.Report()
	if len(report.NotPrivate) > 0 {
		fmt.Fprintf(os.Stderr, "Warning, for the %d listed as not private: %s.\n", len(report.NotPrivate), api.WarningNotPrivate)
	}
	if report.WithoutSource > 0 {
		fmt.Fprintf(os.Stderr, "Warning, for %d private torrents: %s.\n", report.WithoutSource, api.WarningNoSource)
	}
	if report.Unregistered > 0 {
		fmt.Fprintf(os.Stderr, "Left out %d torrent files whose torrents are deleted, or are not among the lines.\n", report.Unregistered)
	}
	if len(report.Skipped) > 0 {
		err = fmt.Errorf("%d torrent files were skipped", len(report.Skipped))
	}
	if c.DryRun {
		fmt.Fprintln(os.Stderr, "This was a dry run, and nothing has changed.")
		loader.DryRun.Skipped = report.Skipped
		return c.report(loader.DryRun, err)
	}
	return c.report(&report, err)
}
