package ledger

import (
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// portion is a part of a hold's bytes by which they can be taken.
type portion uint8

const (
	anyBytes portion = iota
	backedBytes
	excusedBytes
	portions
)

func (h *hold) portion(p portion) int64 { return [portions]int64{h.bytes, h.backed, h.excused}[p] }

// book is a holdList with sums and an index, so that a step costs what it moves and not what the member holds.
//
// Emptied holds stay in place until they are half of the list. No result and no snapshot depends on them, or on
// whether the index was kept or made anew. A list has at most holdsMax holds, and one more for each torrent, site id and multiplier.
type book struct {
	list    holdList
	emptied int
	sums    [portions]int64
	// first has, for each portion, a position before which no hold has any.
	first     [portions]int
	weighted  wideSum                  // the worth of all holds
	byTorrent map[model.InfoHash][]int // nil for a short list
}

func bookOf(list holdList) *book {
	b := &book{list: list}
	if len(list) > holdsMax {
		b.byTorrent = map[model.InfoHash][]int{}
	}
	for i := range list {
		b.enter(i)
	}
	return b
}

// enter adds the hold at a new position to the sums and the index.
func (b *book) enter(i int) {
	if b.count(i); b.byTorrent != nil {
		b.byTorrent[b.list[i].hash] = append(b.byTorrent[b.list[i].hash], i)
	}
}

func (b *book) count(i int) {
	h := &b.list[i]
	for p := range portions {
		if b.sums[p] += h.portion(p); h.portion(p) > 0 {
			b.first[p] = min(b.first[p], i)
		}
	}
	if b.weighted.add(h.weighted); h.bytes == 0 {
		b.emptied++
	}
}

// edit changes a hold that is not empty.
func (b *book) edit(i int, change func(*hold)) {
	h := &b.list[i]
	for p := range portions {
		b.sums[p] -= h.portion(p)
	}
	b.weighted.add(-h.weighted)
	change(h)
	b.count(i)
}

func (b *book) bytes() int64 { return b.sums[anyBytes] }

func (b *book) worth() int64 { return b.weighted.amount() }

// all yields the positions of the holds, oldest first.
func (b *book) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := b.first[anyBytes]; i < len(b.list); i++ {
			if b.list[i].bytes > 0 && !yield(i) {
				return
			}
		}
	}
}

// of returns the positions of one torrent's holds, oldest first.
func (b *book) of(hash model.InfoHash) (positions []int) {
	candidates := b.all()
	if b.byTorrent != nil {
		candidates = slices.Values(b.byTorrent[hash])
	}
	for i := range candidates {
		if b.list[i].hash == hash && b.list[i].bytes > 0 {
			positions = append(positions, i)
		}
	}
	return positions
}

// ofWindow is of for one window.
func (b *book) ofWindow(hash model.InfoHash, windowMs int64) []int {
	return slices.DeleteFunc(b.of(hash), func(i int) bool { return b.list[i].windowMs != windowMs })
}

// take removes up to so many bytes of a portion, oldest first, and appends them to taken.
func (b *book) take(taken holdList, bytes int64, p portion) holdList {
	for bytes = min(bytes, b.sums[p]); bytes > 0; {
		if has := b.list[b.first[p]].portion(p); has == 0 {
			b.first[p]++
		} else {
			taken = append(taken, b.split(b.first[p], min(bytes, has)))
			bytes -= min(bytes, has)
		}
	}
	return taken
}

func (b *book) split(i int, bytes int64) (part hold) {
	b.edit(i, func(h *hold) { part = h.split(bytes) })
	return part
}

// add appends a hold. In a long list it joins the latest one of its torrent and multiplier, if it can.
func (b *book) add(added hold, keepsLater bool) {
	if added.bytes == 0 {
		return
	}
	if len(b.list)-b.emptied >= holdsMax {
		for _, i := range slices.Backward(b.of(added.hash)) {
			if b.list[i].canAbsorb(&added) {
				b.edit(i, func(h *hold) { h.absorb(&added, keepsLater) })
				return
			}
		}
	}
	b.list = append(b.list, added)
	if b.enter(len(b.list) - 1); b.byTorrent == nil && len(b.list) > 2*holdsMax {
		*b = *bookOf(b.live())
	}
}

// live removes the emptied holds, which spoils the book.
func (b *book) live() holdList {
	return slices.DeleteFunc(b.list, func(h hold) bool { return h.bytes == 0 })
}

// close returns the list to store, and the book if that is worth keeping.
func (b *book) close() (holdList, *book) {
	if b.byTorrent == nil || 2*b.emptied > len(b.list) {
		return b.live(), nil
	}
	return b.list, b
}

// canAbsorb is false if the site id has changed since either hold's window.
func (h *hold) canAbsorb(other *hold) bool {
	changedMs := max(h.siteIDChangedMs, other.siteIDChangedMs)
	return h.percent() == other.percent() && (changedMs == 0 || changedMs < min(h.windowMs, other.windowMs))
}

// absorb keeps one window, by which the feed finds the site id, and late backing its bytes. It is the later one under
// model.MergedHoldsKeepTheLaterWindow, and otherwise the larger hold's.
func (h *hold) absorb(other *hold, keepsLater bool) {
	if h.absorbReason(other); keepsLater {
		h.windowMs = max(h.windowMs, other.windowMs)
	} else if other.bytes > h.bytes {
		h.windowMs = other.windowMs
	}
	h.bytes, h.weighted = h.bytes+other.bytes, model.Add(h.weighted, other.weighted)
	h.backed, h.excused, h.siteIDChangedMs = h.backed+other.backed, h.excused+other.excused, max(h.siteIDChangedMs, other.siteIDChangedMs)
}
