package outbox

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A shard that is split off is a new source, whose batches count from 1. All that was queued stays with
// its parent. Its first batch for each member shard waits until that has the parent's, or a finding
// would overtake its usage, and a window the one before it.

// BatchID names a batch among those for one member shard. The zero BatchID is none.
type BatchID struct {
	Source fsm.Group
	Seq    uint64
}

// Code implements codec.Value.
func (id *BatchID) Code(c *codec.Coder) {
	codec.Uint(c, &id.Source)
	codec.Uint(c, &id.Seq)
}

// Split seals all that waits, and returns the outbox of a shard that is split off.
func (o *Outbox) Split(child fsm.Group) Outbox {
	next := New(child, o.layout)
	for i := range o.queues {
		q := &o.queues[i]
		for q.waiting() > 0 {
			q.sealed = append(q.sealed, q.seal(o.source))
		}
		if next.queues[i].after = q.after; q.seq > 0 {
			next.queues[i].after = BatchID{o.source, q.seq}
		}
	}
	return next
}

// CodeOrigin codes what Code leaves out: the batches that its first ones wait for.
func (o *Outbox) CodeOrigin(c *codec.Coder) {
	for i := range o.queues {
		o.queues[i].after.Code(c)
	}
}
