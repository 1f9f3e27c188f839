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
			high, low := hexDigits[escaped[i+1]], hexDigits[escaped[i+2]]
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

// hexDigits has 0xff for a byte that is not one. A comparison would be mispredicted for every other digit of a hash.
var hexDigits = func() (values [256]byte) {
	for b := range values {
		values[b] = 0xff
	}
	for value := range byte(16) {
		values["0123456789abcdef"[value]], values["0123456789ABCDEF"[value]] = value, value
	}
	return values
}()

// sameText reports whether two escaped values are spellings of the same bytes.
func sameText(a, b []byte) bool {
	var bufA, bufB [valueBytesMax]byte
	plainA, okA := unescape(&bufA, a)
	plainB, okB := unescape(&bufB, b)
	return okA && okB && bytes.Equal(plainA, plainB)
}

// decimalOr reads digits alone, in 0..2^63-1, and returns fallback for anything else.
func decimalOr(escaped []byte, fallback int64) int64 {
	n, ok := decimal(escaped)
	if !ok && len(escaped) > 0 {
		var buf [valueBytesMax]byte
		digits, _ := unescape(&buf, escaped)
		n, ok = decimal(digits)
	}
	if !ok {
		return fallback
	}
	return n
}

func decimal(digits []byte) (n int64, ok bool) {
	for _, b := range digits {
		digit := int64(b - '0')
		if digit > 9 || n >= math.MaxInt64/10 && n > (math.MaxInt64-digit)/10 {
			return 0, false
		}
		n = n*10 + digit
	}
	return n, len(digits) > 0
}
