package window

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// History is a shard's finalized windows, in its Archive.
//
// Keys sort by the day on which a window starts, then by torrent and time. So a
// day's retention is a few range deletions, and one torrent's windows take one
// seek a day.
type History struct {
	archive fsm.Archive
	// Finalized counts the windows ever recorded.
	Finalized         int64
	firstDay, lastDay int64
	// keptFromDay is the first day that retention has not yet thinned.
	keptFromDay int64
	// pinned lists, in key order, the windows from that day on that outlive it.
	pinned []ID
	// BeganAtMs is when its shard was split off, or zero. Earlier windows may be in another shard's. Code leaves it out.
	BeganAtMs int64

	scratch []byte
	head    *evidence.HeadReader
}

// keptBytesMax is chosen. It bounds the inputs that head may keep alive, which are all but a storm's.
const keptBytesMax = 256 << 10

// NewHistory returns the empty history in archive.
func NewHistory(archive fsm.Archive) History { return History{archive: archive} }

// Code implements codec.Value.
func (h *History) Code(c *codec.Coder) {
	for _, n := range []*int64{&h.Finalized, &h.firstDay, &h.lastDay, &h.keptFromDay} {
		codec.Int(c, n)
	}
	codec.Bulk(c, &h.pinned)
}

// RowPrefix begins the key of each window.
const RowPrefix = 'w'

const keyBytes = 1 + 4 + len(model.InfoHash{}) + 4

func dayOf(atMs int64) int64 { return max(0, atMs) / model.DayMs }

func dayKey(day int64) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, keyBytes), RowPrefix), uint32(day))
}

func (id ID) key() []byte {
	return binary.BigEndian.AppendUint32(append(dayKey(dayOf(id.StartMs)), id.InfoHash[:]...), uint32(max(0, id.StartMs)%model.DayMs))
}

// put records inputs, which must never change.
func (h *History) put(id ID, digest Digest, inputs []byte) {
	day := dayOf(id.StartMs)
	if h.Finalized == 0 || day < h.firstDay && h.keptFromDay == h.firstDay {
		h.firstDay, h.keptFromDay = day, day
	}
	h.Finalized++
	h.firstDay, h.lastDay = min(h.firstDay, day), max(h.lastDay, day)
	head := h.head
	if head == nil {
		head = new(evidence.HeadReader)
	}
	_ = head.Read(inputs) // the shard encoded them itself
	// Retention may have taken the start of a late window's run, and a split may have left the window before it elsewhere.
	mayLackPrevious := day < h.keptFromDay || h.BeganAtMs != 0 && head.PreviousMs <= h.BeganAtMs
	start, rest := appendRecord(h.scratch[:0], digest, inputs, head, mayLackPrevious)
	fsm.PutShared(h.archive, id.key(), start, rest)
	if h.scratch, h.head = start, head; len(inputs) > keptBytesMax {
		h.head = nil
	}
}

// compare orders IDs as their keys are.
func (id ID) compare(other ID) int {
	return cmp.Or(cmp.Compare(dayOf(id.StartMs), dayOf(other.StartMs)), id.InfoHash.Compare(other.InfoHash),
		cmp.Compare(max(0, id.StartMs), max(0, other.StartMs)))
}

// Keep exempts windows from retention, unless that has already passed them. It
// merges them in from the end, so it takes one pass over the newer pins at most.
func (h *History) Keep(ids []ID) {
	fresh := slices.DeleteFunc(slices.Clone(ids), func(id ID) bool {
		_, found := slices.BinarySearchFunc(h.pinned, id, ID.compare)
		return found || dayOf(id.StartMs) < h.keptFromDay || dayOf(id.StartMs) > h.lastDay
	})
	slices.SortStableFunc(fresh, ID.compare)
	fresh = slices.CompactFunc(fresh, func(a, b ID) bool { return a.compare(b) == 0 })
	unmoved := len(h.pinned)
	h.pinned = append(h.pinned, fresh...)
	for i, id := range slices.Backward(fresh) {
		position, _ := slices.BinarySearchFunc(h.pinned[:unmoved], id, ID.compare)
		copy(h.pinned[position+i+1:], h.pinned[position:unmoved])
		h.pinned[position+i], unmoved = id, position
	}
}

