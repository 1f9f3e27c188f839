package node

import (
	"context"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/panics"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// newShardsEvery is how often a node looks for shards that were split off.
const newShardsEvery = 200 * time.Millisecond

// startTorrentWorkers gives each torrent shard its worker, until ctx ends.
func (n *node) startTorrentWorkers(ctx context.Context, running *sync.WaitGroup) {
	for started := 0; ctx.Err() == nil; sleep.For(ctx, newShardsEvery) {
		for ; started < n.layout().TorrentShards; started++ {
			n.startTorrentWorker(ctx, running, fsm.NewGroup(fsm.KindTorrent, started))
		}
	}
}

// startTorrentWorker runs separate loops for one torrent shard, so that a long
// finalization holds up neither its clock nor its outbox.
func (n *node) startTorrentWorker(ctx context.Context, running *sync.WaitGroup, shard fsm.Group) {
	due, queued, spent, sweeping := make(signal, 1), make(signal, 1), make(signal, 1), make(signal, 1)
	running.Go(func() {
		var unlisted model.UnlistingNumber
		n.whileLeading(ctx, shard, "tick", n.period, func() error {
			work, err := pipeline.Tick(n.cluster.Routine(), n.cluster.Barrier, shard, new(n.directory.Policy()).Follows(model.BriefSweeps))
			if err == nil {
				err = n.spreadPolicy(shard, &work.PolicyRevision)
			}
			if err == nil {
				err = pipeline.Unlist(n.cluster, n.directory, shard, &unlisted)
			}
			if err == nil {
				err = pipeline.NoteMovingIn(n.cluster, n.directory, shard)
			}
			due.raiseIf(work.Due || work.Sealed)
			queued.raiseIf(work.Outbox)
			spent.raiseIf(work.SpentTokens)
			sweeping.raiseIf(work.Sweeping)
			return err
		})
	})
	running.Go(func() {
		caller := asLeader{n.cluster.Routine(), shard, n.cluster.Leads}
		rest := func() bool { return sleep.For(ctx, n.period()/(2*torrent.BriefTicks)) }
		for sweeping.await(ctx) {
			n.try(shard, "sweep", func() error { return pipeline.SweepOn(caller, shard, rest) })
		}
	})
	running.Go(func() {
		outages := &pipeline.Outages{NowMs: func() int64 { return time.Now().UnixMilli() }}
		for due.await(ctx) {
			n.try(shard, "finalize", func() error { return n.finalize(shard, outages) })
			queued.raiseIf(true)
		}
	})
	running.Go(func() {
		for spent.await(ctx) {
			n.try(shard, "tokens", func() error { return pipeline.EndSpentTokens(n.cluster, shard) })
		}
	})
	running.Go(func() {
		census, began := pipeline.CensusTaker{Caller: n.cluster, Directory: n.directory, Layout: n.layout(), Shard: shard, Together: panics.Together}, time.Now()
		n.whileLeading(ctx, shard, "census", n.period, func() error { return census.Run(1 + time.Since(began).Milliseconds()) })
	})
	running.Go(func() { n.deliver(ctx, shard, queued) })
}

// signal wakes a loop. Raising it twice before the loop looks counts once.
type signal chan struct{}

func (s signal) raiseIf(condition bool) {
	if condition {
		select {
		case s <- struct{}{}:
		default:
		}
	}
}

func (s signal) lower() {
	select {
	case <-s:
	default:
	}
}

func (s signal) await(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-s:
		return true
	}
}
