package codec

import "cmp"

// Section is one numbered part of a value.
type Section struct {
	// Number is positive, is stored, and is never reused.
	Number uint8
	// Empty leaves the section out of an encoding. A section that is left out is not decoded, so its fields must begin as zero.
	Empty bool
	Code  func(*Coder)
}

// Sections codes the parts of a value that may gain further parts. Each is written with its number and
// its length, and a zero ends them. They must be given in rising order of number. A number that is
// not among them was written by a later build.
func Sections(c *Coder, sections ...Section) {
	if c.decoding {
		decodeSections(c, sections)
		return
	}
	for _, section := range sections {
		if section.Empty {
			continue
		}
		Uint(c, &section.Number)
		inner := c.within(Coder{buf: c.buf[len(c.buf):], level: c.level}, section.Code)
		c.putBefore(uint64(len(inner.buf)), inner.buf)
	}
	Uint(c, new(uint8))
}

// putBefore writes a varint and then some bytes, which may lie in the buffer's further capacity.
func (c *Coder) putBefore(x uint64, bytes []byte) {
	from := len(c.buf) + int(varintBytes(x))
	c.Reserve(from + len(bytes) - len(c.buf))
	copy(c.buf[from:from+len(bytes)], bytes)
	c.putUvarint(x)
	c.buf = c.buf[:from+len(bytes)]
}

// within runs code on another Coder and returns that. It lends it c's place, since it would move to the heap.
func (c *Coder) within(inner Coder, code func(*Coder)) Coder {
	outer := *c
	*c = inner
	code(c)
	inner, *c = *c, outer
	return inner
}

func decodeSections(c *Coder, sections []Section) {
	for previous := uint8(0); ; {
		var number uint8
		if Uint(c, &number); number == 0 {
			return
		}
		if number <= previous {
			c.Fail("section %d follows section %d", number, previous)
			return
		}
		previous = number
		for len(sections) > 0 && sections[0].Number < number {
			sections = sections[1:]
		}
		if len(sections) == 0 || sections[0].Number != number {
			c.FailTooNew("section %d is unknown", number)
			return
		}
		var length uint64
		if Uint(c, &length); !c.has(length) {
			c.Fail("section %d is cut short", number)
			return
		}
		inner := c.within(Coder{buf: c.take(int(length)), decoding: true, level: c.level, pool: c.pool}, sections[0].Code)
		if err := inner.Finish(); err != nil {
			c.err, c.read = cmp.Or(c.err, err), len(c.buf)
			return
		}
	}
}
