package codec

import (
	"encoding/binary"
	"math/bits"
)

// PageBytes is how much a Page holds.
const PageBytes = 512

// Page holds one short encoding, for the few coders that every announce runs. Such a coder handles only the usual shape
// of its value, leaves the others to that value's Code, and has a test that the two agree. See journal/the-short-path.md.
//
// A Page has room past its end, and its positions wrap. So a field takes no check and no branch, and the position stays
// in a register. A reader checks once, at the end, that its position is the encoding's length.
type Page [PageBytes + pageMargin]byte

// pageMargin bounds Bytes.
const pageMargin = 96

// PageIntMax bounds the magnitude of a number in a Page, whose varints are a word at most.
const PageIntMax = 1 << 55

// Load copies an encoding into p, and reports whether it fits.
func (p *Page) Load(encoding []byte) bool { return copy(p[:PageBytes], encoding) == len(encoding) }

// Byte returns the byte at a position.
func (p *Page) Byte(at uint) byte { return p[at%PageBytes] }

// Bytes returns the next 96 bytes.
func (p *Page) Bytes(at uint) *[pageMargin]byte { return (*[pageMargin]byte)(p[at%PageBytes:]) }

// Uint reads what the function Uint wrote. A number that is too long leads to a position past every encoding.
func (p *Page) Uint(at uint) (x uint64, next uint) {
	x = binary.LittleEndian.Uint64(p[at%PageBytes:])
	ends := ^x & continuations
	last := uint(bits.TrailingZeros64(ends))
	return packSevens(x & (ends ^ (ends - 1))), at + 1 + last>>3 + last>>6*PageBytes
}

// Int is Uint for a signed number.
func (p *Page) Int(at uint) (x int64, next uint) {
	word := binary.LittleEndian.Uint64(p[at%PageBytes:])
	ends := ^word & continuations
	last := uint(bits.TrailingZeros64(ends))
	return unzigzag(packSevens(word & (ends ^ (ends - 1)))), at + 1 + last>>3 + last>>6*PageBytes
}

// Hash is Uint for a number that may take all 64 bits.
func (p *Page) Hash(at uint) (x uint64, next uint) {
	bytes := p.Bytes(at)
	word := binary.LittleEndian.Uint64(bytes[:])
	if word&continuations != continuations {
		return p.Uint(at)
	}
	goesOn := bytes[8] >> 7
	top := bytes[9] & -goesOn
	return packSevens(word) | uint64(bytes[8]&0x7f)<<56 | uint64(top)<<63, at + 9 + uint(goesOn) + uint(top>>1)*PageBytes
}

// PutByte writes a byte, and returns the next position.
func (p *Page) PutByte(at uint, b byte) (next uint) {
	p[at%PageBytes] = b
	return at + 1
}

// PutUint writes a number below twice PageIntMax.
func (p *Page) PutUint(at uint, x uint64) (next uint) {
	n := varintBytes(x)
	binary.LittleEndian.PutUint64(p[at%PageBytes:], spreadSevens(x, n))
	return at + n
}

// PutInt writes a number whose magnitude is below PageIntMax.
func (p *Page) PutInt(at uint, x int64) (next uint) {
	n := varintBytes(zigzag(x))
	binary.LittleEndian.PutUint64(p[at%PageBytes:], spreadSevens(zigzag(x), n))
	return at + n
}

// Masks follows the masks of SetSparse through a Page. The zero value comes before the first.
type Masks struct{ at, left uint }

// Near reads what the function Near wrote under SetSparse.
func (p *Page) Near(m *Masks, at uint, usual int64) (amount int64, next uint) {
	if m.left == 0 {
		m.at, m.left, at = at, 8, at+1
	}
	if m.left--; p.Byte(m.at)>>(m.left%8)&1 == 0 {
		return usual, at
	}
	word := binary.LittleEndian.Uint64(p[at%PageBytes:])
	ends := ^word & continuations
	last := uint(bits.TrailingZeros64(ends))
	return amountAt(unzigzag(packSevens(word&(ends^(ends-1)))), usual), at + 1 + last>>3 + last>>6*PageBytes
}

// Usual passes over up to eight amounts in a row. If one is not as usual, that leads to a position past every encoding.
func (p *Page) Usual(m *Masks, at, amounts uint) (next uint) {
	set := uint(p.Byte(m.at)) & (1<<(m.left%8) - 1)
	if m.left < amounts {
		set, m.at, m.left, at = set<<8|uint(p.Byte(at)), at, m.left+8, at+1
	}
	m.left -= amounts
	return at + set>>(m.left%8)*PageBytes
}

// PutNear writes what Near reads.
func (p *Page) PutNear(m *Masks, at uint, amount, usual int64) (next uint) {
	if at = p.PutUsual(m, at, 1); amount == usual {
		return at
	}
	p[m.at%PageBytes] |= 1 << (m.left % 8)
	distance := zigzag(distanceOf(amount, usual))
	n := varintBytes(distance)
	binary.LittleEndian.PutUint64(p[at%PageBytes:], spreadSevens(distance, n))
	return at + n
}

// PutUsual writes what Usual reads.
func (p *Page) PutUsual(m *Masks, at, amounts uint) (next uint) {
	if m.left < amounts {
		p[at%PageBytes], m.at, m.left, at = 0, at, m.left+8, at+1
	}
	m.left -= amounts
	return at
}

// Decoder returns a Coder that goes on reading at a position, which must not be past the encoding's end. It is for a rare part of the value.
func (p *Page) Decoder(m *Masks, at, end uint) Coder {
	return Coder{buf: p[:end], read: int(at), decoding: true, sparse: true, maskAt: int32(m.at), maskLeft: uint8(m.left)}
}

// Encoder is the same for writing. The part must fit in p.
func (p *Page) Encoder(m *Masks, at uint) Coder {
	return Coder{buf: p[:at], sparse: true, maskAt: int32(m.at), maskLeft: uint8(m.left)}
}

// After returns the position that such a Coder has reached, and brings m up to it. After an error that is past every encoding.
func (m *Masks) After(c *Coder) (next uint) {
	switch m.at, m.left = uint(c.maskAt), uint(c.maskLeft); {
	case c.err != nil:
		return PageBytes + 1
	case c.decoding:
		return uint(c.read)
	}
	return uint(len(c.buf))
}
