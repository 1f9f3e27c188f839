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
	scratch []byte

	mu        sync.Mutex    // orders the machine's writes against an Import
	mark      uint64        // the last committed entry that wrote
	batch     *pebble.Batch // writes since the mark, or nil
	batchMark uint64
	clears    uint64
	// gap, unless zero, is the entry up to which history is missing. It changes under mu.
	gap atomic.Uint64
}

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
func (g *Group) Put(key, value []byte) {
	g.write(func(batch *pebble.Batch) error {
		g.scratch = g.keys.data(g.scratch[:0], key, g.index)
		return batch.Set(g.scratch, value, nil)
	})
}

// DeleteRange implements fsm.Archive.
func (g *Group) DeleteRange(from, to []byte) {
	if bytes.Compare(from, to) >= 0 {
		return
	}
	g.deletes++
	g.write(func(batch *pebble.Batch) error {
		return errors.Join(
			batch.DeleteRange(g.keys.bound(nil, from), g.keys.bound(nil, to), nil),
			batch.Set(g.keys.journal(g.index, g.deletes), codec.Encode(&deletion{from, to}), nil))
	})
}

func (g *Group) write(add func(*pebble.Batch) error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.index <= g.mark {
		return
	}
	if g.batch == nil {
		g.batch = g.store.db.NewBatch()
	}
	g.batchMark = g.index
	if err := add(g.batch); err != nil {
		g.store.fail(err)
	}
}

// Commit commits the writes so far, though not durably, and returns the mark.
// It may be called only between entries.
func (g *Group) Commit() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.batch != nil {
		_ = g.commit(g.batch, g.batchMark) // the Store reports a failure
		g.batch = nil
	}
	return g.mark
}

// Abandon discards the writes since the last Commit, which the log can make again.
func (g *Group) Abandon() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.batch != nil {
		_ = g.batch.Close() // it fails only when closed twice
		g.batch = nil
	}
}

// Mark returns the last committed entry that wrote. Any goroutine may call it.
func (g *Group) Mark() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.mark
}

// Clear empties the archive of a replica that has left this node.
func (g *Group) Clear() error {
	g.Commit()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.index = 0
	return g.reset(0)
}

// reset leaves nothing but a mark, with a gap up to it.
func (g *Group) reset(mark uint64) error {
	g.clears++
	g.gap.Store(mark)
	batch := g.store.db.NewBatch()
	from, to := g.keys.bounds()
	if err := batch.DeleteRange(from, to, nil); err != nil {
		return err
	}
	return g.commit(batch, mark)
}

// commit applies and closes a batch, and moves the mark with it.
func (g *Group) commit(batch *pebble.Batch, mark uint64) error {
	err := batch.Set(g.keys.mark(), encodeMark(mark, g.gap.Load()), nil)
	if err == nil {
		err = g.store.Err() // nothing may follow a write that was lost
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err = errors.Join(err, batch.Close()); err != nil {
		g.store.fail(err)
		return err
	}
	g.mark = mark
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
	g.mark = mark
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

// Scan implements fsm.Archive.
func (g *Group) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(from, to) >= 0 {
		return nil
	}
	g.Commit()
	if err := g.store.Err(); err != nil {
		return err
	}
	if !g.Complete() {
		return ErrIncomplete
	}
	iter, err := g.store.db.NewIter(&pebble.IterOptions{LowerBound: g.keys.bound(nil, from), UpperBound: g.keys.bound(nil, to)})
	if err != nil {
		return err
	}
	var key, previous []byte
	for valid, first := iter.First(), true; valid; valid, first = iter.Next(), false {
		key, previous = appendStateMachineKey(previous[:0], iter.Key()), key
		if !first && bytes.Equal(key, previous) {
			continue // an older version
		}
		value, err := iter.ValueAndErr()
		if err != nil || !visit(key, value) {
			break // Close returns the error
		}
	}
	return g.store.readEnded(iter.Close())
}
