package archive

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// A spill passes a group's committed writes on to Pebble, sorted and with their mark, as one batch. Pebble
// flushes a large batch as it is, so it becomes one table that holds no other group's keys.
const (
	// A buffer is spilled in the background from spillBytes on. From spillsBehindMax times that on, its machine waits.
	spillBytes, spillsBehindMax = 8 << 20, 8
	// While all buffers together have more than storeBufferBytes, each is spilled from crowdedSpillBytes on.
	storeBufferBytes, crowdedSpillBytes = 64 << 20, 1 << 20

	// A spill of fewer writes takes about a slice, and does not wait for the lane.
	laneWritesMin  = 1024
	writesPerPause = 128
)

// spillIfFull follows a Commit, which has left so many bytes in the buffer.
func (g *Group) spillIfFull(bytes int) {
	switch crowded := bytes >= crowdedSpillBytes && g.store.bufferedBytes.Load() > storeBufferBytes; {
	case bytes < g.store.spillBytes && !crowded:
	case bytes >= spillsBehindMax*g.store.spillBytes:
		_ = g.spill(nil) // the Store reports a failure
	default:
		g.startSpill()
	}
}

func (g *Group) startSpill() {
	switch {
	case g.store.mode == Stepped:
		_ = g.spill(nil)
	case g.spillStarted.CompareAndSwap(false, true):
		g.store.spills.Go(func() {
			defer g.spillStarted.Store(false)
			_ = g.spillInLane()
		})
	}
}

func (g *Group) spillInLane() error {
	return g.spill(&yield.Turn{Work: yield.Flushing, Due: time.Now().Add(flushDue)})
}

// spill may run beside the machine. turn is nil if the caller cannot wait for the lane.
func (g *Group) spill(turn *yield.Turn) error {
	g.storing.Lock()
	defer g.storing.Unlock()
	g.mu.Lock()
	n, mark, bytes := g.buffer.committed, g.mark, g.buffer.bytes
	writes, heads := g.buffer.writes[:n], g.buffer.heads[:n] // only the holder of storing moves these
	g.mu.Unlock()
	if n == 0 {
		return g.store.Err()
	}
	pause := func() {}
	if turn != nil && n >= laneWritesMin {
		turn.Begin()
		defer turn.End()
		pause = turn.Pause
	}
	// NewBatchWithSize would round up to a power of two, which nearly doubles a full buffer's.
	batch := g.store.db.NewBatch()
	err := batch.SetRepr(make([]byte, batchrepr.HeaderLen, batchrepr.HeaderLen+bytes))
	var key []byte
	places := inOrder(writes, heads, pause)
	for i, place := range places {
		if i%writesPerPause == 0 {
			pause()
			g.fetched += prefetch(writes, places[i:min(i+writesPerPause, n)])
		}
		if w := &writes[place.position]; w.nthDelete > 0 {
			err = errors.Join(err, g.addDelete(batch, w))
		} else {
			key = g.keys.data(key[:0], w.key(), w.index)
			err = errors.Join(err, addPut(batch, key, w))
		}
	}
	if err != nil {
		g.store.fail(err)
	}
	pause()
	err = g.commit(batch, mark)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.buffer.drop(n)
	g.countBuffer()
	return err
}

func addPut(batch *pebble.Batch, key []byte, w *write) error {
	start, rest := w.parts()
	op := batch.SetDeferred(len(key), len(start)+len(rest))
	copy(op.Key, key)
	copy(op.Value[copy(op.Value, start):], rest)
	return op.Finish()
}

// prefetch reads some writes in two short loops, so that their cache misses overlap.
func prefetch(writes []write, places []place) (fetched int) {
	for _, place := range places {
		fetched += len(writes[place.position].data)
	}
	for _, place := range places {
		if data := writes[place.position].data; len(data) > 0 {
			fetched += int(data[0] + data[len(data)-1])
		}
	}
	return fetched
}

func (g *Group) addDelete(batch *pebble.Batch, w *write) error {
	return errors.Join(
		batch.DeleteRange(g.keys.bound(nil, w.key()), g.keys.bound(nil, w.value()), nil),
		batch.Set(g.keys.journal(w.index, w.nthDelete), codec.Encode(&deletion{w.key(), w.value()}), nil))
}

// countBuffer brings the Store's sum up to date. The caller holds mu.
func (g *Group) countBuffer() {
	g.store.bufferedBytes.Add(int64(g.buffer.bytes - g.countedBytes))
	g.countedBytes = g.buffer.bytes
}

// Flush makes durable what this group has committed. Any goroutine may call it.
func (g *Group) Flush() error {
	if err := g.spillInLane(); err != nil {
		return g.store.Err()
	}
	return g.store.flush()
}
