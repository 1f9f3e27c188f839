// Package codec is the binary encoding of everything that is logged, stored or
// sent between nodes.
//
// A type describes its fields once, and that one method both writes and reads:
//
//	func (p *Period) Code(c *codec.Coder) {
//		codec.Int(c, &p.From)
//		codec.Int(c, &p.To)
//	}
//
// Equal values encode to equal bytes, so encodings can be hashed and compared.
// Decoding never panics, and allocates in proportion to its input.
package codec

import (
	"errors"
	"fmt"
	"slices"
)

// ErrMalformed marks bytes that are not an encoding of the expected type.
var ErrMalformed = errors.New("malformed encoding")

// ErrTooNew marks, beside ErrMalformed, bytes that say that a later build wrote them.
var ErrTooNew = errors.New("written by a later release")

// Value is a type that can be encoded and decoded.
type Value interface {
	Code(c *Coder)
}

// Pointer constrains a type parameter to a Value that points to T.
type Pointer[T any] interface {
	*T
	Value
}

// Coder either appends fields to a buffer or reads them from one. After a
// decoding error every further read yields zero. The zero Coder encodes.
type Coder struct {
	// buf is what is written so far, or the input. A field changes only its length or
	// read, and not its pointer, which would cost a barrier while the collector runs.
	buf      []byte
	read     int // how much of the input is used up
	decoding bool
	level    uint8 // see SetLevel
	// With sparse, the byte at maskAt has maskLeft bits for further calls of Near.
	sparse   bool
	maskLeft uint8
	maskAt   int32
	err      error
	later    *[]deferred // set in a LazySnapshotter
	source   *source     // set in a StreamDecoder
	pool     *Pool       // or nil
}

// Encoder returns a Coder that appends to dst.
func Encoder(dst []byte) Coder { return Coder{buf: dst} }

// Decoder returns a Coder that reads src.
func Decoder(src []byte) Coder { return Coder{buf: src, decoding: true} }

// Decoding reports whether c reads.
func (c *Coder) Decoding() bool { return c.decoding }

// SetLevel names the feature level of what is coded from here on. A stored value calls
// it once it has coded its version, so that its parts need no version of their own.
func (c *Coder) SetLevel(level uint8) { c.level = level }

// AtLevel reports whether SetLevel named at least this level.
func (c *Coder) AtLevel(level uint8) bool { return c.level >= level }

// Buffer returns the bytes written so far or, when decoding, those still unread. A stream fetches them all.
func (c *Coder) Buffer() []byte {
	if c.source != nil {
		c.fetchAll()
	}
	return c.buf[c.read:]
}

func (c *Coder) unread() int { return len(c.buf) - c.read }

// take uses up n bytes of the input, which must be there.
func (c *Coder) take(n int) []byte {
	c.read += n
	return c.buf[c.read-n : c.read : c.read]
}

// Reserve doubles an encoder's buffer if that lacks n bytes. Growing by a quarter, as append does, would
// leave four times an encoding's length as garbage.
func (c *Coder) Reserve(n int) {
	if n > cap(c.buf)-len(c.buf) {
		c.grow(n)
	}
}

// These are chosen. The second bounds the memory that a large encoding leaves unused.
const growthBytesMin, growthBytesMax = 24, 4 << 20

// grow stays a call, so that Reserve is small enough to be inlined.
//
//go:noinline
func (c *Coder) grow(n int) {
	c.buf = slices.Grow(c.buf, max(n, growthBytesMin, min(len(c.buf), growthBytesMax)))
}

// Err returns the first decoding error.
func (c *Coder) Err() error { return c.err }

// Fail records that the input is malformed, and discards the rest of it.
func (c *Coder) Fail(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
	if c.decoding {
		c.read = len(c.buf)
	}
}

// FailTooNew is Fail for input that a later build wrote.
func (c *Coder) FailTooNew(format string, args ...any) {
	if c.err == nil {
		c.Fail(format, args...)
		c.err = fmt.Errorf("%w (%w)", c.err, ErrTooNew)
	}
}

// Finish returns the first decoding error. Unread bytes are one.
func (c *Coder) Finish() error {
	if c.decoding && c.has(1) {
		c.Fail("%d bytes after the end", c.unread())
	}
	return c.err
}

// Encode returns the encoding of v.
func Encode(v Value) []byte { return Append(nil, v) }

// Append appends the encoding of v to dst.
func Append(dst []byte, v Value) []byte {
	c := Encoder(dst)
	v.Code(&c)
	return c.buf
}

// Decode fills v from all of src. The result shares no memory with src.
func Decode(src []byte, v Value) error {
	c := Decoder(src)
	v.Code(&c)
	return c.Finish()
}

// Version codes the format version that opens a stored value, and returns the
// one in use. A version that this build does not know is an error.
func Version(c *Coder, format string, current uint8) uint8 {
	return VersionUpTo(c, format, current, current)
}

// VersionUpTo is Version for a value that is not always written in its newest format.
func VersionUpTo(c *Coder, format string, written, newest uint8) uint8 {
	const unknown = "%s has format version %d, and this build reads up to %d"
	version := written
	Uint(c, &version)
	switch {
	case version == 0:
		c.Fail(unknown, format, version, newest)
	case version > newest:
		c.FailTooNew(unknown, format, version, newest)
	}
	return version
}

// Empty is the Value with no fields.
type Empty struct{}

// Code implements Value.
func (*Empty) Code(*Coder) {}
