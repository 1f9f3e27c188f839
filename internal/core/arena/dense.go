package arena

import "encoding/binary"

// Dense is a set of strings that leaves no holes, however their lengths change: the last string of a size
// moves into the slot that another has left. So each has an owner, who is told. Its zero value is empty.
type Dense struct {
	classes []denseClass
	spares  [][]byte // empty pages, so that strings which move to and fro make no garbage
}

// sparesMax is chosen. Pages that one class gives up wait a while for another, since all of them waver at once.
const sparesMax = 16

type denseClass struct {
	pages [][]byte
	slots uint32
}

// Slot is a string's index above its size class. Zero is none. Like a Handle, it differs between replicas.
type Slot uint32

// A slot holds its owner, the length and the string. Small slots are a multiple of denseStep bytes. Each
// larger class has one slot fewer to a page than the one before, so that no page has much left over.
const (
	densePageBytes, denseStep      = 64 << 10, 16
	steppedClasses, denseClassBits = 64, 7
	ownerBytes                     = 4
	denseHeadBytes                 = ownerBytes + lengthBytes
	steppedBytesMax, fewestPerPage = steppedClasses * denseStep, 4
	denseClasses                   = steppedClasses + densePageBytes/steppedBytesMax - fewestPerPage
	// DenseBytesMax is the longest string.
	DenseBytesMax = densePageBytes/fewestPerPage - denseHeadBytes
)

type denseShape struct {
	slotBytes uint32
	perPage   divisor
}

var denseShapes = func() (shapes [1 << denseClassBits]denseShape) {
	for class := uint32(1); class <= denseClasses; class++ {
		size := class * denseStep
		if class > steppedClasses {
			size = densePageBytes / (fewestPerPage + denseClasses - class)
		}
		shapes[class] = denseShape{size, divisorOf(densePageBytes / size)}
	}
	return shapes
}()

func denseClassOf(length int) uint32 {
	size := uint32(denseHeadBytes + length)
	if size <= steppedBytesMax {
		return (size + denseStep - 1) / denseStep
	}
	return fewestPerPage + denseClasses - densePageBytes/size
}

func (s Slot) class() uint32 { return uint32(s) % (1 << denseClassBits) }

func (d *Dense) bytesOf(s Slot) []byte {
	shape := &denseShapes[s.class()]
	page, slot := shape.perPage.divide(uint32(s) >> denseClassBits)
	return d.classes[s.class()].pages[page][slot*shape.slotBytes:][:shape.slotBytes:shape.slotBytes]
}

// Get returns a string, which may be changed in place. It is valid until its owner is told that it has moved.
func (d *Dense) Get(s Slot) []byte {
	slot := d.bytesOf(s)
	return slot[denseHeadBytes:][:binary.LittleEndian.Uint16(slot[ownerBytes:])]
}

// Cap returns a little more than a string's length, without reading it.
func (d *Dense) Cap(s Slot) int { return int(denseShapes[s.class()].slotBytes) }

// Touch reads each cache line of a string's first so many bytes, without waiting for its length.
func (d *Dense) Touch(s Slot, bytes int) byte {
	slot := d.bytesOf(s)
	return touchLines(slot[:min(len(slot), denseHeadBytes+bytes)])
}

// Resize gives the string in s, which may be zero, another length, and returns its slot. It keeps as many of its bytes
// as fit, and any further ones are undefined. moved is as for Remove.
func (d *Dense) Resize(s Slot, owner uint32, length int, moved func(owner uint32, to Slot)) Slot {
	// A slot that is one size too large is kept, so that a string does not move to and fro.
	if class := denseClassOf(length); class != s.class() && class+1 != s.class() {
		was := s
		s = d.take(class, moved)
		binary.LittleEndian.PutUint32(d.bytesOf(s), owner)
		if was != 0 {
			copy(d.bytesOf(s)[denseHeadBytes:], d.Get(was))
			d.Remove(was, moved)
		}
	}
	binary.LittleEndian.PutUint16(d.bytesOf(s)[ownerBytes:], uint16(length))
	return s
}

func (d *Dense) take(class uint32, moved func(owner uint32, to Slot)) Slot {
	for len(d.classes) <= int(class) {
		d.classes = append(d.classes, denseClass{})
	}
	c, shape := &d.classes[class], denseShapes[class]
	switch used := int(c.slots * shape.slotBytes); {
	case c.slots == 0:
		c.pages = append(c.pages, make([]byte, shape.slotBytes))
	case c.slots%shape.perPage.by == 0:
		c.pages = append(c.pages, d.takePage())
	case len(c.pages) == 1 && used+int(shape.slotBytes) > len(c.pages[0]): // the first page grows, so that a small set stays small
		grown := make([]byte, min(2*used, densePageBytes))
		copy(grown, c.pages[0])
		c.pages[0] = grown
		for i := range c.slots {
			s := Slot(i<<denseClassBits | class)
			moved(binary.LittleEndian.Uint32(d.bytesOf(s)), s)
		}
	}
	c.slots++
	return Slot((c.slots-1)<<denseClassBits | class)
}

func (d *Dense) takePage() (page []byte) {
	n := len(d.spares) - 1
	if n < 0 {
		return make([]byte, densePageBytes)
	}
	page, d.spares[n], d.spares = d.spares[n], nil, d.spares[:n]
	return page
}

// Remove drops the string in s, which may be zero. It calls moved for each other string that changes its place in memory.
func (d *Dense) Remove(s Slot, moved func(owner uint32, to Slot)) {
	if s == 0 {
		return
	}
	c := &d.classes[s.class()]
	c.slots--
	if last := Slot(c.slots<<denseClassBits | s.class()); last != s {
		copy(d.bytesOf(s), d.bytesOf(last))
		moved(binary.LittleEndian.Uint32(d.bytesOf(s)), s)
	}
	if n := len(c.pages) - 1; c.slots%denseShapes[s.class()].perPage.by == 0 {
		if len(c.pages[n]) == densePageBytes && len(d.spares) < sparesMax {
			d.spares = append(d.spares, c.pages[n])
		}
		c.pages[n], c.pages = nil, c.pages[:n]
	}
}
