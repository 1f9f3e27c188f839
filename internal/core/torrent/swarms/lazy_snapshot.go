package swarms

import (
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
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
// the first still needs, so that one which was given up costs nothing for long.
func (s *Store) LazySnapshot(codeHead func(*codec.Coder)) iter.Seq[[]byte] {
	q := s.sweepQueue
	f := &shardSnapshot{
		counters: s.Counters, level: uint8(s.Policy.FeatureLevel()), out: codec.NewLazySnapshotter(),
		swarms: make([]swarmSnapshot, 0, len(s.unpacked)), queue: q, next: q.first, end: q.end, changed: map[rowNumber][]byte{},
	}
	codeHead(&f.out.Coder)
	codec.Len(&f.out.Coder, q.len())
	for sw := range s.Unpacked() {
		if sw.snapshotted != nil {
			release(&sw.snapshotted.earlier)
		}
		f.swarms = append(f.swarms, swarmSnapshot{shard: f, swarm: sw, row: sw.row, records: int32(len(sw.peers)), earlier: sw.snapshotted})
		sw.snapshotted = &f.swarms[len(f.swarms)-1]
	}
	if len(q.snapshots) == 2 {
		for n := range q.all() {
			q.snapshots[0].preservePacked(n)
		}
		q.snapshots = slices.Delete(q.snapshots, 0, 1)
	}
	q.snapshots = append(q.snapshots, f)
	return f.writePieces
}

// shardSnapshot is a snapshot in the making.
type shardSnapshot struct {
	counters *counters // not a later one, if the shard is restored meanwhile
	level    uint8
	out      *codec.LazySnapshotter
	swarms   []swarmSnapshot // those that were unpacked
	// Of the packed swarms in the queue's rows from next up to end, changed has those that may no longer be as they were.
	queue     *swarmQueue
	next, end rowNumber
	changed   map[rowNumber][]byte
}

// swarmSnapshot is the part of a swarm that a snapshot has yet to yield.
type swarmSnapshot struct {
	shard *shardSnapshot
	swarm *Swarm
	// earlier is the same for the snapshot before, if that still needs the swarm.
	earlier *swarmSnapshot
	// head is all but the records, once that was about to change.
	head        *codec.LazySnapshotter
	headYielded bool
	row         rowNumber
	// Of the records from next up to records, changed has those that are no longer as they were.
	next, records int32
	changed       map[int32][]byte
}

func (f *shardSnapshot) writePieces(yield func([]byte) bool) {
	wanted := f.out.WritePieces(yield)
	for i := range f.swarms {
		snapshotted := &f.swarms[i]
		wanted = wanted && f.writePacked(snapshotted.row, yield) && snapshotted.writePieces(yield)
		f.next = snapshotted.row + 1
		for link := &snapshotted.swarm.snapshotted; *link != nil; link = &(*link).earlier {
			if *link == snapshotted {
				*link = snapshotted.earlier
				break
			}
		}
		*snapshotted = swarmSnapshot{}
	}
	if wanted {
		f.writePacked(f.end, yield)
	}
	f.queue.snapshots = slices.DeleteFunc(f.queue.snapshots, func(other *shardSnapshot) bool { return other == f })
}

// writePacked yields the swarms up to a row.
func (f *shardSnapshot) writePacked(until rowNumber, yield func([]byte) bool) bool {
	for c := &f.out.Coder; f.next != until; {
		if encoded, ok := f.changed[f.next]; ok {
			codec.Fixed(c, encoded)
		} else {
			r := f.queue.row(f.next)
			r.hash.Code(c)
			codec.Fixed(c, f.queue.encoding(r))
		}
		f.next++
		if full := len(c.Buffer()) >= packedBytesPerPiece; (full || f.next == until) && !f.out.WritePieces(yield) {
			return false
		}
	}
	return true
}

// preservePacked comes before a command unpacks a swarm.
func (f *shardSnapshot) preservePacked(n rowNumber) {
	awaited := n-f.next < f.end-f.next
	if r := f.queue.row(n); awaited && !r.unpacked && f.changed[n] == nil {
		f.changed[n] = slices.Concat(r.hash[:], f.queue.encoding(r))
	}
}

func (f *swarmSnapshot) writePieces(yield func([]byte) bool) bool {
	out := f.shard.out
	f.headYielded = true
	if f.head == nil {
		f.swarm.codeHead(&out.Coder)
	} else if !f.head.WritePieces(yield) {
		return false
	}
	codec.Len(&out.Coder, int(f.records))
	for f.next < f.records {
		if encoded, ok := f.changed[f.next]; ok {
			codec.Fixed(&out.Coder, encoded)
		} else {
			f.swarm.peers[f.next].code(&out.Coder, f.shard.counters)
		}
		f.next++
		if f.next%recordsPerPiece == 0 && !out.WritePieces(yield) {
			return false
		}
	}
	return out.WritePieces(yield)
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
		f.swarm.codeHead(&f.head.Coder)
	}
}

// Edit returns a record that is about to change.
func (sw *Swarm) Edit(i int32) *Peer {
	sw.contacts.forget(i)
	for f := sw.snapshotted; f != nil; f = f.earlier {
		f.preserveRecord(i)
	}
	return &sw.peers[i]
}

func (f *swarmSnapshot) preserveRecord(i int32) {
	if i < f.next || i >= f.records || f.changed[i] != nil {
		return
	}
	if f.changed == nil {
		f.changed = map[int32][]byte{}
	}
	c := codec.Encoder(make([]byte, 0, recordBytesUsual))
	c.SetLevel(f.shard.level)
	f.swarm.peers[i].code(&c, f.shard.counters)
	f.changed[i] = c.Buffer()
}

// recordBytesUsual holds the encoding of most records.
const recordBytesUsual = 160

// Release preserves all of a swarm, which may then change in any way.
func (sw *Swarm) Release() { release(&sw.snapshotted) }

// release does that for the snapshots from link on.
func release(link **swarmSnapshot) {
	for f := *link; f != nil; f = f.earlier {
		f.preserveHead()
		for i := f.next; i < f.records; i++ {
			f.preserveRecord(i)
		}
	}
	*link = nil
}
