package node

import (
	"context"
	"runtime"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// One torrent shard's batches follow each other by this much for each item, divided
// by the cores. That leaves the ledger about an eighth of a node for them. Sent all at
// once, a storm's batches would take every core of every replica.
const (
	spacingPerUsage   = 16 * time.Microsecond
	spacingPerFinding = 120 * time.Microsecond
)

func spacingAfter(batch *outbox.Batch) time.Duration {
	work := time.Duration(len(batch.Usage))*spacingPerUsage + time.Duration(len(batch.Findings))*spacingPerFinding
	return work / time.Duration(runtime.GOMAXPROCS(0))
}

// deliver keeps at most one batch under way to each member shard, each on its
// own, so that one that is down delays only its own members.
func (n *node) deliver(ctx context.Context, shard fsm.Group, queued signal) {
	type outcome struct {
		delivery *outbox.Delivery
		cursor   outbox.Cursor
		err      error
	}
	courier := pipeline.Courier{Caller: n.cluster, Shard: shard, SiteIDChangedMs: n.directory.SiteIDChangedMs}
	courier.BringPolicy(n.layout(), n.directory.Policy)
	outcomes := make(chan outcome, n.layout().MemberShards)
	busy := map[fsm.Group]bool{}
	failed := map[fsm.Group]bool{} // whether the last delivery did not get through, or none was made yet
	for _, destination := range n.layout.MemberGroups() {
		failed[destination] = true
	}
	var nextAt time.Time // when the next batch may leave
	var more <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case o := <-outcomes:
			delete(busy, o.delivery.Destination)
			n.report(shard, "deliver", o.err)
			late := failed[o.delivery.Destination]
			if failed[o.delivery.Destination] = o.err != nil; o.err != nil {
				continue
			}
			courier.Confirm(o.cursor)
			// More may be waiting behind it. A small batch waits for the next
			// period instead, or each announce would get a batch of its own.
			if late || len(o.delivery.Batch.Usage)+len(o.delivery.Batch.Findings) >= outbox.BatchFindingsMax {
				more = time.After(time.Until(nextAt))
			}
		case <-more:
			queued.raiseIf(true)
		case <-queued:
			deliveries, err := courier.Collect()
			n.report(shard, "collect", err)
			for i := range deliveries {
				d, wait := &deliveries[i], max(0, time.Until(nextAt))
				if busy[d.Destination] {
					continue
				}
				busy[d.Destination], nextAt = true, time.Now().Add(wait+spacingAfter(&d.Batch))
				go func() {
					sleep.For(ctx, wait)
					cursor, err := courier.Deliver(d)
					outcomes <- outcome{d, cursor, err}
				}()
			}
		}
	}
}
