package codec

import "math/bits"

// Bits codes fields in less than whole bytes, for history that is kept by the
// million. A field costs little when it is what its caller expects, and any value
// can be coded.
//
// Its bytes take their place in the Coder's buffer when their first bit does, so
// ordinary fields may be coded in between. There is nothing to flush. Callers leave
// out fields that are usually zero, so they must decode into a zero value.
type Bits struct {
	*Coder
	at      int  // where the current byte is, when encoding
	current byte // and what it is, when decoding
	left    int  // how many of its bits are unused
}

// Integer is what Bits can code. Arithmetic on it wraps, the same way in both directions.
type Integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int32 | ~int64
}

// Align leaves the rest of the current byte unused. Equal values that start on a
// byte give equal bytes, which a compressor can find.
func (b *Bits) Align() { b.left = 0 }

// field codes the low width bits of v, and returns them.
func (b *Bits) field(v uint64, width int) uint64 {
	if b.decoding {
		return b.read(width)
	}
	v &= 1<<width - 1
	b.write(v, width)
	return v
}

func (b *Bits) write(v uint64, width int) {
	if b.left > 0 {
		b.buf[b.at] |= byte(v << (8 - b.left))
	}
	if width <= b.left {
		b.left -= width
		return
	}
	v, width = v>>b.left, width-b.left
	b.Reserve((width + 7) >> 3)
	at := len(b.buf)
	b.buf = b.buf[:at+(width+7)>>3]
	for i := range b.buf[at:] {
		b.buf[at+i], v = byte(v), v>>8
	}
	b.at, b.left = len(b.buf)-1, -width&7
}

func (b *Bits) read(width int) uint64 {
	v := uint64(b.current) >> (8 - b.left)
	for ; b.left < width; b.left += 8 {
		if b.unread() == 0 {
			b.Fail("cut short")
			b.left = 0
			return 0
		}
		b.current = b.take(1)[0]
		v |= uint64(b.current) << b.left
	}
	b.left -= width
	return v & (1<<width - 1)
}

// Is codes a condition in one bit, and returns it. When decoding, the argument is ignored.
func (b *Bits) Is(condition bool) bool {
	var bit uint64
	if condition {
		bit = 1
	}
	switch {
	case b.left == 0:
		return b.field(bit, 1) == 1
	case b.decoding:
		condition = b.current>>((8-b.left)&7)&1 == 1
	default:
		b.buf[b.at] |= byte(bit << ((8 - b.left) & 7))
	}
	b.left--
	return condition
}

// Flag codes a boolean in one bit.
func (b *Bits) Flag(v *bool) { storeDecoded(b, v, b.Is(*v)) }

// storeDecoded stores a decoded value. Encoding never writes, so values may be shared.
func storeDecoded[T any](b *Bits, v *T, coded T) {
	if b.decoding {
		*v = coded
	}
}

// golomb is the exponential Golomb code: order+1 bits below 2^order, and two more
// for each doubling after the first.
func (b *Bits) golomb(v uint64, order int) uint64 {
	doublings := bits.Len64(v >> order)
	if low := order + max(doublings-1, 0); !b.decoding && doublings+1+low < 64 { // both parts in one write
		b.write(1<<doublings-1|v&(1<<low-1)<<(doublings+1), doublings+1+low)
		return v
	}
	if b.decoding {
		doublings = b.readOnes(64 - order)
	} else {
		b.write(1<<doublings-1, min(doublings+1, 64-order))
	}
	if doublings == 0 {
		return b.field(v, order)
	}
	return b.belowTop(v, order+doublings)
}

// readOnes counts up to so many set bits, and reads the clear one that ends fewer.
func (b *Bits) readOnes(most int) (ones int) {
	if run := bits.TrailingZeros8(^(b.current >> (8 - b.left))); run < min(b.left, most) {
		b.left -= run + 1
		return run
	}
	for ones < most && b.read(1) == 1 {
		ones++
	}
	return ones
}

// belowTop codes a number of a known length, whose top bit goes without saying.
func (b *Bits) belowTop(v uint64, length int) uint64 {
	if length == 0 {
		return 0
	}
	return 1<<(length-1) | b.field(v, length-1)
}

// Low codes a number that has at most width bits.
func Low[T Integer](b *Bits, v *T, width int) { storeDecoded(b, v, T(b.field(uint64(*v), width))) }

// Small codes a number that is usually from zero to 2^order.
func Small[T Integer](b *Bits, v *T, order int) {
	storeDecoded(b, v, T(b.golomb(uint64(*v), order)))
}

// Around codes a number that is usually within 2^(order-1) of another.
func Around[T Integer](b *Bits, v *T, usual T, order int) {
	distance := unzigzag(b.golomb(zigzag(int64(*v)-int64(usual)), order))
	storeDecoded(b, v, usual+T(distance))
}

// Amount codes a number of which only the magnitude can be foreseen: it usually
// has about as many digits as like.
func Amount[T Integer](b *Bits, v *T, like T) {
	length := bits.Len64(uint64(*v))
	Around(b, &length, bits.Len64(uint64(like)), 2)
	if length < 0 || length > 64 {
		b.Fail("a number of %d bits", length)
		length = 0
	}
	storeDecoded(b, v, T(b.belowTop(uint64(*v), length)))
}

// Guess codes in one bit whether v is as guessed. If it is not, the caller must code it.
func Guess[T comparable](b *Bits, v *T, guess T) bool {
	right := b.Is(*v == guess)
	if right {
		storeDecoded(b, v, guess)
	}
	return right
}

// Few codes a slice that is usually empty or short. Items may take less than a
// byte, so a decoded one grows only as they are read.
func Few[T any](b *Bits, v *[]T, order int, code func(*T)) {
	n := uint64(len(*v))
	Small(b, &n, order)
	if b.decoding {
		*v = Make[T](b.Coder, int(min(n, uint64(b.unread())+1)))[:0]
	}
	for i := 0; uint64(i) < n && b.err == nil; i++ {
		if b.decoding {
			*v = append(*v, *new(T))
		}
		code(&(*v)[i])
	}
}
