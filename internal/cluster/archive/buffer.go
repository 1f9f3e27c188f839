package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
)

// buffer holds a group's latest writes, in the order in which they were made.
//
// History is keyed by member and by torrent, so it comes in random order. In Pebble's memtable, a skip list,
// each such key would cost dozens of cache misses. And since all groups share that table, each group's
// snapshot would flush a sliver of every other's keys, for compactions to merge again and again.
type buffer struct {
	writes []write
	// heads has each write's, apart so that a search reads little memory.
	heads []head
	// committed is how many of the writes belong to entries that have ended.
	committed int
	deletes   int // among all writes
	bytes     int
	slab      arena.Slab
}

// write is a key and its value, or the two ends of a range to delete. Its bytes never change.
type write struct {
	data []byte
	// rest, unless it is nil, is the end of a long value, and is shared with the machine.
	rest     *[]byte
	index    uint64 // of its entry
	keyBytes uint32
	// nthDelete counts the ranges that its entry has deleted, and is zero for a key.
	nthDelete uint32
}

func (w *write) key() []byte { return w.data[:w.keyBytes] }

func (w *write) parts() (start, rest []byte) {
	if w.rest != nil {
		rest = *w.rest
	}
	return w.data[w.keyBytes:], rest
}

// value joins the parts.
func (w *write) value() []byte {
	start, rest := w.parts()
	return append(slices.Clip(start), rest...)
}

// sharedBytesMin is copied in some microseconds.
const sharedBytesMin = 64 << 10

// writeBytes is about what a write takes beside its data, here and in a batch.
const writeBytes = 64

// head is the start of a key, padded with zeros. Keys whose heads differ compare as those do.
type head struct{ high, low uint64 }

func headOf(key []byte) head {
	var padded [16]byte
	copy(padded[:], key)
	return head{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

func (h head) less(other head) bool {
	return h.high < other.high || h.high == other.high && h.low < other.low
}

func (b *buffer) add(key, value, rest []byte, index uint64, nthDelete uint32) {
	w := write{index: index, keyBytes: uint32(len(key)), nthDelete: nthDelete}
	if len(rest) >= sharedBytesMin {
		w.rest, rest = new(rest), nil
	}
	w.data = b.slab.Join(key, value, rest)
	if n := len(b.writes); n == cap(b.writes) { // doubling, since append would copy a long list five times
		b.writes, b.heads = slices.Grow(b.writes, n), slices.Grow(b.heads, n)
	}
	b.writes, b.heads = append(b.writes, w), append(b.heads, headOf(key))
	b.count(b.writes[len(b.writes)-1:], 1)
}

func (b *buffer) count(writes []write, sign int) {
	for i := range writes {
		_, rest := writes[i].parts()
		b.bytes += sign * (len(writes[i].data) + len(rest) + writeBytes)
		b.deletes += sign * int(min(writes[i].nthDelete, 1))
	}
}

// abandon drops the writes that are not committed.
func (b *buffer) abandon() {
	b.count(b.writes[b.committed:], -1)
	b.writes, b.heads = slices.Delete(b.writes, b.committed, len(b.writes)), b.heads[:b.committed]
}

// drop removes the first so many of the committed writes.
func (b *buffer) drop(n int) {
	b.count(b.writes[:n], -1)
	b.writes, b.heads, b.committed = slices.Delete(b.writes, 0, n), slices.Delete(b.heads, 0, n), b.committed-n
	if cap(b.writes) > writesKeptMin+4*n { // a burst is over
		b.writes, b.heads = append([]write(nil), b.writes...), append([]head(nil), b.heads...)
	}
}

// writesKeptMin is chosen.
const writesKeptMin = 256

// place is a write's position in a buffer, with its head.
type place struct {
	head
	position int
}

// inOrder returns the positions of the writes as their stored keys sort, except that none passes a delete.
// Of two writes of one stored key, the later stays later.
func inOrder(writes []write, heads []head, pause func()) []place {
	const comparisonsPerPause = 2048
	comparisons := 0
	compare := func(a, b place) int {
		if comparisons++; comparisons%comparisonsPerPause == 0 {
			pause()
		}
		switch {
		case a.less(b.head):
			return -1
		case a.head != b.head:
			return 1
		}
		v, w := &writes[a.position], &writes[b.position]
		return cmp.Or(bytes.Compare(v.key(), w.key()), cmp.Compare(w.index, v.index), a.position-b.position)
	}
	places, start := make([]place, len(writes)), 0
	for i := range writes {
		if places[i] = (place{heads[i], i}); writes[i].nthDelete > 0 {
			slices.SortFunc(places[start:i], compare)
			start = i + 1
		}
	}
	slices.SortFunc(places[start:], compare)
	return places
}
