package v1

const poolPageItems = 128

// pool hands out indexes of zeroed items, never index zero. It grows by pages,
// so items do not move and growth copies nothing.
type pool[T any] struct {
	pages []*[poolPageItems]T
	last  uint32
	free  []uint32
}

func (p *pool[T]) at(index uint32) *T { return &p.pages[index/poolPageItems][index%poolPageItems] }

func (p *pool[T]) take() uint32 {
	if n := len(p.free); n > 0 {
		index := p.free[n-1]
		p.free = p.free[:n-1]
		return index
	}
	p.last++
	if int(p.last/poolPageItems) == len(p.pages) {
		p.pages = append(p.pages, new([poolPageItems]T))
	}
	return p.last
}

func (p *pool[T]) give(index uint32) {
	var zero T
	*p.at(index) = zero
	p.free = append(p.free, index)
}
