package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Group is one group's fsm.Archive. Enter, Commit, Abandon, Clear and the Archive
// methods belong to whoever runs the machine, and must not overlap. A failed
// write fails the Store.
type Group struct {
	store   *Store
	keys    keyspace
	index   uint64 // the entry being applied
	deletes uint32 // how many ranges that entry has deleted

	// storing orders the commits to Pebble. It is taken before mu.
	storing sync.Mutex
	// stored is the mark as Pebble has it.
	stored storedMark
	clears uint64
	// fetched only keeps the compiler from dropping the reads of prefetch.
	fetched int
	// gap, unless zero, is the entry up to which history is missing. It changes under storing.
	gap          atomic.Uint64
	spillStarted atomic.Bool

	mu           sync.Mutex
	mark         uint64 // the last committed entry that wrote
	buffer       buffer
	countedBytes int // its share of Store.bufferedBytes
}

type storedMark struct{ mark, gap uint64 }

// deletion is a journalled range of the machine's keys.
type deletion struct{ from, to []byte }

func (d *deletion) Code(c *codec.Coder) {
	codec.Bytes(c, &d.from)
	codec.Bytes(c, &d.to)
}

// Enter says which log entry the following writes belong to.
func (g *Group) Enter(index uint64) {
	if index != g.index {
		g.index, g.deletes = index, 0
	}
}

// Put implements fsm.Archive.
func (g *Group) Put(key, value []byte) { g.write(key, value, nil, 0) }

// PutShared implements fsm.Sharer.
func (g *Group) PutShared(key, start, rest []byte) { g.write(key, start, rest, 0) }

// DeleteRange implements fsm.Archive.
func (g *Group) DeleteRange(from, to []byte) {
	if bytes.Compare(from, to) < 0 {
		g.deletes++
		g.write(from, to, nil, g.deletes)
	}
}

func (g *Group) write(key, value, rest []byte, nthDelete uint32) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.index > g.mark {
		g.buffer.add(key, value, rest, g.index, nthDelete)
	}
}

// Commit commits the writes so far, though not durably, and returns the mark.
// It may be called only between entries.
func (g *Group) Commit() uint64 {
	g.mu.Lock()
	b, bytes := &g.buffer, 0
	switch {
	case b.committed == len(b.writes):
	case g.store.Err() != nil: // nothing may follow a write that was lost
		b.abandon()
	default:
		b.committed, g.mark, bytes = len(b.writes), b.writes[len(b.writes)-1].index, b.bytes
		g.countBuffer()
	}
	mark := g.mark
	g.mu.Unlock()
	g.spillIfFull(bytes)
	return mark
}

// Abandon discards the writes since the last Commit, which the log can make again.
func (g *Group) Abandon() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.buffer.abandon()
}

// Mark returns the last committed entry that wrote. Any goroutine may call it.
func (g *Group) Mark() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.mark
}

// Clear empties the archive of a replica that has left this node.
func (g *Group) Clear() error {
	g.Abandon()
	defer g.lockBoth()()
	g.index = 0
	return g.reset(0)
}

func (g *Group) lockBoth() (unlock func()) {
	g.storing.Lock()
	g.mu.Lock()
	return func() {
		g.mu.Unlock()
		g.storing.Unlock()
	}
}

// reset leaves nothing but a mark, with a gap up to it. The caller holds both locks.
func (g *Group) reset(mark uint64) error {
	g.clears++
	g.gap.Store(mark)
	g.buffer.drop(g.buffer.committed)
	g.countBuffer()
	batch := g.store.db.NewBatch()
	from, to := g.keys.bounds()
	if err := batch.DeleteRange(from, to, nil); err != nil {
		return err
	}
	g.stored = storedMark{mark: markIndex} // which no mark equals
	if err := g.commit(batch, mark); err != nil {
		return err
	}
	g.mark = mark
	return nil
}

// commit applies and closes a batch, and moves the stored mark with it. The caller holds storing.
func (g *Group) commit(batch *pebble.Batch, mark uint64) error {
	stored, err := storedMark{mark, g.gap.Load()}, g.store.Err() // nothing may follow a write that was lost
	if err == nil && stored != g.stored {                        // or each table of a long transfer would overlap the one before
		err = batch.Set(g.keys.mark(), encodeMark(stored.mark, stored.gap), nil)
	}
	if err == nil {
		err = g.store.unlessWedged(func() error { return errors.Join(batch.Commit(pebble.NoSync), batch.Close()) })
	} else {
		err = errors.Join(err, batch.Close())
	}
	if err != nil {
		g.store.fail(err)
		return err
	}
	g.stored = stored
	g.store.commits.Add(1)
	return nil
}

func (g *Group) loadMark() error {
	value, closer, err := g.store.db.Get(g.keys.mark())
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	mark, gap, err := decodeMark(value)
	g.mark, g.stored = mark, storedMark{mark, gap}
	g.gap.Store(gap)
	return errors.Join(err, closer.Close())
}

// encodeMark appends a gap to the mark. Releases that know no gaps then refuse the archive.
func encodeMark(mark, gap uint64) []byte {
	value := binary.BigEndian.AppendUint64(nil, mark)
	if gap != 0 {
		value = binary.BigEndian.AppendUint64(value, gap)
	}
	return value
}

func decodeMark(value []byte) (mark, gap uint64, _ error) {
	switch len(value) {
	case indexBytes:
		return binary.BigEndian.Uint64(value), 0, nil
	case 2 * indexBytes:
		return binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[indexBytes:]), nil
	}
	return 0, 0, fmt.Errorf("a mark of %d bytes", len(value))
}
