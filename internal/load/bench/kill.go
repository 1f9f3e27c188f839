package bench

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// failoverTime is the stretch around a kill that the target leaves out. It
	// begins latencyTarget early, since the announces then in flight die with the node.
	failoverTime = 2 * time.Second
	// aimTime is how long before the kill the leader is looked up.
	aimTime = 250 * time.Millisecond
)

// duringFailover reports whether an announce scheduled at at is left out for a kill at killAt.
func duringFailover(at, killAt time.Time) bool {
	since := at.Sub(killAt) + latencyTarget
	return since >= 0 && since < failoverTime
}

// killStormLeader kills the process that leads the storm's shard at killAt, and
// returns the CPU time that died with it.
func (b *bench) killStormLeader(ctx context.Context, killAt time.Time) (cpuSec float64, err error) {
	sleep.For(ctx, time.Until(killAt)-aimTime)
	shard, addr, err := b.stormLeader(ctx)
	if err != nil {
		return 0, err
	}
	pid := b.target.NodePIDs[addr]
	if pid <= 0 {
		return 0, fmt.Errorf("%v is led by %s, which is not in the cluster's file", shard, addr)
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return 0, err
	}
	cpuSec = readUsage([]int{pid}).cpuSec
	if !sleep.For(ctx, time.Until(killAt)) {
		return 0, ctx.Err()
	}
	b.say("killing %s, which leads the storm's shard %v", addr, shard)
	return cpuSec, process.Kill()
}

// stormLeader returns the storm's shard and its leader's peer address.
func (b *bench) stormLeader(ctx context.Context) (fsm.Group, string, error) {
	var status struct {
		overview.Status
		fsm.Layout
	}
	if err := b.api.pick().JSON(ctx, http.MethodGet, "/v1/cluster", nil, &status); err != nil {
		return 0, "", err
	}
	shard := status.TorrentGroup(b.infoHash(b.stormTorrent()))
	for _, node := range status.Nodes {
		if slices.ContainsFunc(status.Status.Groups, func(g overview.GroupStatus) bool { return g.Name == shard.String() && g.Leader == node.ID }) {
			return shard, node.Addr, nil
		}
	}
	return 0, "", fmt.Errorf("%v has no leader", shard)
}
