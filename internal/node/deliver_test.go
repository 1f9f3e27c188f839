package node

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/upkeep"
)

const testDestinations = 4

// slowCourier always has another small batch for each member shard, and takes a trip for each call.
type slowCourier struct {
	trip      time.Duration
	confirmed [testDestinations]atomic.Uint64
}

func (c *slowCourier) Collect() (all torrent.Deliveries, _ error) {
	for i := range c.confirmed {
		all = append(all, outbox.Delivery{Destination: fsm.NewGroup(fsm.KindMember, i), Batch: outbox.Batch{Seq: c.confirmed[i].Load() + 1}})
	}
	time.Sleep(c.trip)
	return all, nil
}

func (c *slowCourier) Deliver(d *outbox.Delivery) (outbox.Cursor, error) {
	time.Sleep(c.trip)
	return outbox.Cursor{Destination: d.Destination, Seq: d.Batch.Seq}, nil
}

func (c *slowCourier) Confirm(cursor outbox.Cursor) {
	c.confirmed[cursor.Destination.Index()].Store(cursor.Seq)
}

func TestOnlyQuickDeliveriesWaitForATick(t *testing.T) {
	for _, c := range []struct {
		name        string
		trip, tick  time.Duration
		least, most uint64 // batches in a minute
	}{
		{"quick", time.Millisecond, time.Second, 59, 62},
		{"starved", time.Second, 10 * time.Second, 19, 30},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			courier, queued := &slowCourier{trip: c.trip}, make(signal, 1)
			d := dispatcher{courier, testDestinations, func() time.Duration { return time.Second }, runStep, nil}
			var running sync.WaitGroup
			running.Go(func() { d.run(ctx, queued) })
			for queued.raiseIf(true); sleep.For(ctx, c.tick); {
				queued.raiseIf(true)
			}
			for i := range courier.confirmed {
				if batches := courier.confirmed[i].Load(); batches < c.least || batches > c.most {
					t.Errorf("%s: member shard %d got %d batches, want %d to %d", c.name, i, batches, c.least, c.most)
				}
			}
			running.Wait()
			time.Sleep(c.trip) // for the last deliveries
		})
	}
}

func runStep(name string, run func() error) error {
	return new(upkeep.Steps).Run(fsm.Directory, name, run)
}

// panickingCourier breaks at its first call of each kind.
type panickingCourier struct {
	slowCourier
	collected, delivered atomic.Bool
}

func (c *panickingCourier) Collect() (torrent.Deliveries, error) {
	if !c.collected.Swap(true) {
		panic("collecting")
	}
	return c.slowCourier.Collect()
}

func (c *panickingCourier) Deliver(d *outbox.Delivery) (outbox.Cursor, error) {
	if !c.delivered.Swap(true) {
		panic("delivering")
	}
	return c.slowCourier.Deliver(d)
}

func TestDeliveriesGoOnAfterAPanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		courier, queued := new(panickingCourier), make(signal, 1)
		d := dispatcher{courier, testDestinations, func() time.Duration { return time.Second }, runStep, nil}
		var running sync.WaitGroup
		running.Go(func() { d.run(ctx, queued) })
		for sleep.For(ctx, time.Second) {
			queued.raiseIf(true)
		}
		running.Wait()
		for i := range courier.confirmed {
			if courier.confirmed[i].Load() == 0 {
				t.Errorf("member shard %d has got nothing", i)
			}
		}
	})
}
