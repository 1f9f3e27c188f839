package outbox

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

// Seqs holds one batch number for each shard of a kind, by the shard's index.
type Seqs []uint64

// Code implements codec.Value.
func (s *Seqs) Code(c *codec.Coder) { codec.SliceOf(c, (*[]uint64)(s), codec.Uint[uint64]) }

// Marks returns, for each member shard, the cursor at which it has all the usage that was ever queued.
// No batch leaves usage waiting unless it is full, so that is known before the batches are sealed.
func (o *Outbox) Marks() Seqs {
	marks := make(Seqs, len(o.queues))
	for i := range o.queues {
		q := &o.queues[i]
		marks[i] = q.seq + uint64((len(q.usage)+BatchUsageMax-1)/BatchUsageMax)
	}
	return marks
}

// HasFindings reports whether a finding may follow a cursor whose window began by throughStartMs.
func (o *Outbox) HasFindings(after Cursor, throughStartMs int64) bool {
	if after.Destination.Index() >= len(o.queues) {
		return false
	}
	q := &o.queues[after.Destination.Index()]
	early := func(f queuedFinding) bool { return f.windowStartMs <= throughStartMs }
	return q.shelf.waiting() > 0 || slices.ContainsFunc(q.findings, early) || slices.ContainsFunc(q.sealed, func(b Batch) bool {
		return b.Seq > after.Seq && (b.Spilled() || b.Row != 0 || slices.ContainsFunc(b.queued, early) ||
			slices.ContainsFunc(b.Findings, func(f evidence.Finding) bool { return f.WindowStartMs <= throughStartMs }))
	})
}
