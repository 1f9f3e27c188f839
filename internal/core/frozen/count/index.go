package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Index spares a long history's searches from reading all of it. It cuts the entries into
// blocks with a Bloom filter each, and a search reads only the blocks that may answer it.
// It is derived from the history as searches need it, and changes no result.
type Index struct {
	seed      uint64
	blocks    []block // oldest first, from the history's first entry on
	oldestKey uint32
}

// NewIndex returns an empty Index. A client that knew the seed could defeat the filters.
func NewIndex(seed uint64) *Index { return &Index{seed: seed} }

// UseIndex comes after Decode. An Index must see every change of its Record, and no other Record.
func (r *Record) UseIndex(index *Index) { r.history.index = index }

// The sizes are derived: with three items for each entry, one search in 600 reads a block in vain.
const (
	blockEntries = 128
	filterWords  = 128
)

type block struct {
	next     entry // the one after its last, from which it is decoded
	from, to int
	filter   *[filterWords]uint64
}

// item is what a filter holds: four bits of one word.
type item struct{ word, bits uint64 }

func itemOf(hash uint64) item {
	return item{hash >> 24 % filterWords, 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)}
}

func (b *block) mayHold(i item) bool { return b.filter[i.word]&i.bits == i.bits }

// items returns an item for each question that a search asks.
func (x *Index) items(e *entry) (values, key, both item) {
	hash := x.seed + uint64(e.event)
	for _, n := range [...]int64{e.up, e.down, e.left} {
		hash = model.Mix(hash) + uint64(n)
	}
	hash = model.Mix(hash)
	return itemOf(hash), itemOf(model.Mix(^x.seed + uint64(e.key))), itemOf(model.Mix(hash + 1 + uint64(e.key)))
}

// reset follows a cut of the history's front.
func (x *Index) reset() {
	if x != nil {
		x.blocks = nil
	}
}

// coveredBytes returns the length of the entries that are in blocks.
func (x *Index) coveredBytes() int {
	if x == nil || len(x.blocks) == 0 {
		return 0
	}
	return x.blocks[len(x.blocks)-1].to
}

// extend makes blocks of the entries that are in none, which are so many.
func (x *Index) extend(h *history, entries int) {
	covered, known := x.coveredBytes(), len(x.blocks)
	e, rest := h.last, h.entries()[covered:]
	for range entries % blockEntries {
		rest = e.stepBack(rest)
	}
	for len(rest) > 0 {
		b := block{next: e, to: covered + len(rest), filter: new([filterWords]uint64)}
		for range blockEntries {
			rest = e.stepBack(rest)
			values, key, both := x.items(&e)
			for _, i := range [...]item{values, key, both} {
				b.filter[i.word] |= i.bits
			}
		}
		b.from = covered + len(rest)
		x.blocks = append(x.blocks, b)
	}
	slices.Reverse(x.blocks[known:])
	if known == 0 {
		x.oldestKey = e.key
	}
}

// search reads the history from its newest entry back, until it finds want under its key.
// If it does not, it returns the key of the oldest entry too.
func (h *history) search(want *entry) (known recollection, oldestKey uint32) {
	x, all, e := h.index, h.entries(), h.last
	known.note(&e, want, true)
	read := known.scan(&e, all[x.coveredBytes():], want)
	oldestKey = e.key
	if x.coveredBytes() > 0 {
		oldestKey = x.oldestKey
		values, key, both := x.items(want)
		for i := len(x.blocks) - 1; i >= 0 && !known.seenWithKey; i-- {
			b := &x.blocks[i]
			if !known.seen && b.mayHold(values) || !known.keyKnown && b.mayHold(key) || known.seen && b.mayHold(both) {
				e = b.next
				known.scan(&e, all[b.from:b.to], want)
			}
		}
	}
	if x != nil && read >= blockEntries {
		x.extend(h, countEntries(all[x.coveredBytes():]))
	}
	return known, oldestKey
}

// scan notes the entries in bytes, which come before e, and returns how many it read.
func (known *recollection) scan(e *entry, bytes []byte, want *entry) (read int) {
	for ; len(bytes) > 0 && !known.seenWithKey; read++ {
		bytes = e.stepBack(bytes)
		known.note(e, want, false)
	}
	return read
}

func countEntries(bytes []byte) (entries int) {
	for e := (entry{}); len(bytes) > 0; entries++ {
		bytes = e.stepBack(bytes)
	}
	return entries
}
