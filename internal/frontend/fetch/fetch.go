// Package fetch brings memory into the processor's cache ahead of its use.
//
// An announce is handled in three steps, with milliseconds of other work and often another core in between. So each step
// finds the announce's own memory cold, and would miss the cache and the TLB for one piece after another. A step that
// first fetches the memory of a whole batch waits for all of it at once. See journal/cold-requests.md.
//
// Go has no such instruction, so these functions read the memory, which no other goroutine may be writing.
// They return a meaningless sum that keeps the compiler from dropping that.
package fetch

import "unsafe"

// BatchMax is chosen, so that what was fetched for the first request is still in the first cache at its turn.
const BatchMax = 16

const lineBytes = 64

// Bytes reads each cache line of a slice.
//
//go:noinline
func Bytes(memory []byte) (sum byte) {
	if len(memory) == 0 {
		return 0
	}
	for at := 0; at < len(memory); at += lineBytes {
		sum += memory[at]
	}
	return sum + memory[len(memory)-1]
}

// Value reads each cache line of a value, but not what that points to.
func Value[T any](v *T) byte {
	return Bytes(unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)))
}
