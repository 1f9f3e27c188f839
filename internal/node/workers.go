package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternhold/lanternhold/internal/core/audit"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/panics"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// startWorkers runs the pipeline's steps for whichever groups this node leads.
// Leading only spares the others the work; no step relies on it to be right.
func (n *node) startWorkers(ctx context.Context, running *sync.WaitGroup) {
	running.Go(func() { n.whileLeading(ctx, fsm.Directory, "raise level", n.period, n.raiseLevel) })
	running.Go(func() { n.startTorrentWorkers(ctx, running) })
	housekeeper := pipeline.Housekeeper{Caller: n.cluster, Layout: n.layout, Admits: n.admitsAll, Together: panics.Together}
	for _, group := range n.layout.MemberGroups() {
		var sentRevision uint64
		running.Go(func() {
			n.whileLeading(ctx, group, "housekeeping", n.period, func() error {
				if err := n.spreadPolicy(group, &sentRevision); err != nil {
					return err
				}
				return housekeeper.Tend(group)
			})
		})
		running.Go(func() { n.sequence(ctx, group) })
	}
	running.Go(func() { n.planAudits(ctx, "audit", audit.PeriodMs, (*audit.Planner).Run) })
	running.Go(func() { n.planAudits(ctx, "storm audit", audit.StormPeriodMs, (*audit.Planner).RunStorms) })
	running.Go(func() { n.planAudits(ctx, "storage audit", audit.PeriodMs, (*audit.Planner).RunStorage) })
	running.Go(func() {
		seldom := func() time.Duration { return 10 * n.period() }
		n.whileLeading(ctx, fsm.Directory, "stored files", seldom, func() error {
			return errors.Join(n.service.ReadStoredPrivacy(ctx), n.service.ReadStoredPadding(ctx))
		})
	})
	running.Go(func() { n.spreadGhosts(ctx) })
	running.Go(func() { n.token.presentSoon(ctx) })
	running.Go(func() { n.keepCredentials(ctx) })
	running.Go(func() { n.shareMemory(ctx) })
	running.Go(func() { n.service.Run(ctx) })
	running.Go(func() { n.service.RunCensus(ctx) })
	running.Go(func() { n.service.Outboxes.Run(ctx) })
	n.metrics.MustRegister(shardCollector{n}, witnessCollector{n}, &staffCollector{node: n}, prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "lanternhold_pipeline_panics_total", Help: "Steps of the pipeline that ended in a panic, and are tried again.",
	}, func() float64 { return float64(n.service.Upkeep.Steps.Panics()) }), prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lanternhold_pipeline_failing_steps", Help: "Steps of the pipeline that have failed on this node at every try for a minute.",
	}, func() float64 { return float64(len(n.service.Upkeep.Steps.Lasting())) }))
}

// admitsAll reports whether the directory has a majority, and tells no member to try again.
func (n *node) admitsAll() bool {
	return n.cluster.Barrier(fsm.Directory) == nil && !n.directory.Settings().MovingIn
}

func (n *node) planAudits(
	ctx context.Context, name string, periodMs func(*model.Policy) int64, run func(*audit.Planner, int64) ([]model.Assignment, error),
) {
	// Members must not be able to predict the draws.
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // it never fails
	planner := audit.Planner{Caller: n.cluster, Random: rand.New(rand.NewChaCha8(seed)), Together: panics.Together}
	period := func() time.Duration { return time.Duration(periodMs(new(n.directory.Policy()))) * time.Millisecond }
	n.whileLeading(ctx, fsm.Directory, name, period, func() error {
		planner.Layout = n.layout()
		_, err := run(&planner, n.cluster.NowMs())
		return err
	})
}

// period is how often the workers look for work.
func (n *node) period() time.Duration {
	policy := n.directory.Policy()
	shortest := time.Duration(min(policy.WindowMs, policy.IntervalMs)) * time.Millisecond
	return min(max(shortest/20, 100*time.Millisecond), time.Second)
}

// whileLeading runs step once a period, whenever this node leads the group.
func (n *node) whileLeading(ctx context.Context, group fsm.Group, name string, period func() time.Duration, step func() error) {
	repeat(ctx, period, func() {
		if n.cluster.Leads(group) {
			n.try(group, name, step)
		}
	})
}

// repeat calls f once a period. Staff can change the announce interval, so it asks for the period each second.
func repeat(ctx context.Context, period func() time.Duration, f func()) {
	// A random phase keeps the shards' entries from all landing at once.
	last := time.Now().Add(-rand.N(period()))
	for sleep.For(ctx, min(period()-time.Since(last), time.Second)) {
		if time.Since(last) >= period() {
			last = time.Now()
			f()
		}
	}
}

// try runs a step that its worker will try again.
func (n *node) try(group fsm.Group, name string, step func() error) {
	_ = n.service.Upkeep.Steps.Run(group, name, step) // the log and the status have it
}

// raiseLevel switches the rules to the feature level that the nodes have reached.
// The shards follow when they are sent the policy.
func (n *node) raiseLevel() error {
	level := n.cluster.Level()
	if policy := n.directory.Policy(); policy.Has(level) || !policy.Has(model.LevelMin) && level < model.LevelMax {
		return nil // an earlier cluster skips the levels between, whose conversions had faults
	}
	return n.service.RaiseLevel(level)
}

// spreadPolicy sends a shard the policy, if that is newer than the revision it is known to have.
func (n *node) spreadPolicy(shard fsm.Group, known *uint64) error {
	policy := n.directory.Policy()
	if policy.Revision <= *known {
		return nil
	}
	err := pipeline.SetPolicy(n.cluster, shard, &policy)
	if err == nil {
		*known = policy.Revision
	}
	return err
}
