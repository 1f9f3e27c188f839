package swarms

import (
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// recordsPerPiece keeps a piece of a swarm's snapshot to a fraction of a millisecond.
const recordsPerPiece = 64

// packedBytesPerPiece does the same for packed swarms.
const packedBytesPerPiece = 8 << 10

// LazySnapshot yields what codeHead encodes, and then the swarms.
//
// It copies no swarm. The pieces are encoded from the live state, and a command
// that is about to change something not yet encoded sets its encoding aside first.
// So every change to a swarm must follow its preserve, and every change to a record
// must go through edit. TestALazySnapshotIgnoresEachCommand holds them to that.
//
// Two snapshots may be under way, as when a backup meets one. A third sets aside all that
// the first still needs, so that no change is preserved more than twice. One whose pieces are broken off needs nothing more.
func (s *Store) LazySnapshot(codeHead func(*codec.Coder)) iter.Seq[[]byte] {
	t := s.table
	f := &shardSnapshot{
		counters: s.Counters, level: uint8(s.Policy.FeatureLevel()), out: codec.NewLazySnapshotter(),
		table: t, queue: s.sweepQueue, done: make([]uint64, t.made/64+1), open: map[rowID]*swarmSnapshot{}, changed: map[rowID][]byte{},
	}
	archive := s.archive
	f.out.StepAside = func(work func()) { fsm.StepAside(archive, work) }
	codeHead(&f.out.Coder)
	codec.Len(&f.out.Coder, s.Len())
	for _, o := range t.objects {
		sw := o.swarm
		if sw == nil {
			continue
		}
		if sw.snapshotted != nil {
			release(&sw.snapshotted.earlier)
		}
		sw.snapshotted = &swarmSnapshot{shard: f, swarm: sw, records: len(sw.peers), end: sw.End(), earlier: sw.snapshotted}
		if f.out.AtLevel(6) && sw.isFlat(s.Counters) {
			sw.snapshotted.flat, sw.snapshotted.end = true, 0
		}
		f.open[sw.row] = sw.snapshotted
		f.passOver(sw.row)
	}
	if len(t.snapshots) == 2 {
		for _, id := range t.snapshots[0].queue {
			t.snapshots[0].preservePacked(id)
		}
		t.snapshots = slices.Delete(t.snapshots, 0, 1)
	}
	t.snapshots = append(t.snapshots, f)
	return f.writePieces
}

// shardSnapshot is a snapshot in the making.
type shardSnapshot struct {
	counters *counters // not a later one, if the shard is restored meanwhile
	level    uint8
	out      *codec.LazySnapshotter
	table    *table
	queue    []rowID // the swarms that it has yet to yield
	// done has a bit for each row that it does not need. Those of queue are then in open, or encoded in changed.
	done    []uint64
	open    map[rowID]*swarmSnapshot
	changed map[rowID][]byte
	// preserved has the open swarms' records that have changed, and record is where each is encoded first.
	preserved arena.Arena
	record    codec.Coder
}

// swarmSnapshot is the part of a swarm that a snapshot has yet to yield.
type swarmSnapshot struct {
	shard *shardSnapshot
	// swarm is nil once all of it has been preserved. After a split it belongs to another goroutine.
	swarm *Swarm
	// earlier is the same for the snapshot before, if that still needs the swarm.
	earlier *swarmSnapshot
	// head is all but the records, once that was about to change.
	head        *codec.LazySnapshotter
	headYielded bool
	// flat says that its head is all of it.
	flat    bool
	records int
	// Of the swarm's records from next up to end, changed has those that are no longer as they were. It is nil until one is.
	next, end int32
	changed   []arena.Handle
	// dropped has those that Compact has removed, under the index of the record that they come before.
	dropped map[int32][]byte
}

func (f *shardSnapshot) writePieces(yield func([]byte) bool) {
	wanted, c := f.out.WritePieces(yield), &f.out.Coder
	for step := 0; wanted && len(f.queue) > 0; step++ {
		if step%sweepAhead == 0 {
			f.table.fetchBodies(f.queue[:min(sweepAhead, len(f.queue))])
		}
		id := f.queue[0]
		f.queue = f.queue[1:]
		if f.needs(id) {
			f.table.encodePacked(c, f.table.row(id))
			f.passOver(id)
		} else if snapshotted := f.open[id]; snapshotted != nil {
			wanted = snapshotted.writePieces(yield)
			snapshotted.leave()
			delete(f.open, id)
		} else {
			codec.Fixed(c, f.changed[id])
			delete(f.changed, id)
		}
		if wanted && (len(c.Buffer()) >= packedBytesPerPiece || len(f.queue) == 0) {
			wanted = f.out.WritePieces(yield)
		}
	}
	for _, snapshotted := range f.open {
		snapshotted.leave()
	}
	f.table.snapshots = slices.DeleteFunc(f.table.snapshots, func(other *shardSnapshot) bool { return other == f })
}

func (f *shardSnapshot) needs(id rowID) bool {
	return int(id/64) < len(f.done) && f.done[id/64]>>(id%64)&1 == 0
}

func (f *shardSnapshot) passOver(id rowID) {
	if int(id/64) < len(f.done) {
		f.done[id/64] |= 1 << (id % 64)
	}
}

// preservePacked comes before a command opens, changes or removes a row.
func (t *table) preservePacked(id rowID) {
	for _, f := range t.snapshots {
		f.preservePacked(id)
	}
}

func (f *shardSnapshot) preservePacked(id rowID) {
	if f.needs(id) {
		r := f.table.row(id)
		c := codec.Encoder(make([]byte, 0, f.table.bodies.Cap(r.body)*5/4+recordBytesUsual))
		c.SetLevel(f.level)
		f.table.encodePacked(&c, r)
		f.changed[id] = c.Buffer()
		f.passOver(id)
	}
}

// leave tells the swarm that the snapshot needs it no more.
func (f *swarmSnapshot) leave() {
	if f.swarm == nil {
		return
	}
	for link := &f.swarm.snapshotted; *link != nil; link = &(*link).earlier {
		if *link == f {
			*link = f.earlier
			return
		}
	}
}

func (f *swarmSnapshot) writePieces(yield func([]byte) bool) bool {
	out := f.shard.out
	f.headYielded = true
	if f.head == nil {
		f.encodeHead(&out.Coder)
	} else if !out.WritePieces(yield) || !f.head.WritePieces(yield) {
		return false
	}
	if !f.flat {
		codec.Len(&out.Coder, f.records)
	}
	for f.next < f.end {
		if f.next%recordsPerPiece == 0 {
			f.fetchAccounts()
		}
		f.writeDropped()
		if f.hasChanged(f.next) {
			codec.Fixed(&out.Coder, f.shard.preserved.Get(f.changed[f.next]))
			f.shard.preserved.Release(f.changed[f.next])
		} else {
			f.swarm.peers[f.next].code(&out.Coder, f.shard.counters)
		}
		f.next++
		if f.next%recordsPerPiece == 0 && !out.WritePieces(yield) {
			return false
		}
	}
	f.writeDropped()
	return out.WritePieces(yield)
}

func (f *swarmSnapshot) writeDropped() {
	if encoded, found := f.dropped[f.next]; found {
		codec.Fixed(&f.shard.out.Coder, encoded)
		delete(f.dropped, f.next)
	}
}

func (f *swarmSnapshot) hasChanged(i int32) bool { return f.changed != nil && f.changed[i] != 0 }

// fetchAccounts reads those of the next piece into the cache, so that their misses overlap.
func (f *swarmSnapshot) fetchAccounts() {
	accounts, sum := f.shard.counters, byte(0)
	for i := f.next; i < min(f.next+recordsPerPiece, f.end) && accounts.V1 == nil; i++ {
		if !f.hasChanged(i) {
			sum += accounts.arena.Touch(f.swarm.peers[i].counted)
		}
	}
	f.shard.table.fetched += sum
}

func (f *swarmSnapshot) encodeHead(c *codec.Coder) {
	if f.flat {
		f.shard.table.encodeOpenFlat(c, f.swarm, f.shard.counters)
	} else {
		f.swarm.encodeHead(c)
	}
}

// Preserve comes before any change to a swarm or its buffer. New records need no more.
func (sw *Swarm) Preserve() {
	for f := sw.snapshotted; f != nil; f = f.earlier {
		f.preserveHead()
	}
}

func (f *swarmSnapshot) preserveHead() {
	if f.head == nil && !f.headYielded {
		f.head = codec.NewLazySnapshotter()
		f.head.SetLevel(f.shard.level)
		f.head.StepAside = f.shard.out.StepAside
		f.encodeHead(&f.head.Coder)
	}
}

// Edit returns a record that is about to change.
func (sw *Swarm) Edit(i int32) *Peer {
	for f := sw.snapshotted; f != nil; f = f.earlier {
		f.preserveRecord(i)
	}
	return sw.At(i)
}

func (f *swarmSnapshot) preserveRecord(i int32) {
	if f.flat {
		f.preserveHead()
	}
	if i < f.next || i >= f.end || f.hasChanged(i) {
		return
	}
	if f.changed == nil {
		f.changed = make([]arena.Handle, f.end)
	}
	c := &f.shard.record
	*c = codec.Encoder(c.Buffer()[:0])
	c.SetLevel(f.shard.level)
	f.swarm.peers[i].code(c, f.shard.counters)
	f.shard.preserved.Set(&f.changed[i], c.Buffer())
}

// renumber follows Compact, which has preserved the records that it removed.
func (f *swarmSnapshot) renumber(moved []int32) {
	next, dropped := keptBefore(moved, f.next), map[int32][]byte{}
	end := next
	for i := f.next; ; i++ {
		if earlier, found := f.dropped[i]; found {
			dropped[end] = append(dropped[end], earlier...)
		}
		switch {
		case i == f.end:
			f.next, f.end, f.dropped = next, end, dropped
			return
		case moved[i] == NoPeer:
			dropped[end] = append(dropped[end], f.shard.preserved.Get(f.changed[i])...)
			continue
		case f.changed != nil:
			f.changed[end] = f.changed[i]
		}
		end++
	}
}

// recordBytesUsual holds the encoding of most records.
const recordBytesUsual = 160

// Release preserves all of a swarm, which may then change in any way.
func (sw *Swarm) Release() { release(&sw.snapshotted) }

// release does that for the snapshots from link on.
func release(link **swarmSnapshot) {
	for f := *link; f != nil; f = f.earlier {
		f.preserveHead()
		for i := f.next; i < f.end; i++ {
			f.preserveRecord(i)
		}
		f.swarm = nil
	}
	*link = nil
}
