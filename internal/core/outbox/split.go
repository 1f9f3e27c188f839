package outbox

import (
	"encoding/binary"
	"slices"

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
		q.sealAll(o.source)
		if next.queues[i].after = q.after; q.seq > 0 {
			next.queues[i].after = BatchID{o.source, q.seq}
		}
	}
	return next
}

func (q *queue) sealAll(source fsm.Group) {
	for q.waiting() > 0 {
		q.sealed = append(q.sealed, q.seal(source))
	}
}

// Multiply is for a restore into a multiple of the member shards. Each is offered all that waited for the one that it was
// part of, and takes its own members from that. The outbox then serves only to be encoded.
func (o *Outbox) Multiply(layout fsm.Layout) {
	for i := range o.queues {
		o.queues[i].sealAll(o.source)
	}
	o.layout, o.queues = layout, slices.Repeat(o.queues, layout.MemberShards/len(o.queues))
}

// MultiplySpilled does the same for the key of a spilled batch.
func MultiplySpilled(key []byte, from, to fsm.Layout) (keys [][]byte) {
	destination, seq := fsm.Group(binary.BigEndian.Uint64(key[1:])), binary.BigEndian.Uint64(key[9:])
	for i := destination.Index(); i < to.MemberShards; i += from.MemberShards {
		keys = append(keys, spillKey(fsm.NewGroup(fsm.KindMember, i), seq))
	}
	return keys
}

// CodeOrigin codes what Code leaves out: the batches that its first ones wait for.
func (o *Outbox) CodeOrigin(c *codec.Coder) {
	for i := range o.queues {
		o.queues[i].after.Code(c)
	}
}