// Expire deletes the oldest day's windows, if all of them began before cutoffMs.
// A window that is kept needs those before it in its run.
func (h *History) Expire(cutoffMs int64, policy *model.Policy) {
	if h.Finalized == 0 || h.keptFromDay >= dayOf(cutoffMs) {
		return
	}
	from := dayKey(h.keptFromDay)
	for len(h.pinned) > 0 && dayOf(h.pinned[0].StartMs) <= h.keptFromDay {
		id := h.pinned[0]
		h.archive.DeleteRange(from, ID{id.InfoHash, NeededFromMs(id.StartMs, policy)}.key())
		from, h.pinned = fsm.KeyAfter(id.key()), h.pinned[1:]
	}
	h.keptFromDay++
	h.archive.DeleteRange(from, dayKey(h.keptFromDay))
}

// The bounds of one page of records. A larger window gets a page to itself.
const (
	pageRecordsMax = 1000
	pageBytesMax   = 1 << 20
)

// PageRequest selects finalized windows.
type PageRequest struct {
	// InfoHash, if set, selects one torrent, whose windows then come oldest first.
	InfoHash *model.InfoHash
	// FromMs leaves out the windows that start earlier, but for those that later ones follow.
	FromMs int64
	// After is the previous page's Next.
	After []byte
	// Limit bounds the page's windows from FromMs on. Zero is the shard's own bound.
	Limit int
}

// Code implements codec.Value.
func (r *PageRequest) Code(c *codec.Coder) {
	codec.Optional(c, &r.InfoHash)
	codec.Int(c, &r.FromMs)
	codec.Bytes(c, &r.After)
	codec.Int(c, &r.Limit)
}

// Page is a run of finalized windows.
type Page struct {
	Records []Record
	Next    []byte // empty after the last page
}

// Code implements codec.Value.
func (p *Page) Code(c *codec.Coder) {
	codec.Slice(c, &p.Records)
	codec.Bytes(c, &p.Next)
}

// StoredPage encodes like Page, from the archive's own bytes. It cannot be decoded.
type StoredPage struct {
	count   int
	records []byte
	next    []byte
}

// Code implements codec.Value.
func (p *StoredPage) Code(c *codec.Coder) {
	codec.Len(c, p.count)
	codec.Fixed(c, p.records)
	codec.Bytes(c, &p.next)
}

// Read returns one page. After a restart the archive may be ahead of the shard,
// so windows sealed after nowMs are left out.
func (h *History) Read(request *PageRequest, nowMs int64, policy *model.Policy) (StoredPage, error) {
	wanted := pageRecordsMax
	if request.Limit > 0 {
		wanted = min(wanted, request.Limit)
	}
	var page StoredPage
	var size int
	var broken error
	neededMs := NeededFromMs(request.FromMs, policy)
	in := new(evidence.HeadReader)
	visit := func(key, value []byte) bool {
		if broken = readHead(in, value); broken != nil {
			return false
		}
		if in.Window.FromMs >= neededMs && in.SealedAtMs <= nowMs {
			page.count, page.records = page.count+1, append(page.records, value...)
			if in.Window.FromMs >= request.FromMs {
				wanted--
			}
		}
		size += len(value)
		if wanted == 0 || size >= pageBytesMax {
			page.next = bytes.Clone(key)
		}
		return page.next == nil
	}
	for day := max(h.firstDay, dayOf(neededMs)); day <= h.lastDay && page.next == nil; day++ {
		from, to := dayKey(day), dayKey(day+1)
		if request.InfoHash != nil {
			to = append(append(from, request.InfoHash[:]...), 0xff)
			from = ID{*request.InfoHash, max(neededMs, day*model.DayMs)}.key()
		}
		if bytes.Compare(request.After, from) >= 0 {
			from = fsm.KeyAfter(request.After)
		}
		if bytes.Compare(from, to) >= 0 {
			continue
		}
		if err := h.archive.Scan(from, to, visit); err != nil {
			return StoredPage{}, err
		}
		if broken != nil {
			return StoredPage{}, fmt.Errorf("recorded window: %w", broken)
		}
	}
	return page, nil
}

// readHead reads that of an encoded Record's inputs.
func readHead(head *evidence.HeadReader, record []byte) error {
	c := codec.Decoder(record)
	new(Record).codeHead(&c, true)
	if c.Err() != nil {
		return c.Err()
	}
	return head.Read(c.Buffer())
}
