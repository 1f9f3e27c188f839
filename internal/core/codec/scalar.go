package codec

import (
	"encoding/binary"
	"net/netip"
)

// Uint codes an unsigned integer as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, v *T) {
	if !c.decoding {
		c.putUvarint(uint64(*v))
		return
	}
	x, n := binary.Uvarint(c.Buffer())
	if n <= 0 || uint64(T(x)) != x {
		c.Fail("bad unsigned integer")
		x, n = 0, 0
	}
	*v, c.read = T(x), c.read+n
}

// Int codes a signed integer as a zigzag varint.
func Int[T ~int | ~int8 | ~int16 | ~int32 | ~int64](c *Coder, v *T) {
	if !c.decoding {
		c.putUvarint(uint64(int64(*v)<<1 ^ int64(*v)>>63)) // zigzag, as in binary.AppendVarint
		return
	}
	x, n := binary.Varint(c.Buffer())
	if n <= 0 || int64(T(x)) != x {
		c.Fail("bad integer")
		x, n = 0, 0
	}
	*v, c.read = T(x), c.read+n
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
		c.buf = append(c.buf, *v...)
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

// Flags codes up to seven booleans in one byte. A further bit is an error.
func Flags(c *Coder, flags ...*bool) {
	var bits uint8
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	Uint(c, &bits)
	if c.Decoding() && bits>>len(flags) != 0 {
		c.Fail("unknown flags %#x", bits)
		bits = 0
	}
	for i := 0; c.Decoding() && i < len(flags); i++ {
		*flags[i] = bits&(1<<i) != 0
	}
}

// putUvarint is binary.AppendUvarint in place.
func (c *Coder) putUvarint(x uint64) {
	for ; x >= 0x80; x >>= 7 {
		c.buf = append(c.buf, byte(x)|0x80)
	}
	c.buf = append(c.buf, byte(x))
}
