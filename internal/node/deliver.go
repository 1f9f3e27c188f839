package node

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/panics"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// One torrent shard's batches follow each other by this much for each item, divided
// by the cores. That leaves the ledger about an eighth of a node for them. Sent all at
// once, a storm's batches would take every core of every replica.
const (
	spacingPerUsage   = 16 * time.Microsecond
	spacingPerFinding = 120 * time.Microsecond
)

// spacingAfter takes the batches that follow in memory to be like the first. Those in the archive are overdue, and count for nothing.
func spacingAfter(delivery *outbox.Delivery) time.Duration {
	batch := &delivery.Batch
	work := time.Duration(len(batch.Usage))*spacingPerUsage + time.Duration(len(batch.Findings))*spacingPerFinding
	if batch.Row == 0 {
		work *= time.Duration(min(1+delivery.SpilledAfter, outbox.RunBatchesMax))
	}
	return work / time.Duration(runtime.GOMAXPROCS(0))
}

func (n *node) deliver(ctx context.Context, shard fsm.Group, queued signal) {
	caller := &courierCaller{Caller: n.cluster, routine: n.cluster.Routine()}
	courier := &pipeline.Courier{Caller: asLeader{caller, shard, n.cluster.Leads}, Shard: shard, SiteIDChangedMs: n.directory.SiteIDChangedMs, Together: panics.Together}
	courier.ProposeEach = n.cluster.ProposeEach
	courier.BringPolicy(n.layout(), n.directory.Policy)
	d := dispatcher{
		courier: courier, destinations: n.layout().MemberShards, period: n.period, hurried: &caller.hurried, recycle: courier.Recycle,
		step: func(name string, run func() error) error { return n.service.Upkeep.Steps.Run(shard, name, run) },
	}
	d.run(ctx, queued)
}

// courierCaller waits for the beat only while there is no backlog.
type courierCaller struct {
	fsm.Caller
	routine fsm.Caller
	hurried atomic.Bool
}

func (c *courierCaller) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if c.hurried.Load() {
		return c.Caller.Propose(group, command)
	}
	return c.routine.Propose(group, command)
}

// dispatcher keeps at most one delivery under way to each member shard, each on its
// own, so that one that is down delays only its own members.
type dispatcher struct {
	courier interface {
		Collect() (torrent.Deliveries, error)
		Deliver(*outbox.Delivery) (outbox.Cursor, error)
		Confirm(outbox.Cursor)
	}
	destinations int
	period       func() time.Duration
	// step is upkeep.Steps.Run for the shard.
	step func(name string, run func() error) error
	// recycle, if set, is given each delivery that has ended.
	recycle func(*outbox.Delivery)
	// hurried is set while the batches follow each other without waiting for a tick.
	hurried *atomic.Bool
}

type delivered struct {
	*outbox.Delivery
	collectedAt time.Time
	cursor      outbox.Cursor
	err         error
}

// behind reports whether the next batch is due already. After one that was small and
// quick it waits for the next period, or each announce would get a batch of its own.
func (o *delivered) behind(period time.Duration) bool {
	return o.SpilledAfter > 0 || len(o.Batch.Usage)+len(o.Batch.Findings) >= outbox.BatchFindingsMax || time.Since(o.collectedAt) >= period
}

func (d *dispatcher) run(ctx context.Context, queued signal) {
	outcomes := make(chan delivered, d.destinations)
	busy := map[fsm.Group]bool{}
	reached := map[fsm.Group]bool{} // whether the last delivery got through
	var nextAt time.Time            // when the next batch may leave
	var more <-chan time.Time
	note := func(o delivered) {
		if delete(busy, o.Destination); d.recycle != nil {
			d.recycle(o.Delivery)
		}
		late := !reached[o.Destination]
		if reached[o.Destination] = o.err == nil; o.err != nil {
			return
		}
		d.courier.Confirm(o.cursor)
		if late || o.behind(d.period()) {
			more = time.After(time.Until(nextAt))
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case o := <-outcomes:
			note(o)
			continue
		case <-more:
		case <-queued:
		}
		// A batch that is not confirmed first would be collected again, in place of its successor.
		for len(outcomes) > 0 {
			note(<-outcomes)
		}
		hurried := more != nil
		if more = nil; len(busy) == d.destinations {
			continue
		}
		d.hurried.Store(hurried || len(busy) > 0)
		collectedAt := time.Now()
		var deliveries torrent.Deliveries
		_ = d.step("collect", func() (err error) { // the next tick tries again
			deliveries, err = d.courier.Collect()
			return err
		})
		for i := range deliveries {
			next, wait := &deliveries[i], max(0, time.Until(nextAt))
			if busy[next.Destination] {
				continue
			}
			busy[next.Destination], nextAt = true, time.Now().Add(wait+spacingAfter(next))
			go func() {
				sleep.For(ctx, wait)
				yield.AfterCollection()
				var cursor outbox.Cursor
				err := d.step("deliver to "+next.Destination.String(), func() (err error) {
					cursor, err = d.courier.Deliver(next)
					return err
				})
				outcomes <- delivered{next, collectedAt, cursor, err}
			}()
		}
	}
}
