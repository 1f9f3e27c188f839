package codec

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"
)

// Uint codes an unsigned integer as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, v *T) {
	if !c.decoding {
		c.putUvarint(uint64(*v))
		return
	}
	x, ok := c.uvarint()
	if !ok || uint64(T(x)) != x {
		c.Fail("bad unsigned integer")
		x = 0
	}
	*v = T(x)
}

// Int codes a signed integer as a zigzag varint.
func Int[T ~int | ~int8 | ~int16 | ~int32 | ~int64](c *Coder, v *T) {
	if !c.decoding {
		c.putUvarint(uint64(int64(*v)<<1 ^ int64(*v)>>63)) // zigzag, as in binary.AppendVarint
		return
	}
	zigzag, ok := c.uvarint()
	x := int64(zigzag>>1) ^ -int64(zigzag&1)
	if !ok || int64(T(x)) != x {
		c.Fail("bad integer")
		x = 0
	}
	*v = T(x)
}

// Bool codes a boolean in one byte.
func Bool(c *Coder, v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	Uint(c, &b)
	if c.decoding {
		if b > 1 {
			c.Fail("bad boolean")
		}
		*v = b == 1
	}
}

// Fixed codes bytes whose length both sides know.
func Fixed(c *Coder, v []byte) {
	if !c.decoding {
		c.reserve(len(v))
		c.buf = append(c.buf, v...)
		return
	}
	if c.unread() < len(v) {
		c.Fail("cut short")
		clear(v)
		return
	}
	copy(v, c.take(len(v)))
}

// Borrowed codes a byte string without copying: a decoded one points into the
// input, and lives only as long as that does.
func Borrowed(c *Coder, v *[]byte) {
	n := Len(c, len(*v))
	if !c.decoding {
		Fixed(c, *v)
		return
	}
	*v = c.take(n)
}

// Bytes codes a byte string. An empty one decodes as nil.
func Bytes(c *Coder, v *[]byte) {
	Borrowed(c, v)
	if c.decoding {
		*v = append([]byte(nil), *v...)
	}
}

// String codes a string.
func String[T ~string](c *Coder, v *T) {
	n := Len(c, len(*v))
	if !c.decoding {
		c.buf = append(c.buf, *v...)
		return
	}
	*v = T(c.take(n))
}

// Addr codes an IP address, or the zero address, without its zone.
func Addr(c *Coder, v *netip.Addr) {
	size := uint8(v.BitLen() / 8)
	Uint(c, &size)
	if size != 0 && size != 4 && size != 16 {
		c.Fail("address of %d bytes", size)
		size = 0
	}
	var raw [16]byte
	if v.IsValid() {
		raw = v.As16()
	}
	Fixed(c, raw[16-size:])
	if c.decoding {
		*v, _ = netip.AddrFromSlice(raw[16-size:])
	}
}

// AddrPort codes an IP address and a port.
func AddrPort(c *Coder, v *netip.AddrPort) {
	addr, port := v.Addr(), v.Port()
	Addr(c, &addr)
	Uint(c, &port)
	if c.decoding {
		*v = netip.AddrPortFrom(addr, port)
	}
}

// Near codes an amount as its distance from one that was coded before it and
// that it usually equals.
func Near(c *Coder, amount *int64, usual int64) {
	distance := *amount - usual
	Int(c, &distance)
	if c.Decoding() {
		*amount = usual + distance
	}
}

// Flags codes up to sixteen booleans, in one byte unless one past the seventh is set. A further bit is an error.
func Flags(c *Coder, flags ...*bool) {
	var set uint16
	for i, flag := range flags {
		if *flag {
			set |= 1 << i
		}
	}
	Uint(c, &set)
	if c.Decoding() && set>>len(flags) != 0 {
		c.Fail("unknown flags %#x", set)
		set = 0
	}
	for i := 0; c.Decoding() && i < len(flags); i++ {
		*flags[i] = set&(1<<i) != 0
	}
}

// uvarint reads one. Most are a single byte.
func (c *Coder) uvarint() (x uint64, ok bool) {
	if c.read < len(c.buf) && c.buf[c.read] < 0x80 {
		c.read++
		return uint64(c.buf[c.read-1]), true
	}
	x, n := binary.Uvarint(c.Buffer())
	c.read += max(0, n)
	return x, n > 0
}

// reserve doubles a buffer that lacks n bytes. Growing by a quarter, as append does, would
// leave four times an encoding's length as garbage.
func (c *Coder) reserve(n int) {
	if n > cap(c.buf)-len(c.buf) {
		c.buf = slices.Grow(c.buf, max(n, min(len(c.buf), doublingBytesMax)))
	}
}

// doublingBytesMax is chosen. It bounds the memory that a large encoding leaves unused.
const doublingBytesMax = 4 << 20

// putUvarint is binary.AppendUvarint in place.
func (c *Coder) putUvarint(x uint64) {
	c.reserve((bits.Len64(x|1) + 6) / 7)
	for ; x >= 0x80; x >>= 7 {
		c.buf = append(c.buf, byte(x)|0x80)
	}
	c.buf = append(c.buf, byte(x))
}
