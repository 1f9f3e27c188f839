package node

import (
	"context"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// startTorrentWorker runs three loops for one torrent shard, so that a long
// finalization holds up neither its clock nor its outbox.
func (n *node) startTorrentWorker(ctx context.Context, running *sync.WaitGroup, shard machine.Group) {
	due, queued := make(signal, 1), make(signal, 1)
	running.Go(func() {
		n.whileLeading(ctx, shard, "tick", n.period(), func() error {
			work, err := torrent.Tick.Call(n.cluster, shard, &torrent.TickRequest{})
			if err == nil {
				err = n.spreadPolicy(shard, &work.PolicyRevision)
			}
			due.raiseIf(work.Due || work.Sealed)
			queued.raiseIf(work.Outbox)
			return err
		})
	})
	running.Go(func() {
		for due.await(ctx) {
			n.report(shard, "finalize", n.finalize(ctx, shard))
			queued.raiseIf(true)
		}
	})
	running.Go(func() { n.deliver(ctx, shard, queued) })
}

// deliver keeps at most one batch under way to each member shard, each on its
// own, so that one that is down delays only its own members.
func (n *node) deliver(ctx context.Context, shard machine.Group, queued signal) {
	type outcome struct {
		delivery *outbox.Delivery
		cursor   outbox.Cursor
		err      error
	}
	courier := pipeline.Courier{Caller: n.cluster, Shard: shard}
	outcomes := make(chan outcome, n.layout.MemberShards)
	busy := map[machine.Group]bool{}
	for {
		select {
		case <-ctx.Done():
			return
		case o := <-outcomes:
			delete(busy, o.delivery.Destination)
			n.report(shard, "deliver", o.err)
			if o.err == nil {
				courier.Confirm(o.cursor)
				// More may be waiting behind it. A small batch waits for the next
				// period instead, or each announce would get a batch of its own.
				queued.raiseIf(len(o.delivery.Batch.Usage)+len(o.delivery.Batch.Findings) >= outbox.BatchFindingsMax)
			}
		case <-queued:
			deliveries, err := courier.Collect()
			n.report(shard, "collect", err)
			for i := range deliveries {
				if d := &deliveries[i]; !busy[d.Destination] {
					busy[d.Destination] = true
					go func() {
						cursor, err := courier.Deliver(d)
						outcomes <- outcome{d, cursor, err}
					}()
				}
			}
		}
	}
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

func (s signal) await(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-s:
		return true
	}
}
