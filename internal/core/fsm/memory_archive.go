package fsm

import (
	"bytes"
	"maps"
	"slices"
)

// MemoryArchive is an Archive for hosts without a disk. Its zero value is empty.
type MemoryArchive struct {
	values map[string][]byte
	sorted []string // the keys in order, or nil after a change
}

// Put implements Archive.
func (a *MemoryArchive) Put(key, value []byte) {
	if a.values == nil {
		a.values = map[string][]byte{}
	}
	a.values[string(key)] = bytes.Clone(value)
	a.sorted = nil
}

// DeleteRange implements Archive.
func (a *MemoryArchive) DeleteRange(from, to []byte) {
	for _, key := range a.keys(from, to) {
		delete(a.values, key)
		a.sorted = nil
	}
}

// Scan implements Archive.
func (a *MemoryArchive) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for _, key := range a.keys(from, to) {
		if !visit([]byte(key), a.values[key]) {
			break
		}
	}
	return nil
}

func (a *MemoryArchive) keys(from, to []byte) []string {
	if a.sorted == nil {
		a.sorted = slices.Sorted(maps.Keys(a.values))
	}
	first, _ := slices.BinarySearch(a.sorted, string(from))
	last, _ := slices.BinarySearch(a.sorted, string(to))
	return a.sorted[first:max(first, last)]
}
