package ledger

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// inbox is a reorder buffer of the findings that were delivered and are not yet judged.
type inbox struct {
	// pages counts the commands that have judged some, so that a repeat does nothing.
	pages   uint64
	waiting arrivals
	// putOff and rows have sections of their own.
	putOff putOff
	rows   storedRows
	slab   arena.Slab
}

func (b *inbox) code(c *codec.Coder, pause pause) {
	codec.Uint(c, &b.pages)
	codec.SliceOf(c, (*[]arrival)(&b.waiting), func(c *codec.Coder, a *arrival) {
		pause.call()
		a.Code(c)
	})
}

func (b *inbox) add(f *evidence.Finding, encoded []byte, atMs, siteIDChangedMs int64) {
	a := arrival{atMs: atMs, siteIDChangedMs: siteIDChangedMs, encoded: b.slab.Clone(encoded)}
	a.index(f)
	b.waiting.push(&a)
}

// hasThrough reports whether a finding waits whose window began by startMs.
func (b *inbox) hasThrough(startMs int64) bool {
	return b.waiting.hasThrough(startMs) || b.putOff.waiting.hasThrough(startMs)
}

func (b *inbox) len() int { return len(b.waiting) + len(b.putOff.waiting) }

func (b *inbox) putBack(page []arrival) {
	for i := range page {
		b.waiting.push(&page[i])
	}
}

// all has every finding that waits.
func (b *inbox) all() []arrivals { return []arrivals{b.waiting, b.putOff.waiting} }

// earliestOf returns the one that has waited longest. If none waits, its time is the last of all.
func earliestOf(lists []arrivals) arrival {
	earliest := arrival{atMs: math.MaxInt64}
	for _, list := range lists {
		for i := range list {
			if list[i].atMs < earliest.atMs {
				earliest = list[i]
			}
		}
	}
	return earliest
}

// lastStartOf returns the start of their last window that began by a time.
func lastStartOf(lists []arrivals, throughMs int64) (startMs int64) {
	for _, list := range lists {
		for i := range list {
			if list[i].startMs <= throughMs {
				startMs = max(startMs, list[i].startMs)
			}
		}
	}
	return startMs
}

func (b *inbox) earliest() arrival { return earliestOf(b.all()) }

func (b *inbox) keepOnly(keeps func(model.MemberID) bool) {
	b.waiting.keepOnly(keeps)
	b.putOff.keepOnly(keeps)
}

// arrival is a delivered finding. It is kept encoded, which takes a fraction of the memory.
type arrival struct {
	atMs            int64
	siteIDChangedMs int64
	encoded         []byte

	// These repeat the finding's.
	startMs   int64
	member    model.MemberID
	hash      model.InfoHash
	hasTrials bool

	// row is set if this only stands in for one. It then has no encoding, the row's earliest time, and the place of its first finding.
	row rowName
}

func (a *arrival) isStandIn() bool { return len(a.encoded) == 0 }

func (a *arrival) Code(c *codec.Coder) {
	codec.Int(c, &a.atMs)
	codec.Int(c, &a.siteIDChangedMs)
	if codec.Bytes(c, &a.encoded); a.isStandIn() {
		a.row.Code(c)
		codec.Int(c, &a.startMs)
		a.member.Code(c)
		a.hash.Code(c)
	} else if c.Decoding() {
		var f evidence.Finding
		if err := codec.Decode(a.encoded, &f); err != nil {
			c.Fail("a waiting finding: %v", err)
		}
		a.index(&f)
	}
}

func (a *arrival) index(f *evidence.Finding) {
	a.startMs, a.hash, a.member, a.hasTrials = f.WindowStartMs, f.InfoHash, f.Member, len(f.Trials) > 0
}

func (a *arrival) finding() (f evidence.Finding) {
	a.decode(new(codec.Coder), &f)
	return f
}

// decode is finding into used memory.
func (a *arrival) decode(c *codec.Coder, f *evidence.Finding) {
	*c = codec.Decoder(a.encoded)
	f.Refill(c)
	mustDecode(c, "a waiting finding")
}

// arrivals is a binary heap, whose order depends on nothing but the findings. Snapshots have it as it
// lies in memory, so each item must go where container/heap would put it. That package allocates for each.
type arrivals []arrival

// arrivalsKeptMax is the room that an empty heap keeps for the next window. It is chosen, and takes 1.3 MiB.
const arrivalsKeptMax = 1 << 14

func (h arrivals) hasThrough(startMs int64) bool { return len(h) > 0 && h[0].startMs <= startMs }

func (h *arrivals) keepOnly(keeps func(model.MemberID) bool) {
	*h = slices.DeleteFunc(*h, func(a arrival) bool { return !a.isStandIn() && !keeps(a.member) })
	for i := len(*h)/2 - 1; i >= 0; i-- {
		h.sink(i, (*h)[i])
	}
}

func (a *arrival) before(b *arrival) bool {
	switch {
	case a.startMs != b.startMs:
		return a.startMs < b.startMs
	case binary.BigEndian.Uint64(a.hash[:]) != binary.BigEndian.Uint64(b.hash[:]):
		return binary.BigEndian.Uint64(a.hash[:]) < binary.BigEndian.Uint64(b.hash[:])
	case a.hash != b.hash:
		return a.hash.Compare(b.hash) < 0
	case a.member != b.member:
		return a.member < b.member
	}
	return bytes.Compare(a.encoded, b.encoded) < 0
}

func (h *arrivals) push(a *arrival) {
	i := len(*h)
	if i == cap(*h) {
		*h = slices.Grow(*h, i+1)
	}
	heap := append(*h, *a)
	for ; i > 0 && a.before(&heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i], *h = *a, heap
}

func (h *arrivals) pop() arrival {
	n := len(*h) - 1
	first, last := (*h)[0], (*h)[n]
	if *h = slices.Delete(*h, n, n+1); n > 0 {
		h.sink(0, last)
	} else if cap(*h) > arrivalsKeptMax {
		*h = nil
	}
	return first
}

// sink puts an arrival at or below a place that is free.
func (h arrivals) sink(i int, a arrival) {
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&a) {
			break
		}
		h[i] = h[child]
	}
	h[i] = a
}
