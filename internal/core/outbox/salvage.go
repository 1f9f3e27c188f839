package outbox

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// These serve an offline backup, which has to make one node's copies of the torrent and
// member shards agree although their logs end at different moments. No replica calls them.

// Sealed returns the batches that a destination has not confirmed, and the Seq of the
// last batch ever made for it.
func (o *Outbox) Sealed(destination fsm.Group) (batches []Batch, last uint64) {
	q := &o.queues[destination.Index()]
	return q.sealed, q.seq
}

// Dropped returns the Seq of the last batch for a destination that cannot be offered again.
func (o *Outbox) Dropped(destination fsm.Group, archive fsm.Archive) (uint64, error) {
	sealed, last := o.Sealed(destination)
	switch {
	case len(sealed) == 0:
		return last, nil
	case !sealed[0].Spilled():
		return sealed[0].Seq - 1, nil
	}
	var dropped, previous uint64
	err := fsm.Scan(archive, spillKey(destination, 0), spillKey(destination, sealed[0].Seq), func(_ []byte, batch *spilledBatch) bool {
		if batch.Seq != previous+1 {
			dropped = batch.Seq - 1
		}
		previous = batch.Seq
		return true
	})
	return dropped, err
}

// Requeue replaces the batches that a destination has not confirmed.
func (o *Outbox) Requeue(destination fsm.Group, batches []Batch) {
	o.queues[destination.Index()].sealed = slices.Clone(batches)
}

// Discard drops all that waits for a destination, and returns the Seq that its cursor must have. If shelved rows
// are left after the batches through taken, it keeps what is left: no batch that was sealed later can have reached further.
func (o *Outbox) Discard(destination fsm.Group, taken uint64) uint64 {
	q := &o.queues[destination.Index()]
	for q.sealed = nil; q.waiting() > 0 && (q.seq < taken || q.shelf.waiting() == 0); {
		q.seal(o.source)
	}
	return q.seq
}
