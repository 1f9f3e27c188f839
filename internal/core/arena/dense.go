package arena

import "encoding/binary"

// Dense is a set of strings that leaves no holes, however their lengths change: the last string of a size
// moves into the slot that another has left. So each has an owner, who is told. Its zero value is empty.
type Dense struct{ classes []denseClass }

type denseClass struct {
	pages [][]byte
	slots uint32
}

// Slot is a string's index above its size class. Zero is none. Like a Handle, it differs between replicas.
type Slot uint32

const (
	// A slot holds its owner, the length and the string, in a multiple of denseStep bytes.
	denseStep, denseClassBits = 16, 8
	ownerBytes                = 4
	// DenseBytesMax is the longest string.
	DenseBytesMax = (1<<denseClassBits-1)*denseStep - ownerBytes - lengthBytes
)

func (s Slot) class() uint32 { return uint32(s) % (1 << denseClassBits) }

func (d *Dense) bytesOf(s Slot) []byte {
	size, index := s.class()*denseStep, uint32(s)>>denseClassBits
	perPage := pageBytes / size
	return d.classes[s.class()].pages[index/perPage][index%perPage*size:][:size]
}

// Get returns a string, which is valid until the next change to d.
func (d *Dense) Get(s Slot) []byte {
	rest := d.bytesOf(s)[ownerBytes:]
	return rest[lengthBytes:][:binary.LittleEndian.Uint16(rest)]
}

// Set replaces the string in s, which may be zero, and returns its slot. moved is as for Remove.
func (d *Dense) Set(s Slot, owner uint32, bytes []byte, moved func(owner uint32, to Slot)) Slot {
	if class := uint32(ownerBytes+lengthBytes+len(bytes)+denseStep-1) / denseStep; class != s.class() {
		d.Remove(s, moved)
		s = d.take(class)
	}
	slot := d.bytesOf(s)
	binary.LittleEndian.PutUint32(slot, owner)
	binary.LittleEndian.PutUint16(slot[ownerBytes:], uint16(len(bytes)))
	copy(slot[ownerBytes+lengthBytes:], bytes)
	return s
}

func (d *Dense) take(class uint32) Slot {
	for len(d.classes) <= int(class) {
		d.classes = append(d.classes, denseClass{})
	}
	c, size := &d.classes[class], class*denseStep
	switch {
	case c.slots == 0:
		c.pages = [][]byte{nil} // which grows, so that a small set stays small
	case c.slots%(pageBytes/size) == 0:
		c.pages = append(c.pages, make([]byte, 0, pageBytes))
	}
	last := &c.pages[len(c.pages)-1]
	*last = append(*last, make([]byte, size)...)
	c.slots++
	return Slot((c.slots-1)<<denseClassBits | class)
}

// Remove drops the string in s, which may be zero. It calls moved if another takes its place.
func (d *Dense) Remove(s Slot, moved func(owner uint32, to Slot)) {
	if s == 0 {
		return
	}
	c, size := &d.classes[s.class()], int(s.class()*denseStep)
	c.slots--
	if last := Slot(c.slots<<denseClassBits | s.class()); last != s {
		copy(d.bytesOf(s), d.bytesOf(last))
		moved(binary.LittleEndian.Uint32(d.bytesOf(s)), s)
	}
	n := len(c.pages) - 1
	if c.pages[n] = c.pages[n][:len(c.pages[n])-size]; len(c.pages[n]) == 0 {
		c.pages[n], c.pages = nil, c.pages[:n]
	}
}
