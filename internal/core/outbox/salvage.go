package outbox

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// These serve an offline backup, which has to make one node's copies of the torrent and
// member shards agree although their logs end at different moments. No replica calls them.

// SealedAfter returns the batches past a cursor that its destination has not confirmed, and the Seq of the last
// batch ever made for that. They are only for encoding, and last until the next change.
func (o *Outbox) SealedAfter(cursor Cursor) (batches []Batch, last uint64) {
	q := &o.queues[cursor.Destination.Index()]
	first := len(q.sealed)
	for first > 0 && q.sealed[first-1].Seq > cursor.Seq {
		first--
	}
	return q.sealed[first:], q.seq
}

// Confirmed returns the Seq of the last batch that a destination is known to have taken.
func (o *Outbox) Confirmed(destination fsm.Group) uint64 {
	q := &o.queues[destination.Index()]
	if len(q.sealed) > 0 {
		return q.sealed[0].Seq - 1
	}
	return q.seq
}

// Dropped returns the Seq of the last batch for a destination that cannot be offered again.
func (o *Outbox) Dropped(destination fsm.Group, archive fsm.Archive) (uint64, error) {
	sealed, last := o.queues[destination.Index()].sealed, o.queues[destination.Index()].seq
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

// SealUsage keeps later usage from being added to any that waits.
func (o *Outbox) SealUsage() {
	for i := range o.queues {
		for q := &o.queues[i]; len(q.usage) > 0; {
			q.sealed = append(q.sealed, q.sealUsage(o.source))
		}
	}
}

// Requeue replaces the batches that a destination has not confirmed.
func (o *Outbox) Requeue(destination fsm.Group, batches []Batch) {
	q := &o.queues[destination.Index()]
	q.sealed = slices.Clone(batches)
	q.endHold()
}

// RowsTaken returns how many of a destination's waiting rows it has had. They are in the archives, and findings visits all that it has taken.
// If it has lost history, it may also have had those that mayHave accepts.
func (o *Outbox) RowsTaken(
	destination fsm.Group, findings func(func(*evidence.Finding)) error, mayHave func(member model.MemberID, windowStartMs int64) bool, archives ...fsm.Archive,
) (taken uint64, _ error) {
	type judged struct {
		member   model.MemberID
		hash     model.InfoHash
		windowMs int64
	}
	s, rows := &o.queues[destination.Index()].shelf, map[judged]uint64{}
	if s.waiting() == 0 {
		return 0, nil
	}
	first := FirstRow + s.numbered
	for _, archive := range archives {
		if err := fsm.Scan(archive, spillKey(destination, first-1), spillKey(destination, FirstRow+s.written-1), func(_ []byte, row *spilledBatch) bool {
			for i := range row.Findings {
				f := &row.Findings[i]
				if key := (judged{f.Member, f.InfoHash, f.WindowStartMs}); rows[key] == 0 {
					rows[key] = row.Seq - first + 1
				}
				if mayHave(f.Member, f.WindowStartMs) {
					taken = max(taken, row.Seq-first+1)
				}
			}
			return true
		}); err != nil {
			return 0, err
		}
	}
	err := findings(func(f *evidence.Finding) { taken = max(taken, rows[judged{f.Member, f.InfoHash, f.WindowStartMs}]) })
	return taken, err
}

// Discard drops all that waits for a destination, and returns the Seq that its cursor must have. If it has not had all
// of the waiting rows, it keeps those after RowsTaken, and the usage that the batches through taken cannot have held.
func (o *Outbox) Discard(destination fsm.Group, taken, rowsTaken uint64) uint64 {
	q := &o.queues[destination.Index()]
	q.endHold()
	if q.sealed = nil; rowsTaken < uint64(q.shelf.waiting()) {
		q.shelf.numbered += rowsTaken
		for q.seq < taken && len(q.usage)+len(q.outages) > 0 {
			q.sealUsage(o.source)
		}
		return q.seq
	}
	for q.waiting() > 0 {
		q.seal(o.source)
	}
	return q.seq
}
