package query

import (
	"bytes"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// valueBytesMax bounds a decoded name or value. The longest usable one is a receipt.
const valueBytesMax = model.ReceiptTextMax

// unescape decodes percent escapes, into buf if there are any. It fails on a
// broken escape, and on an escaped value that does not fit.
func unescape(buf *[valueBytesMax]byte, escaped []byte) ([]byte, bool) {
	if bytes.IndexByte(escaped, '%') < 0 {
		return escaped, true
	}
	n := 0
	for i := 0; i < len(escaped); i++ {
		b := escaped[i]
		if b == '%' {
			if i+2 >= len(escaped) {
				return nil, false
			}
			high, low := hexDigit(escaped[i+1]), hexDigit(escaped[i+2])
			if high|low > 0xf {
				return nil, false
			}
			b = high<<4 | low
			i += 2
		}
		if n == len(buf) {
			return nil, false
		}
		buf[n] = b
		n++
	}
	return buf[:n], true
}

// hexDigit returns 0xff for a byte that is not one.
func hexDigit(b byte) byte {
	if b-'0' < 10 {
		return b - '0'
	}
	if letter := b | 0x20; letter-'a' < 6 {
		return letter - 'a' + 10
	}
	return 0xff
}

// sameText reports whether two escaped values are spellings of the same bytes.
func sameText(a, b []byte) bool {
	var bufA, bufB [valueBytesMax]byte
	plainA, okA := unescape(&bufA, a)
	plainB, okB := unescape(&bufB, b)
	return okA && okB && bytes.Equal(plainA, plainB)
}

// decimalOr reads digits alone, in 0..2^63-1, and returns fallback for anything else.
func decimalOr(escaped []byte, fallback int64) int64 {
	var buf [valueBytesMax]byte
	digits, _ := unescape(&buf, escaped)
	if len(digits) == 0 {
		return fallback
	}
	var n int64
	for _, b := range digits {
		digit := int64(b - '0')
		if digit > 9 || n > (math.MaxInt64-digit)/10 {
			return fallback
		}
		n = n*10 + digit
	}
	return n
}
