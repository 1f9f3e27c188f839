package torrent

import (
	"encoding/binary"
	"math/bits"
)

// arena holds millions of short byte strings in a few large pages, so that the
// collector has nothing to trace. A string lies in a slot of the next size class, behind
// its length. Long ones are rare, and are allocated singly. Handles never reach an
// encoding or a result.
type arena struct {
	classes [sizeClasses]sizeClass
	long    [][]byte
	free    []uint32 // indexes in long
}

type sizeClass struct {
	pages [][]byte
	taken uint32 // slots ever
	free  uint32 // the first of a list that runs through the free slots, plus one
}

// handle is a slot's index above the number of its size class. Zero is the empty string.
type handle uint32

const (
	// Slots take 16 to 64 bytes in steps of 8, and then four sizes to each doubling.
	sizeClasses  = 27
	slotBytesMax = 2048
	pageBytes    = 32 << 10
	lengthBytes  = 2

	classBits = 5
	longClass = 1<<classBits - 1
)

var slotBytes, pageSlots = func() (sizes, slots [sizeClasses + 1]uint32) {
	for class, size := 1, uint32(16); class <= sizeClasses; class++ {
		sizes[class], slots[class] = size, pageBytes/size
		size += max(8, uint32(1)<<(bits.Len32(size)-3))
	}
	return sizes, slots
}()

func classOf(length int) uint32 {
	if length+lengthBytes > slotBytesMax {
		return longClass
	}
	class := uint32(1)
	for slotBytes[class] < uint32(length+lengthBytes) {
		class++
	}
	return class
}

func (h handle) split() (class, index uint32) {
	return uint32(h) % (1 << classBits), uint32(h) >> classBits
}

func (h handle) long() bool { return h%(1<<classBits) == longClass }

func (a *arena) slot(class, index uint32) []byte {
	size := slotBytes[class]
	from := index % pageSlots[class] * size
	return a.classes[class-1].pages[index/pageSlots[class]][from : from+size : from+size]
}

// get returns a string with the rest of its slot as spare capacity. A change in place
// must be followed by set.
func (a *arena) get(h handle) []byte {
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

// set replaces the string of *h, which it moves if need be.
func (a *arena) set(h *handle, bytes []byte) {
	was := *h
	class, index := was.split()
	// A slot that is one size too large is kept, so that a string does not move to and fro.
	if fits := classOf(len(bytes)); class != fits && class != fits+1 {
		class, index = fits, a.take(fits)
		*h = handle(index<<classBits | class)
	}
	if class == longClass {
		a.setLong(index, bytes)
	} else {
		slot := a.slot(class, index)
		binary.LittleEndian.PutUint16(slot, uint16(len(bytes)))
		copy(slot[lengthBytes:], bytes)
	}
	if *h != was {
		a.release(was)
	}
}

func (a *arena) setLong(index uint32, bytes []byte) {
	kept := a.long[index]
	switch {
	case cap(kept) < len(bytes) || cap(kept) > 2*len(bytes):
		kept = append(make([]byte, 0, len(bytes)+len(bytes)/4), bytes...)
	case &kept[:1][0] != &bytes[0]:
		kept = append(kept[:0], bytes...)
	}
	a.long[index] = kept[:len(bytes)]
}

func (a *arena) take(class uint32) (index uint32) {
	if class == longClass {
		if n := len(a.free); n > 0 {
			index, a.free = a.free[n-1], a.free[:n-1]
			return index
		}
		a.long = append(a.long, nil)
		return uint32(len(a.long) - 1)
	}
	c := &a.classes[class-1]
	if c.free != 0 {
		index = c.free - 1
		c.free = binary.LittleEndian.Uint32(a.slot(class, index))
		return index
	}
	if c.taken%pageSlots[class] == 0 {
		c.pages = append(c.pages, make([]byte, pageBytes))
	}
	c.taken++
	return c.taken - 1
}

func (a *arena) release(h handle) {
	switch class, index := h.split(); class {
	case 0:
	case longClass:
		a.long[index], a.free = nil, append(a.free, index)
	default:
		c := &a.classes[class-1]
		binary.LittleEndian.PutUint32(a.slot(class, index), c.free)
		c.free = index + 1
	}
}
