package fsm

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Archive is a group's ordered store of history, kept outside its snapshots.
//
// Apply only writes to it and Query only reads it. After a restart it may run
// ahead of the Machine until the log has been applied again, so a key's value
// must follow from the log alone and be written once, and a Query must bound
// its reads by the Machine's own state. A Scan during Apply would lose the rest
// of that entry's writes.
type Archive interface {
	// Put stores copies of key and value.
	Put(key, value []byte)
	// DeleteRange removes the keys in [from, to).
	DeleteRange(from, to []byte)
	// Scan visits the keys in [from, to) in order until visit returns false.
	// The slices are valid only during the visit.
	Scan(from, to []byte, visit func(key, value []byte) bool) error
}

// Sharer is an Archive that need not copy a long value at once.
type Sharer interface {
	PutShared(key, start, rest []byte)
}

// PutShared puts a value in two parts. rest must never change, since the archive may keep it.
func PutShared(archive Archive, key, start, rest []byte) {
	if sharer, ok := archive.(Sharer); ok {
		sharer.PutShared(key, start, rest)
	} else {
		archive.Put(key, slices.Concat(start, rest))
	}
}

// Key returns an Archive key that sorts by its prefix and then by each number.
func Key(prefix byte, numbers ...uint64) []byte {
	return AppendKey(append(make([]byte, 0, 1+8*len(numbers)), prefix), numbers...)
}

// AppendKey extends a key by numbers.
func AppendKey(key []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// KeyAfter returns the least key that is greater than key.
func KeyAfter(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// Scan decodes the values whose keys are in (after, through] until visit returns false.
func Scan[T any, P codec.Pointer[T]](archive Archive, after, through []byte, visit func(key []byte, value *T) bool) error {
	var damage error
	err := archive.Scan(KeyAfter(after), KeyAfter(through), func(key, encoded []byte) bool {
		var value T
		damage = codec.Decode(encoded, P(&value))
		return damage == nil && visit(key, &value)
	})
	return cmp.Or(err, damage)
}
