package cut

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// route keeps the batches from one torrent shard until the member shard's copy has taken them.
// The outbox drops them once the old cluster's has.
type route struct {
	destination fsm.Group
	batches     []outbox.Batch
	last        uint64 // the last that was sealed
}

func (c *Copy) outbox() *outbox.Outbox { return c.Machine.(*torrent.Shard).Outbox() }

func (c *Copy) watchOutbox(layout fsm.Layout) {
	for _, destination := range layout.MemberGroups() {
		c.routes = append(c.routes, route{destination: destination})
	}
	c.noteSealed()
}

func (c *Copy) noteSealed() {
	for i := range c.routes {
		r := &c.routes[i]
		sealed, last := c.outbox().Sealed(r.destination)
		for _, batch := range sealed {
			if batch.Seq <= r.last {
				continue
			}
			if n := len(r.batches); n > 0 && batch.Spilled() && r.batches[n-1].Spilled() {
				r.batches = r.batches[:n-1] // one stands for the whole run
			}
			r.batches = append(r.batches, batch)
		}
		r.last = last
	}
}

func (r *Replay) ledger(group fsm.Group) *ledger.Shard {
	return r.byGroup[group].Machine.(*ledger.Shard)
}

// hasBatches reports whether the torrent shards' copies have sealed all that a member shard's entry delivers.
func (r *Replay) hasBatches(destination *Copy, entry *replica.Entry) bool {
	for command := range entry.Commands() {
		batch, delivers := ledger.DeliveryIn(command)
		if delivers && r.isToCome(batch.Source) {
			return false
		}
		unsealed := func(kept route) bool { return kept.destination == destination.Group && batch.Seq > kept.last }
		if source := r.byGroup[batch.Source]; delivers && source != nil && slices.ContainsFunc(source.routes, unsealed) {
			return false
		}
	}
	return true
}

func (r *Replay) forgetDelivered(source *Copy) {
	for i := range source.routes {
		kept := &source.routes[i]
		cursor := r.ledger(kept.destination).Cursor(source.Group)
		kept.batches = slices.DeleteFunc(kept.batches, func(b outbox.Batch) bool { return b.Seq <= cursor })
	}
}

// requeue makes each of a torrent shard's queues go on at its destination's cursor.
func (r *Replay) requeue(source *Copy) error {
	for _, kept := range source.routes {
		cursor := r.ledger(kept.destination).Cursor(source.Group)
		joins := cursor == kept.last
		if len(kept.batches) > 0 {
			joins = kept.batches[0].Seq == cursor+1 || kept.batches[0].Spilled()
		}
		if !joins {
			return fmt.Errorf("%v has taken %d batches from %v, which cannot go on from there", kept.destination, cursor, source.Group)
		}
		source.outbox().Requeue(kept.destination, kept.batches)
	}
	return nil
}
