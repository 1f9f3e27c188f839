package torrent

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// recordsPerPiece keeps a piece of a frozen swarm to a fraction of a millisecond.
const recordsPerPiece = 64

// Freeze implements fsm.Freezer.
//
// It copies no swarm. The pieces are encoded from the live state, and a command
// that is about to change something not yet encoded sets its encoding aside first.
// So every change to a swarm must follow its preserve, and every change to a record
// must go through edit. TestAFrozenShardIgnoresEachCommand holds them to that.
//
// Two snapshots may be under way, as when a backup meets one. A third sets aside all that
// the first still needs, so that one which was given up costs nothing for long.
func (s *Shard) Freeze() iter.Seq[[]byte] {
	f := &frozenShard{
		counters: s.counters, level: uint8(s.policy.FeatureLevel()), out: codec.NewFreezer(), swarms: make([]frozenSwarm, len(s.sweepQueue)),
	}
	s.codeHead(&f.out.Coder)
	codec.Len(&f.out.Coder, len(s.sweepQueue))
	for i, sw := range s.sweepQueue {
		if sw.frozen != nil {
			release(&sw.frozen.earlier)
		}
		f.swarms[i] = frozenSwarm{shard: f, swarm: sw, records: int32(len(sw.peers)), earlier: sw.frozen}
		sw.frozen = &f.swarms[i]
	}
	return f.writePieces
}

// frozenShard is a snapshot in the making.
type frozenShard struct {
	counters *counters // not a later one, if the shard is restored meanwhile
	level    uint8
	out      *codec.Freezer
	swarms   []frozenSwarm
}

// frozenSwarm is the part of a swarm that a snapshot has yet to yield.
type frozenSwarm struct {
	shard *frozenShard
	swarm *swarm
	// earlier is the same for the snapshot before, if that still needs the swarm.
	earlier *frozenSwarm
	// head is all but the records, once that was about to change.
	head        *codec.Freezer
	headYielded bool
	// Of the records from next up to records, changed has those that are no longer as they were.
	next, records int32
	changed       map[int32][]byte
}

func (f *frozenShard) writePieces(yield func([]byte) bool) {
	wanted := f.out.WritePieces(yield)
	for i := range f.swarms {
		frozen := &f.swarms[i]
		wanted = wanted && frozen.writePieces(yield)
		for link := &frozen.swarm.frozen; *link != nil; link = &(*link).earlier {
			if *link == frozen {
				*link = frozen.earlier
				break
			}
		}
		*frozen = frozenSwarm{}
	}
}

func (f *frozenSwarm) writePieces(yield func([]byte) bool) bool {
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

// preserve comes before any change to a swarm or its buffer. New records need no more.
func (sw *swarm) preserve() {
	for f := sw.frozen; f != nil; f = f.earlier {
		f.preserveHead()
	}
}

func (f *frozenSwarm) preserveHead() {
	if f.head == nil && !f.headYielded {
		f.head = codec.NewFreezer()
		f.head.SetLevel(f.shard.level)
		f.swarm.codeHead(&f.head.Coder)
	}
}

// edit returns a record that is about to change.
func (sw *swarm) edit(i int32) *peer {
	sw.contacts.forget(i)
	for f := sw.frozen; f != nil; f = f.earlier {
		f.preserveRecord(i)
	}
	return &sw.peers[i]
}

func (f *frozenSwarm) preserveRecord(i int32) {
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

// release preserves all of a swarm, which may then change in any way.
func (sw *swarm) release() { release(&sw.frozen) }

// release does that for the snapshots from link on.
func release(link **frozenSwarm) {
	for f := *link; f != nil; f = f.earlier {
		f.preserveHead()
		for i := f.next; i < f.records; i++ {
			f.preserveRecord(i)
		}
	}
	*link = nil
}
