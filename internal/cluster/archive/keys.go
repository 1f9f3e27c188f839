package archive

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A stored key is the group, a section, a body, and the inverted index of the
// entry that wrote it, so that a key's newest version sorts first.
const (
	groupBytes  = 4
	prefixBytes = groupBytes + 1
	indexBytes  = 8
)

// The sections, in the order in which a transfer needs them.
const (
	sectionMark    = iota + 1 // no body; the value is the mark
	sectionJournal            // the body is an entry and a count; the value is a deleted range
	sectionData               // the body is the machine's key, escaped and terminated
	sectionEnd
)

// markIndex stands as the mark's own index, so that every transfer includes it.
const markIndex = math.MaxUint64 - 1

const indexProperty, kindProperty = "lanternhold.index", "lanternhold.kind"

// keyspace builds the stored keys of one group.
type keyspace uint32

func (k keyspace) section(dst []byte, section byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(k)), section)
}

func (k keyspace) bounds() (from, to []byte) {
	return k.section(nil, sectionMark), k.section(nil, sectionEnd)
}

func (k keyspace) mark() []byte { return appendIndex(k.section(nil, sectionMark), markIndex) }

func (k keyspace) journal(index uint64, nth uint32) []byte {
	key := binary.BigEndian.AppendUint64(k.section(nil, sectionJournal), index)
	return appendIndex(binary.BigEndian.AppendUint32(key, nth), index)
}

// bound sorts after all versions of the keys below key, and before all others.
// Zero bytes are escaped so that the terminator sorts before any continuation.
func (k keyspace) bound(dst, key []byte) []byte {
	dst = k.section(dst, sectionData)
	end := len(dst)
	dst = slices.Grow(dst, 2*len(key))[:end+2*len(key)]
	for _, b := range key {
		dst[end], dst[end+1] = b, 0xff
		end += 1 + int((uint(b)-1)>>8&1) // two for a zero, without a branch
	}
	return dst[:end]
}

func (k keyspace) data(dst, key []byte, index uint64) []byte {
	return appendIndex(append(k.bound(dst, key), 0, 1), index)
}

// owns reports whether a stored key has the shape of one of this group's.
func (k keyspace) owns(stored []byte) bool {
	if len(stored) < prefixBytes+indexBytes || binary.BigEndian.Uint32(stored) != uint32(k) {
		return false
	}
	switch stored[groupBytes] {
	case sectionMark:
		return bytes.Equal(stored, k.mark())
	case sectionData:
		return bytes.HasSuffix(stored[prefixBytes:len(stored)-indexBytes], []byte{0, 1})
	}
	return stored[groupBytes] == sectionJournal
}

// appendStateMachineKey is the inverse of keyspace.data.
func appendStateMachineKey(dst, stored []byte) []byte {
	escaped := stored[prefixBytes : len(stored)-indexBytes-2]
	for i := 0; i < len(escaped); i++ {
		dst = append(dst, escaped[i])
		if escaped[i] == 0 {
			i++
		}
	}
	return dst
}

func appendIndex(dst []byte, index uint64) []byte { return binary.BigEndian.AppendUint64(dst, ^index) }

func indexOf(stored []byte) uint64 { return ^binary.BigEndian.Uint64(stored[len(stored)-indexBytes:]) }

// tablesByGroup ends each table with its group, so that compacting one group's tables rewrites no other's.
func tablesByGroup(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	return pebble.SpanPolicy{}, binary.BigEndian.AppendUint32(nil, binary.BigEndian.Uint32(first)+1), nil
}

// newIndexCollector has Pebble note the range of entries behind each block.
func newIndexCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(indexProperty, indexMapper{}, nil)
}

// blocksAfter lets an iterator pass over blocks with nothing newer than index.
func blocksAfter(index uint64) []pebble.BlockPropertyFilter {
	return []pebble.BlockPropertyFilter{sstable.NewBlockIntervalFilter(indexProperty, index+1, math.MaxUint64, nil)}
}

type indexMapper struct{}

func (indexMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	index := indexOf(key.UserKey)
	return sstable.BlockInterval{Lower: index, Upper: index + 1}, nil
}

func (indexMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// newKindCollector has Pebble note the kinds of row in each block. A seek opens the block after its key in
// every table, and that may be megabytes of a storm's window.
func newKindCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(kindProperty, kindMapper{}, nil)
}

// kindOf returns a stored key's section and the first byte of its body, which rise with the keys of a group.
func kindOf(stored []byte) uint64 {
	var kind [2]byte
	copy(kind[:], stored[groupBytes:])
	return uint64(binary.BigEndian.Uint16(kind[:]))
}

// blocksBetween lets an iterator pass over blocks with none of the kinds between two bounds.
func blocksBetween(lower, upper []byte) []pebble.BlockPropertyFilter {
	return []pebble.BlockPropertyFilter{sstable.NewBlockIntervalFilter(kindProperty, kindOf(lower), kindOf(upper)+1, nil)}
}

type kindMapper struct{ indexMapper }

func (kindMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if key.UserKey[groupBytes] != sectionData {
		// The mark is too short to end a block. Counted beside a huge row, it would make the block seem to hold every lower kind.
		return sstable.BlockInterval{}, nil
	}
	kind := kindOf(key.UserKey)
	return sstable.BlockInterval{Lower: kind, Upper: kind + 1}, nil
}
