package swarms

import (
	"encoding/binary"
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// swarmQueue has a row for every swarm, the longest unswept first, and finds them by hash.
// Neither its rows nor the packed swarms hold a pointer.
type swarmQueue struct {
	// pages holds the rows from first up to end. The first page begins at a multiple of pageRows.
	pages      [][]row
	first, end rowNumber
	// index is open-addressed, and at most three quarters full. An entry is a hash's indexTag above its row's number.
	index     []uint64
	bodies    arena.Dense
	schedules [stageSealed]schedule // see at
	// snapshots are those that may still need a packed swarm as it was, oldest first.
	snapshots []*shardSnapshot
}

// rowNumber counts the rows that have joined a queue. It wraps, and differs between replicas.
type rowNumber uint32

const pageRows = 512

func (q *swarmQueue) len() int { return int(q.end - q.first) }

// row is valid until the next push.
func (q *swarmQueue) row(n rowNumber) *row {
	offset := n - q.first/pageRows*pageRows
	return &q.pages[offset/pageRows][offset%pageRows]
}

// all yields the rows in order. None may join or leave meanwhile.
func (q *swarmQueue) all() iter.Seq2[rowNumber, *row] {
	return func(yield func(rowNumber, *row) bool) {
		for n := q.first; n != q.end; n++ {
			if !yield(n, q.row(n)) {
				return
			}
		}
	}
}

// indexTag is never zero.
func indexTag(hash *model.InfoHash) uint64 {
	x := binary.LittleEndian.Uint64(hash[:]) ^ model.Mix(binary.LittleEndian.Uint64(hash[8:]))
	return model.Mix(x+uint64(binary.LittleEndian.Uint32(hash[16:])))>>32 | 1<<31
}

// probe returns the position in the index of a hash's entry, or else of a free one.
func (q *swarmQueue) probe(hash *model.InfoHash) uint64 {
	tag, mask := indexTag(hash), uint64(len(q.index)-1)
	for i := tag & mask; ; i = (i + 1) & mask {
		if entry := q.index[i]; entry == 0 || entry>>32 == tag && q.row(rowNumber(entry)).hash == *hash {
			return i
		}
	}
}

func (q *swarmQueue) find(hash *model.InfoHash) (_ rowNumber, found bool) {
	if q.index == nil {
		return 0, false
	}
	entry := q.index[q.probe(hash)]
	return rowNumber(entry), entry != 0
}

// push adds the row of a hash that has none.
func (q *swarmQueue) push(r row) rowNumber {
	if 4*(q.len()+1) > 3*len(q.index) {
		q.growIndex()
	}
	switch {
	case len(q.pages) == 0:
		q.pages = [][]row{nil}
	case q.end%pageRows == 0:
		q.pages = append(q.pages, make([]row, 0, pageRows))
	}
	q.pages[len(q.pages)-1] = append(q.pages[len(q.pages)-1], r)
	q.index[q.probe(&r.hash)] = indexTag(&r.hash)<<32 | uint64(q.end)
	if r.stage != stageNone {
		q.entryOf(&r).row = q.end
	}
	q.end++
	return q.end - 1
}

func (q *swarmQueue) growIndex() {
	old := q.index
	q.index = make([]uint64, max(8, 2*len(old)))
	mask := uint64(len(q.index) - 1)
	for _, entry := range old {
		i := entry >> 32 & mask
		for entry != 0 && q.index[i] != 0 {
			i = (i + 1) & mask
		}
		q.index[i] |= entry
	}
}

// pop takes the first row away. Its body and its entry in a schedule stay, so it must be pushed again, or have neither.
func (q *swarmQueue) pop() row {
	r, mask := *q.row(q.first), uint64(len(q.index)-1)
	// Later entries move back into the hole, unless that is before where their search begins.
	hole := q.probe(&r.hash)
	for i := (hole + 1) & mask; q.index[i] != 0; i = (i + 1) & mask {
		if (i-q.index[i]>>32)&mask >= (i-hole)&mask {
			q.index[hole], hole = q.index[i], i
		}
	}
	q.index[hole] = 0
	if q.first++; q.first%pageRows == 0 {
		q.pages[0], q.pages = nil, q.pages[1:]
	}
	return r
}

// setBody replaces a row's body, or removes it for nil.
func (q *swarmQueue) setBody(n rowNumber, body []byte) {
	moved := func(owner uint32, to arena.Slot) { q.row(rowNumber(owner)).body = to }
	if r := q.row(n); body == nil {
		q.bodies.Remove(r.body, moved)
		r.body = 0
	} else {
		r.body = q.bodies.Set(r.body, uint32(n), body, moved)
	}
}

// only returns a copy with some of the rows and no schedule, and leaves q as it is for its snapshots.
func (q *swarmQueue) only(keep func(model.InfoHash) bool) *swarmQueue {
	kept := new(swarmQueue)
	for _, r := range q.all() {
		if !keep(r.hash) {
			continue
		}
		copied := *r
		copied.body, copied.stage = 0, stageNone
		if n := kept.push(copied); r.body != 0 {
			kept.setBody(n, q.bodies.Get(r.body))
		}
	}
	return kept
}
