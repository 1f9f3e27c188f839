package codec

import (
	"iter"
	"slices"
)

const (
	// bulkItemsMin is the length from which putting a slice off beats encoding it.
	bulkItemsMin = 16
	// The most that goes into one piece of a lazy snapshot.
	pieceItemsMax = 64
	pieceBytesMax = 64 << 10
)

// deferred is a slice that is yet to be encoded, and the bytes that come before it.
type deferred struct {
	before []byte
	items  int
	step   int // items to a piece
	code   func(c *Coder, from, to int)
	// bytes, if it is set, takes the place of those three.
	bytes func() []byte
}

// LazySnapshotter is a Coder that puts off the long slices, which are most of a large
// value. Its owner can go on changing what it was given.
type LazySnapshotter struct {
	Coder
	// StepAside, if it is set, runs the function that LazyBytes was given. Its owner's value may change meanwhile.
	StepAside func(work func())
	later     []deferred
	piece     Coder
}

// NewLazySnapshotter returns an empty LazySnapshotter.
func NewLazySnapshotter() *LazySnapshotter {
	f := new(LazySnapshotter)
	f.Coder.later = &f.later
	return f
}

// WritePieces yields the encoding of all that f was given, as it was then, and empties f.
// Each piece is quick to make, and valid until the next. WritePieces returns false if
// yield did.
func (f *LazySnapshotter) WritePieces(yield func([]byte) bool) bool {
	later, rest := f.later, f.buf
	f.later, f.buf = nil, f.buf[:0]
	for _, d := range later {
		if !yield(d.before) || d.bytes != nil && !f.writeBytes(d.bytes, yield) {
			return false
		}
		for from := 0; from < d.items; from += d.step {
			f.piece.buf, f.piece.level = f.piece.buf[:0], f.level
			d.code(&f.piece, from, min(from+d.step, d.items))
			if !yield(f.piece.buf) {
				return false
			}
		}
	}
	return yield(rest)
}

func (f *LazySnapshotter) writeBytes(get func() []byte, yield func([]byte) bool) bool {
	var bytes []byte
	if f.StepAside != nil {
		f.StepAside(func() { bytes = get() })
	} else {
		bytes = get()
	}
	f.piece.buf = f.piece.buf[:0]
	Len(&f.piece, len(bytes))
	wanted := yield(f.piece.buf)
	for from := 0; wanted && from < len(bytes); from += pieceBytesMax {
		wanted = yield(bytes[from:min(from+pieceBytesMax, len(bytes))])
	}
	return wanted
}

// LazySnapshot captures v as it is now. The result, which serves once, yields the pieces
// of what Encode would have returned, whatever has happened to v since.
func LazySnapshot(v Value) iter.Seq[[]byte] {
	f := NewLazySnapshotter()
	v.Code(&f.Coder)
	return func(yield func([]byte) bool) { f.WritePieces(yield) }
}

func (c *Coder) putsOff(items int) bool { return c.later != nil && items >= bulkItemsMin }

func (c *Coder) putOff(items, step int, code func(c *Coder, from, to int)) {
	Len(c, items)
	c.addDeferred(deferred{items: items, step: step, code: code})
}

func (c *Coder) addDeferred(d deferred) {
	d.before, c.buf = c.buf, c.buf[len(c.buf):]
	*c.later = append(*c.later, d)
}

// Bulk is Slice for items that a plain copy captures: nothing that they point
// to ever changes.
func Bulk[T any, P Pointer[T]](c *Coder, v *[]T) {
	if c.putsOff(len(*v)) {
		v = new(slices.Clone(*v))
	}
	Immutable[T, P](c, v)
}

// Immutable is Slice for items that never change, so that a LazySnapshotter need not even
// copy them. The slice may still grow, or be replaced.
func Immutable[T any, P Pointer[T]](c *Coder, v *[]T) {
	if !c.putsOff(len(*v)) {
		Slice[T, P](c, v)
		return
	}
	items := *v
	c.putOff(len(items), pieceItemsMax, func(c *Coder, from, to int) {
		for i := from; i < to; i++ {
			P(&items[i]).Code(c)
		}
	})
}

// ImmutableBytes is Bytes for bytes that never change, as in Immutable.
func ImmutableBytes(c *Coder, v *[]byte) {
	if c.later == nil || len(*v) < pieceBytesMax {
		Bytes(c, v)
		return
	}
	bytes := *v
	c.putOff(len(bytes), pieceBytesMax, func(c *Coder, from, to int) { Fixed(c, bytes[from:to]) })
}

// LazyBytes is ImmutableBytes for bytes that are slow to get, and only encodes. A LazySnapshotter asks for them only when their turn comes.
func LazyBytes(c *Coder, bytes func() []byte) {
	if c.later != nil {
		c.addDeferred(deferred{bytes: bytes})
	} else {
		Bytes(c, new(bytes()))
	}
}

// Lazy encodes a number of items that never change, of which a LazySnapshotter puts step in a piece.
// To decode them, read their Len and then each.
func Lazy(c *Coder, items, step int, encode func(c *Coder, item int)) {
	encodeRange := func(c *Coder, from, to int) {
		for item := from; item < to; item++ {
			encode(c, item)
		}
	}
	if c.later != nil {
		c.putOff(items, step, encodeRange)
	} else {
		encodeRange(c, 0, Len(c, items))
	}
}
