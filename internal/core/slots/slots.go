// Package slots is a hash table of positions in its owner's array. The keys lie in that array, so an entry
// takes four bytes and no pointer, where a map's would repeat its key.
package slots

import "math/bits"

// Table is open-addressed, with linear probing, and at most three quarters full. It never grows: its owner
// makes a larger one. The zero value has no capacity, and finds nothing.
//
// The bits of a slot that no position needs hold some of the hash, so a search seldom reads a key that is not its own.
type Table struct {
	// slots holds zero, or such a tag above one more than a position.
	slots    []uint32
	capacity uint32
	mask     uint32 // of a position's bits
}

// Slot is where a key is in a Table, or would be. It is valid until the table next changes.
type Slot uint32

// New returns an empty table for the positions below capacity.
func New(capacity int) Table {
	return Table{slots: make([]uint32, capacity+capacity/3+1), capacity: uint32(capacity), mask: 1<<bits.Len(uint(capacity)) - 1}
}

// Cap returns the capacity.
func (t *Table) Cap() int { return int(t.capacity) }

// Clear empties the table.
func (t *Table) Clear() { clear(t.slots) }

func (t *Table) home(hash uint64) Slot { return Slot(hash >> 32 * uint64(len(t.slots)) >> 32) }

func (t *Table) after(at Slot) Slot {
	if at++; int(at) == len(t.slots) {
		return 0
	}
	return at
}

// Find returns the position that has a key's hash and for which hasKey is true, or -1. All bits of a hash must be well mixed.
func (t *Table) Find(hash uint64, hasKey func(position int) bool) (position int, at Slot) {
	for at = t.home(hash); int(at) < len(t.slots) && t.slots[at] != 0; at = t.after(at) {
		if tagged := t.slots[at] ^ uint32(hash)&^t.mask; tagged <= t.mask && hasKey(int(tagged)-1) {
			return int(tagged) - 1, at
		}
	}
	return -1, at
}

// Guess is Find without a look at any key, so it may return another key's position.
func (t *Table) Guess(hash uint64) (position int) {
	position, _ = t.Find(hash, func(int) bool { return true })
	return position
}

// Touch reads the slot at which a search begins, and so fetches it into the cache.
func (t *Table) Touch(hash uint64) uint32 {
	if at := t.home(hash); int(at) < len(t.slots) {
		return t.slots[at]
	}
	return 0
}

// Set gives the key for which Find has returned a slot its position. No two keys may have the same.
func (t *Table) Set(at Slot, hash uint64, position int) {
	t.slots[at] = uint32(hash)&^t.mask | uint32(position+1)
}

// Add is Set for a key that is not in the table.
func (t *Table) Add(hash uint64, position int) {
	at := t.home(hash)
	for t.slots[at] != 0 {
		at = t.after(at)
	}
	t.Set(at, hash, position)
}

// Delete removes the key that Find has found in a slot. hashOf returns the hash of the key at a position.
func (t *Table) Delete(hole Slot, hashOf func(position int) uint64) {
	size := Slot(len(t.slots))
	// Later entries move back into the hole, unless that is before where their search begins.
	for at := t.after(hole); t.slots[at] != 0; at = t.after(at) {
		if home := t.home(hashOf(int(t.slots[at]&t.mask) - 1)); (at+size-home)%size >= (at+size-hole)%size {
			t.slots[hole], hole = t.slots[at], at
		}
	}
	t.slots[hole] = 0
}

// Renumber follows keys that have moved in their owner's array, from each position to the one that moved has there.
func (t *Table) Renumber(moved []int32) {
	for at, slot := range t.slots {
		if slot != 0 {
			t.slots[at] = slot&^t.mask | uint32(moved[slot&t.mask-1]+1)
		}
	}
}
