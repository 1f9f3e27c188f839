package codec

import (
	"encoding/binary"
	"math/bits"
)

// These are the varints of encoding/binary. An announce codes several hundred, so one of a single byte
// takes no call, and one of up to eight is handled as a word, without a loop. See journal/cost-after-replication.md.

// continuations has the top bit of each byte, which says that another follows.
const continuations = 0x8080808080808080

// readShort reads a varint if that is a single byte.
func (c *Coder) readShort() (x uint64, ok bool) {
	if at := c.read; uint(at) < uint(len(c.buf)) && c.buf[at] < 0x80 {
		c.read++
		return uint64(c.buf[at]), true
	}
	return 0, false
}

// readWord reads a varint of up to eight bytes, if so many are at hand, and returns its bytes for packSevens.
// The two are apart so that each can be inlined.
func (c *Coder) readWord() (word uint64, ok bool) {
	if c.read+8 > len(c.buf) {
		return 0, false
	}
	word = binary.LittleEndian.Uint64(c.buf[c.read:])
	ends := ^word & continuations
	if ends != 0 {
		c.read += bits.TrailingZeros64(ends)>>3 + 1
	}
	return word & (ends ^ (ends - 1)), ends != 0
}

// readUvarint reads any varint.
func (c *Coder) readUvarint() (x uint64, ok bool) {
	if x, ok = c.readWord(); ok {
		return packSevens(x), true
	}
	return c.readAny()
}

// readAny is the slow way of readUvarint.
func (c *Coder) readAny() (x uint64, ok bool) {
	c.refill(binary.MaxVarintLen64)
	x, n := binary.Uvarint(c.buf[c.read:])
	c.read += max(0, n)
	return x, n > 0
}

// readVarint reads any signed varint, and fails if there is none.
func (c *Coder) readVarint() int64 {
	x, ok := c.readUvarint()
	if !ok {
		c.Fail("bad integer")
	}
	return unzigzag(x)
}

// putShort writes a varint if that is a single byte, and there is room.
func (c *Coder) putShort(x uint64) (ok bool) {
	if ok = x < 0x80 && len(c.buf) < cap(c.buf); ok {
		c.buf = c.buf[:len(c.buf)+1]
		c.buf[len(c.buf)-1] = byte(x)
	}
	return ok
}

// putUvarint writes any varint. Like append, it leaves the buffer's further capacity as it is.
func (c *Coder) putUvarint(x uint64) {
	at, n := len(c.buf), int(varintBytes(x))
	c.Reserve(n)
	c.buf = c.buf[:at+n]
	into := c.buf[at:]
	if n == 1 || n > 8 {
		binary.PutUvarint(into, x)
		return
	}
	if x = spreadSevens(x, uint(n)); n < 4 { // the two writes may overlap
		binary.LittleEndian.PutUint16(into, uint16(x))
		binary.LittleEndian.PutUint16(into[n-2:], uint16(x>>(uint(8*n-16)&63)))
	} else {
		binary.LittleEndian.PutUint32(into, uint32(x))
		binary.LittleEndian.PutUint32(into[n-4:], uint32(x>>(uint(8*n-32)&63)))
	}
}

func varintBytes(x uint64) uint { return (uint(bits.Len64(x|1))*9 + 64) / 64 }

// packSevens joins the low seven bits of each byte.
func packSevens(x uint64) uint64 {
	x = x&0x007f007f007f007f | x&0x7f007f007f007f00>>1
	x = x&0x00003fff00003fff | x&0x3fff00003fff0000>>2
	return x&0x000000000fffffff | x&0x0fffffff00000000>>4
}

// spreadSevens returns the varint of x, which has n bytes, and at most eight.
func spreadSevens(x uint64, n uint) uint64 {
	x = x&0x000000000fffffff | x<<4&0x0fffffff00000000
	x = x&0x00003fff00003fff | x<<2&0x3fff00003fff0000
	return x&0x007f007f007f007f | x<<1&0x7f007f007f007f00 | continuations>>8>>((64-8*n)&63)
}

func zigzag(x int64) uint64 { return uint64(x<<1 ^ x>>63) }

func unzigzag(x uint64) int64 { return int64(x>>1) ^ -int64(x&1) }

// Varints fills values from the start of src, and returns the rest of that. It gives up and returns nil at a varint
// of over eight bytes, and at one that begins in the last seven of src. An Int's value is zigzagged.
func Varints(src []byte, values []uint64) (rest []byte) {
	at := 0
	for i := range values {
		if len(src)-at < 8 {
			return nil
		}
		word := binary.LittleEndian.Uint64(src[at:])
		if word&0x80 == 0 {
			values[i], at = word&0x7f, at+1
			continue
		}
		ends := ^word & continuations
		if ends == 0 {
			return nil
		}
		values[i], at = packSevens(word&(ends^(ends-1))), at+bits.TrailingZeros64(ends)>>3+1
	}
	return src[at:]
}
