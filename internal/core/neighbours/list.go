package neighbours

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// pageItems is chosen, so that a page is allocated in microseconds.
const pageItems = 4096

// list only grows at its end, a page at a time. A storm's lists reach tens of megabytes, and
// copying one to grow it would hold up the shard. The zero value is empty.
type list[T any, P codec.Pointer[T]] struct {
	pages [][]T
	len   int
}

func (l *list[T, P]) add(item T) {
	switch {
	case l.len == 0:
		l.pages = [][]T{nil} // it grows, since most storms are small
	case l.len%pageItems == 0:
		l.pages = append(l.pages, make([]T, 0, pageItems))
	}
	last := &l.pages[len(l.pages)-1]
	*last, l.len = append(*last, item), l.len+1
}

// view returns the pages as they are now, for any goroutine.
func (l *list[T, P]) view() [][]T { return slices.Clone(l.pages) }

// Code gives the bytes of codec.Slice.
func (l *list[T, P]) Code(c *codec.Coder) {
	if !c.Decoding() {
		pages := l.view()
		codec.Indexed(c, l.len, func(c *codec.Coder, i int) { P(&pages[i/pageItems][i%pageItems]).Code(c) })
		return
	}
	*l = list[T, P]{}
	item := new(T)
	for n := codec.Len(c, 0); l.len < n && c.Err() == nil; {
		P(item).Code(c)
		l.add(*item)
	}
}
