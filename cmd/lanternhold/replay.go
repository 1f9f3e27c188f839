package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/replay"
)

type replayCommand struct {
	connection
	All     bool           `required:"" xor:"what" help:"Every recorded window and every verdict."`
	Torrent model.InfoHash `required:"" xor:"what" placeholder:"INFO_HASH" help:"One torrent's windows."`
	Policy  string         `placeholder:"JSON|FILE" help:"Instead, list the members whose outcome this policy would have changed. It may have enforcement, allowance_percent, allowance_bytes and allowance_floor_bytes."`
}

func (c *replayCommand) Run(ctx context.Context) error {
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	if c.Policy != "" {
		return c.tryPolicy(ctx, cluster)
	}
	run := replay.Run{Client: cluster}
	stop := showProgress(func() string {
		r := run.Report()
		return fmt.Sprintf("replay: %d windows, %d verdicts, %d differences", r.Windows, r.Verdicts, r.Differences)
	})
	if c.All {
		err = run.All(ctx)
	} else {
		err = run.Torrent(ctx, c.Torrent)
	}
	stop()
	if err != nil {
		return err
	}
	report := run.Report()
	if report.Differences > 0 {
		err = fmt.Errorf("%d results differ from the recorded ones", report.Differences)
	} else if report.Windows == 0 {
		err = errors.New("nothing was checked, because no window has been finalized")
	}
	return c.report(&report, err)
}
