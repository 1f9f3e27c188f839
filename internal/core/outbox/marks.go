package outbox

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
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
