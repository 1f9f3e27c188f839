package outbox

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A backup copies the member shards first, so its copy of an outbox needs the batches that were delivered since.
// From feature level 7 they go to the archive as they are confirmed. The running cluster never reads them again,
// and its queue only notes the last. A restore puts them back in the queue as a run of spilled batches.

// Hold comes before a Cut with the same cursors, which is then not held, and archives what that will drop.
func (o *Outbox) Hold(cursors []Cursor, archive fsm.Archive) {
	var encoded []byte
	for i := range o.queues {
		q, destination := &o.queues[i], fsm.NewGroup(fsm.KindMember, i)
		applied := appliedBy(destination, cursors)
		for j := 0; j < len(q.sealed) && q.sealed[j].Seq <= applied; j++ {
			if q.held = q.sealed[j].Seq; !q.sealed[j].Spilled() {
				encoded = codec.Append(encoded[:0], &spilledBatch{q.holdSightings(q.sealed[j])})
				archive.Put(spillKey(destination, q.held), encoded)
				fsm.Pause(archive)
			}
		}
	}
}

// Release ends that. The batches expire like any that were spilled.
func (o *Outbox) Release() {
	for i := range o.queues {
		o.queues[i].endHold()
	}
}

func (q *queue) endHold() { q.held, q.heldSightings = 0, nil }

// HasHeld reports whether any batch is held in the archive.
func (o *Outbox) HasHeld() bool {
	return slices.ContainsFunc(o.queues, func(q queue) bool { return q.held > 0 })
}

// CodeHeld codes what Code leaves out of them.
func (o *Outbox) CodeHeld(c *codec.Coder) {
	for i := range o.queues {
		codec.Uint(c, &o.queues[i].held)
		codec.Map(c, &o.queues[i].heldSightings, codec.Uint[model.MemberID], func(c *codec.Coder, s *sighting) { s.Code(c) })
	}
}

// offerHeld is for a restore.
func (q *queue) offerHeld(source fsm.Group) {
	if q.held > 0 {
		q.sealed = slices.Concat([]Batch{{Source: source, Seq: q.held}}, q.sealed)
		q.offerSightings()
		q.endHold()
	}
}
