// Package arena holds millions of short byte strings in a few large pages, so that the
// collector has nothing to trace and a change leaves no garbage.
//
// A string lies in a slot of the next size class, behind its length. Long ones are rare, and
// are allocated singly. A view shares the pages, and each is copied before it next changes.
package arena

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Arena is a set of strings. Its zero value is empty.
type Arena struct {
	classes [sizeClasses]sizeClass
	long    [][]byte
	free    []uint32 // indexes in long
	// longShared says, for the first so many of long, whether a view has the string.
	longShared []bool
	// usedBytes sums the slots in use, and releasedBytes those on the free lists.
	usedBytes, releasedBytes int64
}

type sizeClass struct {
	pages [][]byte
	// shared says, for the first so many pages, whether a view has the page.
	shared []bool
	taken  uint32 // slots ever
	free   uint32 // the first of a list that runs through the free slots, plus one
}

// Handle is a slot's index above the number of its size class. Zero is the empty
// string. Handles differ between replicas, so they must never reach an encoding or a result.
type Handle uint32

// Invalid is a Handle on which every method of an Arena panics.
const Invalid Handle = longClass - 1

const (
	// Slots take 16 to 64 bytes in steps of 8, and then four sizes to each doubling.
	sizeClasses = 27
	// SlotBytesMax is the largest slot. A string that does not fit in it is long.
	SlotBytesMax = 2048
	pageBytes    = 32 << 10
	lengthBytes  = 2

	classBits = 5
	longClass = 1<<classBits - 1
)

var slotBytes, pageSlots = func() (sizes [sizeClasses + 1]uint32, slots [sizeClasses + 1]divisor) {
	for class, size := 1, uint32(16); class <= sizeClasses; class++ {
		sizes[class], slots[class] = size, divisorOf(pageBytes/size)
		size += max(8, uint32(1)<<(bits.Len32(size)-3))
	}
	return sizes, slots
}()

// divisor divides by a multiplication, which is several times quicker. It must be above one.
type divisor struct {
	by      uint32
	inverse uint64
}

func divisorOf(by uint32) divisor { return divisor{by, ^uint64(0)/uint64(by) + 1} }

func (d *divisor) divide(n uint32) (quotient, remainder uint32) {
	high, _ := bits.Mul64(d.inverse, uint64(n))
	return uint32(high), n - uint32(high)*d.by
}

func classOf(length int) uint32 {
	if length+lengthBytes > SlotBytesMax {
		return longClass
	}
	return uint32(classByWords[(length+lengthBytes+7)/8])
}

// classByWords has the smallest class for each number of 8 bytes.
var classByWords = func() (classes [SlotBytesMax/8 + 1]uint8) {
	class := uint8(1)
	for words := range classes {
		if slotBytes[class] < uint32(8*words) {
			class++
		}
		classes[words] = class
	}
	return classes
}()

func (h Handle) split() (class, index uint32) {
	return uint32(h) % (1 << classBits), uint32(h) >> classBits
}

// Long reports whether the string is allocated singly.
func (h Handle) Long() bool { return h%(1<<classBits) == longClass }

func (a *Arena) slot(class, index uint32) []byte {
	size := slotBytes[class]
	page, slot := pageSlots[class].divide(index)
	return a.classes[class-1].pages[page][slot*size:][:size:size]
}

// ownSlot is slot for writing.
func (a *Arena) ownSlot(class, index uint32) []byte {
	c := &a.classes[class-1]
	if page, _ := pageSlots[class].divide(index); int(page) < len(c.shared) && c.shared[page] {
		c.pages[page], c.shared[page] = slices.Clone(c.pages[page]), false
	}
	return a.slot(class, index)
}

// View returns the strings as they are now, to be read on any goroutine.
func (a *Arena) View() *Arena {
	view := &Arena{long: slices.Clone(a.long)}
	a.longShared = slices.Repeat([]bool{true}, len(a.long))
	for i := range a.classes {
		c := &a.classes[i]
		view.classes[i].pages, c.shared = slices.Clone(c.pages), slices.Repeat([]bool{true}, len(c.pages))
	}
	return view
}

