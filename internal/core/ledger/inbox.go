package ledger

import (
	"bytes"
	"cmp"
	"container/heap"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// inbox is a reorder buffer of the findings that were delivered and are not yet judged.
type inbox struct {
	// pages counts the commands that have judged some, so that a repeat does nothing.
	pages   uint64
	waiting arrivals
	// putOff has a section of its own.
	putOff putOff
}

func (b *inbox) Code(c *codec.Coder) {
	codec.Uint(c, &b.pages)
	codec.Slice(c, (*[]arrival)(&b.waiting))
}

func (b *inbox) add(f *evidence.Finding, atMs, siteIDChangedMs int64) {
	a := arrival{atMs: atMs, siteIDChangedMs: siteIDChangedMs, encoded: codec.Encode(f)}
	a.index(f)
	heap.Push(&b.waiting, a)
}

// hasThrough reports whether a finding waits whose window began by startMs.
func (b *inbox) hasThrough(startMs int64) bool {
	return b.waiting.hasThrough(startMs) || b.putOff.waiting.hasThrough(startMs)
}

func (b *inbox) len() int { return len(b.waiting) + len(b.putOff.waiting) }

// takeThrough removes the first of those that are not put off, in order.
func (b *inbox) takeThrough(startMs int64, most int) (page []arrival) {
	for len(page) < most && b.waiting.hasThrough(startMs) {
		page = append(page, heap.Pop(&b.waiting).(arrival))
	}
	return page
}

func (b *inbox) putBack(page []arrival) {
	for _, a := range page {
		heap.Push(&b.waiting, a)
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
	startMs int64
	hash    model.InfoHash
	member  model.MemberID
}

func (a *arrival) Code(c *codec.Coder) {
	codec.Int(c, &a.atMs)
	codec.Int(c, &a.siteIDChangedMs)
	if codec.Bytes(c, &a.encoded); c.Decoding() {
		var f evidence.Finding
		if err := codec.Decode(a.encoded, &f); err != nil {
			c.Fail("a waiting finding: %v", err)
		}
		a.index(&f)
	}
}

func (a *arrival) index(f *evidence.Finding) {
	a.startMs, a.hash, a.member = f.WindowStartMs, f.InfoHash, f.Member
}

func (a *arrival) finding() (f evidence.Finding) {
	if err := codec.Decode(a.encoded, &f); err != nil {
		panic(err) // it was decoded before it entered
	}
	return f
}

// arrivals implements heap.Interface. Its order depends on nothing but the findings.
type arrivals []arrival

func (h arrivals) hasThrough(startMs int64) bool { return len(h) > 0 && h[0].startMs <= startMs }

func (h *arrivals) keepOnly(keeps func(model.MemberID) bool) {
	*h = slices.DeleteFunc(*h, func(a arrival) bool { return !keeps(a.member) })
	heap.Init(h)
}

func (h arrivals) Len() int      { return len(h) }
func (h arrivals) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *arrivals) Push(a any)   { *h = append(*h, a.(arrival)) }

func (h arrivals) Less(i, j int) bool {
	a, b := &h[i], &h[j]
	if order := cmp.Or(cmp.Compare(a.startMs, b.startMs), a.hash.Compare(b.hash), cmp.Compare(a.member, b.member)); order != 0 {
		return order < 0
	}
	return bytes.Compare(a.encoded, b.encoded) < 0
}

func (h *arrivals) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	if *h = slices.Delete(*h, last, last+1); last == 0 {
		*h = nil
	}
	return a
}
