package outbox

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// From feature level 5, findings that leave memory are shelved: they go to rows of the archive without any usage,
// and get a batch's number only when their turn comes. So totals never wait for more than a few of them.
// A row has the form of a spilled batch, under a number that no batch reaches.

const (
	// FirstRow is the number of a queue's first row.
	FirstRow = 1 << 62
	// ShelveFindingsMin is how many findings may wait in memory for a destination that is only slow.
	ShelveFindingsMin = 64 * BatchFindingsMax
	// rowsAtOnce is how many rows one Cut numbers. They leave without another, and later usage waits for them.
	rowsAtOnce = 8
)

// shelf counts a queue's rows. Those that are not yet numbered come before its findings in memory.
type shelf struct {
	written, numbered uint64
	// afterUsage is that of the last finding.
	afterUsage uint64
	// confirmed is how many had been confirmed when the queue's confirmation was made.
	confirmed uint64
}

func (s *shelf) waiting() int { return int(s.written - s.numbered) }

// HasShelves reports whether any finding was ever shelved.
func (o *Outbox) HasShelves() bool {
	return slices.ContainsFunc(o.queues, func(q queue) bool { return q.shelf.written > 0 })
}

// CodeShelves codes what Code leaves out of them.
func (o *Outbox) CodeShelves(c *codec.Coder) {
	for i := range o.queues {
		s := &o.queues[i].shelf
		for _, n := range [...]*uint64{&s.written, &s.numbered, &s.afterUsage, &s.confirmed} {
			codec.Uint(c, n)
		}
		if s.numbered > s.written || s.written >= FirstRow {
			c.Fail("%d of %d shelved rows are numbered", s.numbered, s.written)
		}
	}
}

// Shelve moves a destination's waiting findings to the archive, if they are at least so many.
func (o *Outbox) Shelve(destination fsm.Group, least int, archive fsm.Archive) {
	q := o.queueFor(destination)
	if q == nil || len(q.findings) < least {
		return
	}
	var encoded []byte
	for findings := range slices.Chunk(q.findings, BatchFindingsMax) {
		row := spilledBatch{Batch{Source: o.source, Seq: FirstRow + q.shelf.written, queued: findings}}
		q.shelf.afterUsage = findings[len(findings)-1].afterUsage
		encoded = codec.Append(encoded[:0], &row)
		archive.Put(spillKey(destination, row.Seq), encoded)
		fsm.Pause(archive)
		q.shelf.written++
	}
	q.findings = nil
}

// takeRow returns the next row, or zero if there is none whose usage has left.
func (q *queue) takeRow() uint64 {
	if q.shelf.waiting() == 0 || q.shelf.afterUsage > q.usageCut {
		return 0
	}
	q.shelf.numbered++
	return FirstRow + q.shelf.numbered - 1
}

// sealRun seals the next batch and, if that takes a row and the last of the usage, a few more rows.
func (q *queue) sealRun(source fsm.Group) {
	for range rowsAtOnce {
		batch := q.seal(source)
		if q.sealed = append(q.sealed, batch); batch.Row == 0 || q.shelf.waiting() == 0 || len(q.usage) > 0 {
			return
		}
	}
}

// rowsAfter returns how many of the batches after the first have the rows after its, and nothing else.
func rowsAfter(sealed []Batch) (rows uint64) {
	for _, b := range sealed[1:] {
		if sealed[0].Row == 0 || b.Row != sealed[0].Row+rows+1 || b.items() > 1 {
			break
		}
		rows++
	}
	return rows
}

// confirmedRows returns how many rows the destination has confirmed.
func (q *queue) confirmedRows() uint64 {
	if i := slices.IndexFunc(q.sealed, func(b Batch) bool { return b.Row != 0 }); i >= 0 {
		return q.sealed[i].Row - FirstRow
	}
	return q.shelf.numbered
}

// lastOwedRow returns the last row, or zero if all are confirmed.
func (q *queue) lastOwedRow() uint64 {
	if q.confirmedRows() == q.shelf.written {
		return 0
	}
	return FirstRow + q.shelf.written - 1
}
