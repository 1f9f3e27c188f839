package model

import "github.com/lanternhold/lanternhold/internal/core/codec"

// UserAgentBytesMax is as much of a user agent as the sites' tables hold.
const UserAgentBytesMax = 64

// UserAgent is the start of a client's User-Agent header. It is an array, so that an
// announce carries it without an allocation. The zero value is the empty text.
type UserAgent struct {
	length uint8
	text   [UserAgentBytesMax]byte
}

// Set keeps the start of header, with a question mark for each byte that is not printable ASCII.
func (u *UserAgent) Set(header []byte) {
	*u = UserAgent{}
	u.length = uint8(copy(u.text[:], header))
	for i, b := range u.text[:u.length] {
		if b < ' ' || b > '~' {
			u.text[i] = '?'
		}
	}
}

// Empty reports whether the client sent none.
func (u *UserAgent) Empty() bool { return u.length == 0 }

// Bytes returns the text, which points into u.
func (u *UserAgent) Bytes() []byte { return u.text[:u.length] }

func (u *UserAgent) String() string { return string(u.text[:u.length]) }

// Code implements codec.Value.
func (u *UserAgent) Code(c *codec.Coder) {
	if c.Decoding() {
		*u = UserAgent{}
	}
	codec.Uint(c, &u.length)
	if u.length > UserAgentBytesMax {
		c.Fail("user agent of %d bytes", u.length)
		u.length = 0
	}
	codec.Fixed(c, u.text[:u.length])
}