// Get returns a string with the rest of its slot as spare capacity. A change in place
// must be followed by Set, and no view may share the string.
func (a *Arena) Get(h Handle) []byte {
	switch class, index := h.split(); class {
	case 0:
		return nil
	case longClass:
		return a.long[index]
	default:
		slot := a.slot(class, index)
		return slot[lengthBytes : lengthBytes+binary.LittleEndian.Uint16(slot)]
	}
}

// Touch reads each cache line of a string's slot, without waiting for its length. It leaves a long one alone.
func (a *Arena) Touch(h Handle) byte {
	if class, index := h.split(); class != 0 && class != longClass {
		return touchLines(a.slot(class, index))
	}
	return 0
}

func touchLines(slot []byte) (sum byte) {
	const lineBytes = 64
	for at := 0; at < len(slot); at += lineBytes {
		sum += slot[at]
	}
	return sum + slot[len(slot)-1]
}

// Set replaces the string of *h, which it moves if need be.
func (a *Arena) Set(h *Handle, bytes []byte) {
	was := *h
	class, index := was.split()
	// A slot that is one size too large is kept, so that a string does not move to and fro.
	if fits := classOf(len(bytes)); class != fits && class != fits+1 {
		class, index = fits, a.take(fits)
		*h = Handle(index<<classBits | class)
	}
	if class == longClass {
		a.setLong(index, bytes)
	} else {
		slot := a.ownSlot(class, index)
		binary.LittleEndian.PutUint16(slot, uint16(len(bytes)))
		copy(slot[lengthBytes:], bytes)
	}
	if *h != was {
		a.Release(was)
	}
}

func (a *Arena) setLong(index uint32, bytes []byte) {
	kept := a.long[index]
	if int(index) < len(a.longShared) && a.longShared[index] {
		kept, a.longShared[index] = nil, false
	}
	switch {
	case cap(kept) < len(bytes) || cap(kept) > 2*len(bytes):
		kept = append(make([]byte, 0, len(bytes)+len(bytes)/4), bytes...)
	case &kept[:1][0] != &bytes[0]:
		kept = append(kept[:0], bytes...)
	}
	a.long[index] = kept[:len(bytes)]
}

func (a *Arena) take(class uint32) (index uint32) {
	if class == longClass {
		if n := len(a.free); n > 0 {
			index, a.free = a.free[n-1], a.free[:n-1]
			return index
		}
		a.long = append(a.long, nil)
		return uint32(len(a.long) - 1)
	}
	c := &a.classes[class-1]
	a.usedBytes += int64(slotBytes[class])
	if c.free != 0 {
		a.releasedBytes -= int64(slotBytes[class])
		index = c.free - 1
		c.free = binary.LittleEndian.Uint32(a.slot(class, index))
		return index
	}
	if c.taken%pageSlots[class].by == 0 {
		c.pages = append(c.pages, make([]byte, pageBytes))
	}
	c.taken++
	return c.taken - 1
}

// Release frees a string.
func (a *Arena) Release(h Handle) {
	switch class, index := h.split(); class {
	case 0:
	case longClass:
		a.long[index], a.free = nil, append(a.free, index)
	default:
		c := &a.classes[class-1]
		binary.LittleEndian.PutUint32(a.ownSlot(class, index), c.free)
		c.free = index + 1
		a.usedBytes, a.releasedBytes = a.usedBytes-int64(slotBytes[class]), a.releasedBytes+int64(slotBytes[class])
	}
}

// Fragmented reports whether copying the strings to a new Arena would free a fifth of the memory.
// A slot serves only its own size class, so that happens when most strings grow.
func (a *Arena) Fragmented() bool { return a.releasedBytes > max(a.usedBytes/4, sizeClasses*pageBytes) }
