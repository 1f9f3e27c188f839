// Package cold keeps the records that are unlikely to be needed again, by key, for about
// five bytes of memory each.
//
// A Log is a row of pages, oldest first. Records are appended to the last, full pages go
// to a fsm.Pages, and expiry drops whole pages from the front. A record is never
// changed or removed: a later one with the same key hides it. So the contents are a
// function of the calls alone, a snapshot is the pages as they are, and a lazy snapshot
// needs no copy of them. The index (index.go) is derived from the pages.
package cold

import (
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Key names a record. It must be a cryptographic hash, since its bits are used as they are.
type Key [12]byte

// An entry is the key, the number of its owner's bucket, the value's length and the value.
const (
	keyBytes    = len(Key{})
	headerBytes = keyBytes + 2 + 2
	// ValueBytesMax is the length of the longest value.
	ValueBytesMax = fsm.PageBytesMax - headerBytes
	// pagesMax follows from the 16 bits that number a page in the index. It is 4 GiB.
	pagesMax = 1<<16 - 1
	// pageMs is the longest that one page is written to, so that a quiet Log expires too.
	pageMs = 60 * 60 * 1000
	// buckets is how many counts of records a Log keeps. Owners share them.
	buckets = 1 << 14
)

// Log holds records. Its zero value is empty, and keeps its pages in memory.
type Log struct {
	// Pages, if set, is where full pages go.
	Pages fsm.Pages

	pages []page
	tail  []byte // the last page, while it has room
	// tailAtMs is when the tail was last written.
	tailAtMs int64
	shares   map[uint64]share
	// inherited is how many of the oldest records another Log has too. It is kept from feature level 5.
	inherited int

	// The rest is no part of a snapshot.
	first   uint16 // the number of pages[0]; it wraps
	index   index
	owned   *[buckets]int32
	scratch []byte
}

type page struct {
	fsm.Page
	bytes       int
	writtenAtMs int64
}

// Len returns the number of records, hidden ones included.
func (l *Log) Len() int { return l.index.used }

// Bytes returns about how much its encoding takes.
func (l *Log) Bytes() int { return (len(l.pages) + 1) * (fsm.PageBytesMax + 2*binary.MaxVarintLen64) }

// Inherit says that the Log is a copy of another, which goes on.
func (l *Log) Inherit() { l.inherited = l.Len() }

// Added is Len without the inherited records, so that it can be summed over Logs.
func (l *Log) Added() int { return l.Len() - l.inherited }

// Owned returns at least the number of an owner's records.
func (l *Log) Owned(owner uint64) int {
	if l.owned == nil {
		return 0
	}
	return int(l.owned[owner%buckets])
}

// HasCapacity reports whether Put may be called with a value of that length.
func (l *Log) HasCapacity(valueBytes int) bool {
	return valueBytes <= ValueBytesMax && len(l.pages) < pagesMax-1
}

// Put adds a record.
func (l *Log) Put(key Key, owner uint64, value []byte, nowMs int64) {
	if len(l.tail)+headerBytes+len(value) > fsm.PageBytesMax || len(l.tail) > 0 && nowMs/pageMs != l.tailAtMs/pageMs {
		l.keep(l.tail, l.tailAtMs)
		l.tail = l.tail[:0]
	}
	offset := len(l.tail)
	l.tail = append(l.tail, key[:]...)
	l.tail = binary.LittleEndian.AppendUint16(l.tail, uint16(owner%buckets))
	l.tail = binary.LittleEndian.AppendUint16(l.tail, uint16(len(value)))
	l.tail, l.tailAtMs = append(l.tail, value...), nowMs
	l.enter(l.tail[offset:], len(l.pages))
}

func (l *Log) keep(bytes []byte, writtenAtMs int64) {
	pages := l.Pages
	if pages == nil {
		pages = fsm.MemoryPages{}
	}
	l.pages = append(l.pages, page{pages.Keep(bytes), len(bytes), writtenAtMs})
}

func bucketOf(entry []byte) uint16 { return binary.LittleEndian.Uint16(entry[keyBytes:]) % buckets }

func valueBytes(entry []byte) int { return int(binary.LittleEndian.Uint16(entry[keyBytes+2:])) }

func (l *Log) enter(entry []byte, page int) {
	if l.owned == nil {
		l.owned = new([buckets]int32)
	}
	l.owned[bucketOf(entry)]++
	l.index.add(entry, l.first+uint16(page))
}

// Get returns the newest value of a key, valid until the next Get or Expire.
func (l *Log) Get(key Key) (value []byte, found bool) {
	l.index.findPage(key[:], func(page uint16) bool {
		first := binary.LittleEndian.Uint64(key[:])
		entries(l.read(int(page-l.first)), func(entry []byte) {
			if binary.LittleEndian.Uint64(entry) == first && Key(entry) == key {
				value, found = entry[headerBytes:len(entry):len(entry)], true
			}
		})
		return found
	})
	return value, found
}

// read returns a copy of a page, valid until the next.
func (l *Log) read(page int) []byte {
	if page == len(l.pages) {
		l.scratch = append(l.scratch[:0], l.tail...)
		return l.scratch
	}
	l.scratch = slices.Grow(l.scratch[:0], l.pages[page].bytes)[:l.pages[page].bytes]
	l.pages[page].Read(l.scratch)
	return l.scratch
}

// entries calls f for each entry of a page, and reports whether they fill it exactly.
func entries(page []byte, f func(entry []byte)) bool {
	offset := 0
	for offset+headerBytes <= len(page) {
		end := offset + headerBytes + valueBytes(page[offset:])
		if end > len(page) {
			break
		}
		f(page[offset:end])
		offset = end
	}
	return offset == len(page)
}

// Expire drops up to so many pages that were last written before cutoffMs.
func (l *Log) Expire(cutoffMs int64, pagesMost int) {
	forget := func(entry []byte) {
		l.owned[bucketOf(entry)]--
		l.index.removeOldest(entry)
		l.inherited = max(0, l.inherited-1)
	}
	for ; pagesMost > 0 && len(l.pages) > 0 && l.pages[0].writtenAtMs < cutoffMs; pagesMost-- {
		entries(l.read(0), forget)
		l.pages[0] = page{}
		l.pages, l.first = l.pages[1:], l.first+1
	}
	l.expireShares(cutoffMs)
	if len(l.pages) == 0 && l.tailAtMs < cutoffMs {
		*l = Log{Pages: l.Pages}
	}
}

// Code implements codec.Value. Decoding needs an empty Log.
func (l *Log) Code(c *codec.Coder) {
	l.codeShares(c)
	if c.AtLevel(5) {
		codec.Int(c, &l.inherited)
	}
	if c.Decoding() {
		l.decode(c)
		return
	}
	codec.Len(c, l.Len())
	pages := append(slices.Clone(l.pages), page{fsm.MemoryPages{}.Keep(l.tail), len(l.tail), l.tailAtMs})
	var buffer []byte
	codec.Lazy(c, len(pages), 1, func(c *codec.Coder, i int) {
		buffer = slices.Grow(buffer[:0], pages[i].bytes)[:pages[i].bytes]
		pages[i].Read(buffer)
		codec.Int(c, &pages[i].writtenAtMs)
		codec.Borrowed(c, &buffer)
	})
}

func (l *Log) decode(c *codec.Coder) {
	if records := codec.Len(c, 0); records > 0 {
		l.index.reserve(records)
	}
	pages := codec.Len(c, 0)
	for i := 0; i < pages && c.Err() == nil; i++ {
		if i > 0 {
			l.keep(l.tail, l.tailAtMs)
		}
		codec.Int(c, &l.tailAtMs)
		codec.Borrowed(c, &l.tail)
		if len(l.tail) > fsm.PageBytesMax || i >= pagesMax {
			c.Fail("page %d of cold records is out of bounds", i)
			break
		}
		if whole := entries(l.tail, func(entry []byte) { l.enter(entry, i) }); !whole {
			c.Fail("page %d of cold records is cut short", i)
		}
	}
	l.tail = slices.Clone(l.tail)
}
