package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const splitPollEvery = 200 * time.Millisecond

// split returns once every shard is there and has a leader. The cluster goes on if it is interrupted.
func (c *clusterCommand) split(ctx context.Context) error {
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	reply, err := api.SplitShards.Fetch(ctx, cluster, &c.Split)
	if err != nil {
		return err
	}
	var shown string
	for ; ctx.Err() == nil; sleep.For(ctx, splitPollEvery) {
		status, err := api.GetCluster.Call(ctx, cluster, &api.None{})
		leaderless := slices.ContainsFunc(status.Status.Groups, func(g overview.GroupStatus) bool { return g.Leader == 0 })
		progress := fmt.Sprintf("There are %d of %d torrent shards.", status.TorrentShards, c.Split.TorrentShards)
		if err != nil {
			progress = fmt.Sprintf("Waiting for the cluster: %v", err)
		}
		if progress != shown && ctx.Err() == nil {
			shown = progress
			fmt.Fprintln(os.Stderr, progress)
		}
		if status.TorrentShards >= c.Split.TorrentShards && !leaderless {
			return c.print(reply)
		}
		if !status.Ready {
			cluster.TryAnother()
		}
	}
	return errors.New("interrupted; the split goes on, and `lanternhold cluster status` shows how far it is")
}
