package outbox

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Findings cannot be added up, so those for a destination that stays down would fill
// memory. Up to feature level 4 they are sealed into batches and moved to the archive instead. One empty
// batch stays in the queue for each run of them, under the number of the last. Later levels shelve them, and spill only usage.
//
// They stay for a while after their delivery, since a backup copies the archive long after the queue.
const (
	// SpillFindingsMin is how many findings may wait in memory for a destination that is down.
	SpillFindingsMin = 8 * BatchFindingsMax
	// SpillUsageMin is the same for usage, which is smaller and mostly adds up.
	SpillUsageMin = 16 * BatchUsageMax
	// SpillSlowUsageMin is how much may wait for one that is only slow. It takes 7 MiB.
	SpillSlowUsageMin = 2 * SpillUsageMin

	// SpillKeptMs is the least time for which a delivered batch stays in the archive. The most is twice that.
	SpillKeptMs = 7 * model.DayMs

	// SpillPrefix begins the key of each batch in the archive.
	SpillPrefix = 'o'

	spillVersion = 1
)

// Spilled reports whether b only stands for a batch that is in the archive.
func (b *Batch) Spilled() bool { return b.items() == 0 }

type spilledBatch struct{ Batch }

func (b *spilledBatch) Code(c *codec.Coder) {
	codec.Version(c, "spilled batch", spillVersion)
	b.Batch.Code(c)
}

func spillKey(destination fsm.Group, seq uint64) []byte {
	return fsm.Key(SpillPrefix, uint64(destination), seq)
}

// Spill moves a destination's waiting findings to the archive if they are many,
// and with them the usage that must arrive first.
func (o *Outbox) Spill(destination fsm.Group, archive fsm.Archive) {
	if q := o.queueFor(destination); q != nil && len(q.findings) >= SpillFindingsMin {
		o.spill(destination, archive, q.seal, func() bool { return len(q.findings) > 0 })
	}
}

// SpillUsage moves a destination's waiting usage to the archive if it is at least so much, and no finding with it. It needs feature level 5.
func (o *Outbox) SpillUsage(destination fsm.Group, least int, archive fsm.Archive) {
	if q := o.queueFor(destination); q != nil && len(q.usage) >= least {
		o.spill(destination, archive, q.sealUsage, func() bool { return len(q.usage) > 0 })
	}
}

// queueFor returns nil for a group that is no member shard.
func (o *Outbox) queueFor(destination fsm.Group) *queue {
	if destination.Kind() != fsm.KindMember || destination.Index() >= len(o.queues) {
		return nil
	}
	return &o.queues[destination.Index()]
}

func (o *Outbox) spill(destination fsm.Group, archive fsm.Archive, seal func(source fsm.Group) Batch, more func() bool) {
	q := o.queueFor(destination)
	for more() {
		batch := spilledBatch{seal(o.source)}
		archive.Put(spillKey(destination, batch.Seq), codec.Encode(&batch))
		fsm.Pause(archive)
	}
	if last := len(q.sealed) - 1; last >= 0 && q.sealed[last].Spilled() {
		q.sealed = q.sealed[:last:last]
	}
	q.sealed = append(q.sealed, Batch{Source: o.source, Seq: q.seq})
}

// confirmation says that a destination had applied the batches through seq by a time.
type confirmation struct {
	seq  uint64
	atMs int64
}

func (f *confirmation) Code(c *codec.Coder) {
	codec.Uint(c, &f.seq)
	codec.Int(c, &f.atMs)
}

// TrimSpilled deletes the spilled batches that were confirmed SpillKeptMs ago. It needs feature level 3.
func (o *Outbox) TrimSpilled(nowMs int64, archive fsm.Archive) {
	for i := range o.queues {
		q, destination := &o.queues[i], fsm.NewGroup(fsm.KindMember, i)
		if nowMs-q.confirmed.atMs < SpillKeptMs || q.held > 0 { // in the backup, what is held is not confirmed
			continue
		}
		if q.confirmed.seq > 0 {
			archive.DeleteRange(spillKey(destination, 0), spillKey(destination, q.confirmed.seq+1))
		}
		if q.shelf.confirmed > 0 {
			archive.DeleteRange(spillKey(destination, FirstRow), spillKey(destination, FirstRow+q.shelf.confirmed))
		}
		switch q.confirmed.atMs, q.shelf.confirmed = nowMs, q.confirmedRows(); {
		case len(q.sealed) == 0:
			q.confirmed.seq = q.seq
		case !q.sealed[0].Spilled(): // the start of a spilled run is unknown
			q.confirmed.seq = q.sealed[0].Seq - 1
		}
	}
}

// restoredKey is that of a row which says that a restore found a destination's batches up to last spilled.
// Such rows follow all batches, and the latest comes first.
func restoredKey(destination fsm.Group, last uint64) []byte {
	return spillKey(destination, math.MaxUint64-last)
}

// NoteRestore offers again what was held for the backup. It also lets deliveries get
// past the spilled batches that the backup lacks. Every later batch would wait for them for good.
func (o *Outbox) NoteRestore(archive fsm.Archive) {
	for i := range o.queues {
		q := &o.queues[i]
		q.offerHeld(o.source)
		note := func(last uint64) {
			archive.Put(restoredKey(fsm.NewGroup(fsm.KindMember, i), last), codec.Encode(&spilledBatch{Batch{Source: o.source, Seq: last}}))
		}
		if slices.ContainsFunc(q.sealed, func(b Batch) bool { return b.Spilled() }) {
			note(q.seq)
		}
		if row := q.lastOwedRow(); row != 0 {
			note(row)
		}
	}
}

// Unspill returns the first spilled batch or shelved row past a cursor. If the cursor is out of
// date that may be an old one, and the destination's answer to it corrects the cursor.
// An empty batch stands in for one that a restore has lost.
func Unspill(archive fsm.Archive, cursor *Cursor) (Batch, error) {
	firstAfter := func(seq uint64) (found Batch, err error) {
		err = fsm.Scan(archive, spillKey(cursor.Destination, seq), spillKey(cursor.Destination, math.MaxUint64), func(_ []byte, batch *spilledBatch) bool {
			found = batch.Batch
			return false
		})
		return found, err
	}
	found, err := firstAfter(cursor.Seq)
	if err == nil && found.Row != 0 { // it was held
		var row Batch
		row, err = firstAfter(found.Row - 1)
		if row.Seq == found.Row { // or else a restore has lost it
			found.Findings = row.Findings
		}
		found.Row = 0
	}
	if err != nil || found.Seq == cursor.Seq+1 {
		return found, err
	}
	notesAfter := uint64(math.MaxInt64)
	if cursor.Seq+1 < FirstRow { // the notes of shelved rows excuse no batch
		notesAfter = math.MaxUint64 - FirstRow
	}
	restored, err := firstAfter(notesAfter)
	if cursor.Seq < restored.Seq {
		return Batch{Source: restored.Source, Seq: cursor.Seq + 1}, err
	}
	if found.Spilled() || found.Seq >= FirstRow { // only the very row will do
		err = cmp.Or(err, fmt.Errorf("the archive has no batch for %v after %d", cursor.Destination, cursor.Seq))
	}
	return found, err
}
