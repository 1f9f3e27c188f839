package codec

// Pool is memory for the lists of values that are decoded, used and dropped one after another. It makes no
// garbage, and stays in the processor's cache. Its zero value is ready, and a nil Pool allocates.
type Pool struct {
	// slabs has one *slab for each type of item. They are a few, so they are searched in turn.
	slabs []interface{ reset() }
}

type slab[T any] struct {
	items []T // those past used are zero
	used  int
}

// slabItemsMax is chosen. It bounds what a Pool keeps after a huge value.
const slabItemsMax = 4096

// UsePool has a decoder take its lists from p.
func (c *Coder) UsePool(p *Pool) { c.pool = p }

// Reset ends the life of all lists that came from p. It clears them, so that a use that comes too late shows in any test.
func (p *Pool) Reset() {
	for _, s := range p.slabs {
		s.reset()
	}
}

func (s *slab[T]) reset() {
	clear(s.items[:s.used])
	s.used = 0
}

// Make returns n zero items for a decoder to fill, or nil for none. An append to them moves them.
func Make[T any](c *Coder, n int) []T {
	switch {
	case n == 0:
		return nil
	case c.pool == nil || n > slabItemsMax:
		return make([]T, n)
	}
	s := slabOf[T](c.pool)
	if s.used+n > len(s.items) {
		s.items, s.used = make([]T, min(2*max(len(s.items), s.used+n), slabItemsMax)), 0
	}
	s.used += n
	return s.items[s.used-n : s.used : s.used]
}

func slabOf[T any](p *Pool) *slab[T] {
	for _, known := range p.slabs {
		if s, ok := known.(*slab[T]); ok {
			return s
		}
	}
	s := new(slab[T])
	p.slabs = append(p.slabs, s)
	return s
}
