package codec

import "net/netip"

// Uint codes an unsigned integer as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, v *T) {
	if !c.decoding {
		if x := uint64(*v); !c.putShort(x) {
			c.putUvarint(x)
		}
		return
	}
	x, ok := c.readShort()
	if !ok {
		if x, ok = c.readWord(); ok {
			x = packSevens(x)
		} else {
			x, ok = c.readAny()
		}
	}
	if !ok || uint64(T(x)) != x {
		c.Fail("bad unsigned integer")
		x = 0
	}
	*v = T(x)
}

// Int codes a signed integer as a zigzag varint.
func Int[T ~int | ~int8 | ~int16 | ~int32 | ~int64](c *Coder, v *T) {
	if !c.decoding {
		if x := zigzag(int64(*v)); !c.putShort(x) {
			c.putUvarint(x)
		}
		return
	}
	coded, ok := c.readShort()
	if !ok {
		if coded, ok = c.readWord(); ok {
			coded = packSevens(coded)
		} else {
			coded, ok = c.readAny()
		}
	}
	x := unzigzag(coded)
	if !ok || int64(T(x)) != x {
		c.Fail("bad integer")
		x = 0
	}
	*v = T(x)
}

// Ints is Int for each of some small integers. Those of one or two bytes take no call.
func Ints[T ~int32 | ~int64](c *Coder, values []T) {
	for i := range values {
		v := &values[i]
		if at := len(c.buf); !c.decoding && zigzag(int64(*v)) < 1<<14 && cap(c.buf)-at >= 2 {
			x := zigzag(int64(*v))
			second := int(x+1<<14-1<<7) >> 14 // 1 if it takes two
			into := c.buf[at : at+2]
			into[second] = byte(x >> 7)
			into[0], c.buf = byte(x)&0x7f|byte(second<<7), c.buf[:at+1+second]
		} else if rest := c.buf[c.read:]; c.decoding && len(rest) >= 2 && rest[0]&rest[1] < 0x80 {
			second := uint64(rest[0] >> 7)
			*v, c.read = T(unzigzag(uint64(rest[0]&0x7f)|uint64(rest[1])<<7&-second)), c.read+1+int(second)
		} else {
			Int(c, v)
		}
	}
}

// Bool codes a boolean in one byte.
func Bool(c *Coder, v *bool) {
	b := bitOf(*v)
	if !c.decoding && c.putShort(uint64(b)) {
		return
	}
	if at := c.read; c.decoding && uint(at) < uint(len(c.buf)) && c.buf[at] <= 1 {
		*v, c.read = c.buf[at] == 1, at+1
		return
	}
	Uint(c, &b)
	if c.decoding {
		if b > 1 {
			c.Fail("bad boolean")
		}
		*v = b == 1
	}
}

// bitOf compiles to no branch.
func bitOf(set bool) (bit uint8) {
	if set {
		bit = 1
	}
	return bit
}

// Fixed codes bytes whose length both sides know.
func Fixed(c *Coder, v []byte) {
	if !c.decoding {
		c.Reserve(len(v))
		c.buf = append(c.buf, v...)
		return
	}
	if !c.has(uint64(len(v))) {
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
	if c.decoding && !c.givesUpBuffer(len(*v)) {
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
	if !c.decoding {
		raw, size := v.As16(), v.BitLen()/8
		c.Reserve(1 + size)
		c.buf = append(c.buf, byte(size))
		c.buf = append(c.buf, raw[16-size:]...)
		return
	}
	var size uint8
	if Uint(c, &size); size != 0 && size != 4 && size != 16 {
		c.Fail("address of %d bytes", size)
		size = 0
	}
	var raw [16]byte
	Fixed(c, raw[:size])
	*v, _ = netip.AddrFromSlice(raw[:size])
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

// Flags codes up to sixteen booleans, in one byte unless one past the seventh is set. A further bit is an error.
func Flags(c *Coder, flags ...*bool) {
	if !c.decoding {
		var set uint64
		for i := len(flags) - 1; i >= 0; i-- {
			set += set + uint64(bitOf(*flags[i]))
		}
		if !c.putShort(set) {
			c.putUvarint(set)
		}
		return
	}
	set, ok := c.readShort()
	if !ok {
		set, ok = c.readUvarint()
	}
	if !ok {
		c.Fail("bad unsigned integer")
		set = 0
	} else if set>>len(flags) != 0 {
		c.Fail("unknown flags %#x", set)
		set = 0
	}
	for _, flag := range flags {
		*flag, set = set&1 != 0, set>>1
	}
}
