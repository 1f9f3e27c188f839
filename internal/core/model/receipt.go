package model

import (
	"encoding/base64"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// ReceiptBytesMax bounds a Receipt.
const ReceiptBytesMax = 95

// ReceiptTextMax is the length of a Receipt's longest text.
const ReceiptTextMax = (1 + ReceiptBytesMax) * 4 / 3

// Receipt is what the counter gives a client to bring back, as a tracker id or as a redirect's
// ticket, under CountByProof. Only the counter reads its bytes, and a client may have made them up.
// The zero value is none, and two receipts are equal if their bytes are.
type Receipt struct {
	size  uint8
	bytes [ReceiptBytesMax]byte
}

// ReceiptOf copies b. It returns none if b is longer than ReceiptBytesMax.
func ReceiptOf(b []byte) (r Receipt) {
	if len(b) <= ReceiptBytesMax {
		r.size = uint8(copy(r.bytes[:], b))
	}
	return r
}

// ForeignReceipt stands for a tracker id that another tracker has issued. It proves nothing, but is not none.
var ForeignReceipt = ReceiptOf([]byte{0})

// Bytes points into r.
func (r *Receipt) Bytes() []byte { return r.bytes[:r.size] }

// Shorten keeps the first so many of r's bytes.
func (r *Receipt) Shorten(size int) {
	clear(r.bytes[size:r.size])
	r.size = uint8(size)
}

// Extend appends b, unless r would then be longer than ReceiptBytesMax.
func (r *Receipt) Extend(b []byte) {
	if int(r.size)+len(b) <= ReceiptBytesMax {
		r.size += uint8(copy(r.bytes[r.size:], b))
	}
}

// Empty reports whether r is none.
func (r *Receipt) Empty() bool { return r.size == 0 }

// Code implements codec.Value.
func (r *Receipt) Code(c *codec.Coder) {
	size := codec.Len(c, int(r.size))
	if size > ReceiptBytesMax {
		c.Fail("a receipt of %d bytes", size)
		size = 0
	}
	if c.Decoding() {
		*r = Receipt{size: uint8(size)}
	}
	codec.Fixed(c, r.Bytes())
}

// Append appends r's text, which has only letters, digits, '-' and '_', since Transmission sends it
// back unescaped. It spells a zero byte first, with which no TrackerID begins.
func (r *Receipt) Append(dst []byte) []byte {
	var marked [1 + ReceiptBytesMax]byte
	size := 1 + copy(marked[1:], r.Bytes())
	return base64.RawURLEncoding.AppendEncode(dst, marked[:size])
}

// ParseReceipt reads what Append wrote. Other text is none, since it may be another tracker's.
func ParseReceipt(text []byte) Receipt {
	var marked [1 + ReceiptBytesMax]byte
	if len(text) > ReceiptTextMax {
		return Receipt{}
	}
	size, err := base64.RawURLEncoding.Decode(marked[:], text)
	if err != nil || size == 0 || marked[0] != 0 {
		return Receipt{}
	}
	return ReceiptOf(marked[1:size])
}

// Returned is what an announce says, under CountByProof, of the replies that its client has read and will read.
type Returned struct {
	// Echo is its tracker id, and Ticket is that of the redirect which it follows.
	Echo, Ticket Receipt
	// Unread says that no client reads the reply, as behind a mirror or in a backtest.
	Unread bool
	// NoRedirect says that the client reads the reply, but that this cannot be a redirect.
	NoRedirect bool
}

func (r *Returned) empty() bool {
	return r.Echo.Empty() && r.Ticket.Empty() && !r.Unread && !r.NoRedirect
}

// Code implements codec.Value.
func (r *Returned) Code(c *codec.Coder) {
	echoes, follows := !r.Echo.Empty(), !r.Ticket.Empty()
	codec.Flags(c, &echoes, &follows, &r.Unread, &r.NoRedirect)
	if echoes {
		r.Echo.Code(c)
	}
	if follows {
		r.Ticket.Code(c)
	}
}
