package outbox

import (
	"fmt"
	"slices"
)

// A batch takes a round trip to be cut and another to be taken. Among far or starved nodes that is
// hardly quicker than usage comes, so a backlog leaves in runs of several batches, which travel together.

const (
	// RunBatchesMax is how many batches may be under way to a destination. Its reads can wait for all of them.
	RunBatchesMax = 8
	// runUsageMin is the backlog from which a run saves round trips, since it needs one more to be fetched.
	runUsageMin = 2*BatchUsageMax + 1
)

// CutRuns is Cut that seals a backlog of usage in runs. The batches that follow a delivery's are read with BatchAfter.
func (o *Outbox) CutRuns(cursors []Cursor, held bool) []Delivery { return o.cut(cursors, held, true) }

// sealBacklog seals all but the last batch of a run. That is sealed as usual, so that findings leave with every run.
func (o *Outbox) sealBacklog(q *queue) {
	if len(q.usage) < runUsageMin {
		return
	}
	for range min(RunBatchesMax-1, (len(q.usage)-1)/BatchUsageMax) {
		q.sealed = append(q.sealed, q.sealUsage(o.source))
	}
}

func (b *Batch) inMemory() bool { return b.Row == 0 && !b.Spilled() }

// inMemoryAfter returns how many of the batches after the first need no archive, if that needs none.
func inMemoryAfter(sealed []Batch) uint64 {
	n := 0
	for n < len(sealed) && sealed[n].inMemory() {
		n++
	}
	return uint64(max(0, n-1))
}

// BatchAfter returns the batch after a cursor, which is only for encoding. It fails if that is not wholly in memory, as once another
// courier has confirmed it. The archive is no substitute, since after a restore it can hold that number from the history that was lost.
func (o *Outbox) BatchAfter(cursor *Cursor) (Batch, error) {
	if q := o.queueFor(cursor.Destination); q != nil {
		if i := slices.IndexFunc(q.sealed, func(b Batch) bool { return b.Seq == cursor.Seq+1 && b.inMemory() }); i >= 0 {
			return q.sealed[i], nil
		}
	}
	return Batch{}, fmt.Errorf("the batch for %v after %d is not in memory", cursor.Destination, cursor.Seq)
}
