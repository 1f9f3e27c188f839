package codec

import (
	"cmp"
	"maps"
	"slices"
)

// Len codes the length of a collection and returns it. Every element must take
// at least one byte, which bounds a decoded length by the input's.
func Len(c *Coder, n int) int {
	if c.none(n) {
		return 0
	}
	length := uint64(n)
	Uint(c, &length)
	if c.decoding && !c.has(length) {
		c.Fail("length %d is past the end", length)
		return 0
	}
	return int(length)
}

// none codes a length if it is zero, as most are, and if that is quick.
func (c *Coder) none(n int) bool {
	if !c.decoding {
		return n == 0 && c.putShort(0)
	}
	if at := c.read; uint(at) < uint(len(c.buf)) && c.buf[at] == 0 {
		c.read++
		return true
	}
	return false
}

// Slice codes a slice of Values. An empty one decodes as nil.
func Slice[T any, P Pointer[T]](c *Coder, v *[]T) {
	if c.none(len(*v)) {
		if c.decoding {
			*v = nil
		}
		return
	}
	SliceOf(c, v, func(c *Coder, item *T) { P(item).Code(c) })
}

// SliceOf codes a slice with the given coder of one element.
func SliceOf[T any](c *Coder, v *[]T, code func(*Coder, *T)) {
	n := Len(c, len(*v))
	if c.decoding {
		*v = Make[T](c, n)
	}
	if n > 0 {
		codeItems(c, (*v)[:n], code)
	}
}

// Refill is Slice, but decodes into the spare capacity of an empty slice if that is enough.
func Refill[T any, P Pointer[T]](c *Coder, v *[]T) {
	if len(*v) == 0 && c.none(0) {
		return
	}
	if !c.decoding || len(*v) > 0 || cap(*v) == 0 {
		Slice[T, P](c, v)
		return
	}
	*v = append(*v, make([]T, Len(c, 0))...)
	codeItems(c, *v, func(c *Coder, item *T) { P(item).Code(c) })
}

// codeItems sizes an encoding by its first few items, which spares a long one most of its copies.
func codeItems[T any](c *Coder, items []T, code func(*Coder, *T)) {
	const sample = 16
	for i, start := 0, len(c.buf); i < len(items) && c.err == nil; i++ {
		if i == sample && !c.decoding {
			const margin = 2 // items' worth
			c.Reserve(min((len(c.buf)-start)*(len(items)-sample)/(sample-margin), growthBytesMax))
		}
		code(c, &items[i])
	}
}

// Map codes a map in the order of its keys. A decoded map is never nil.
func Map[K cmp.Ordered, V any](c *Coder, v *map[K]V, key func(*Coder, *K), value func(*Coder, *V)) {
	MapFunc(c, v, cmp.Compare[K], key, value)
}

// MapFunc is Map for keys that need their own total order.
func MapFunc[K comparable, V any](c *Coder, v *map[K]V, compare func(K, K) int, key func(*Coder, *K), value func(*Coder, *V)) {
	n := Len(c, len(*v))
	var k, noKey K
	var item, noItem V
	if !c.decoding {
		for _, k = range slices.SortedFunc(maps.Keys(*v), compare) {
			item = (*v)[k]
			key(c, &k)
			value(c, &item)
		}
		return
	}
	*v = make(map[K]V, n)
	for ; n > 0 && c.err == nil; n-- {
		k, item = noKey, noItem
		key(c, &k)
		value(c, &item)
		(*v)[k] = item
	}
}

// Optional codes a pointer that may be nil.
func Optional[T any, P Pointer[T]](c *Coder, v **T) {
	present := *v != nil
	Bool(c, &present)
	if c.decoding {
		*v = nil
		if present {
			*v = new(T)
		}
	}
	if present {
		P(*v).Code(c)
	}
}

// List is a slice of Values that is itself a Value.
type List[T any, P Pointer[T]] []T

// Code implements Value.
func (l *List[T, P]) Code(c *Coder) { Slice[T, P](c, (*[]T)(l)) }
