package torrent

// pool allocates many items at once. The collector misses the cache for each pointer to a
// small object, and hardly ever for one into a large array. Its zero value is empty.
type pool[T any] struct {
	unused []T
	free   []*T
	made   int
}

// poolItemsMax is chosen, for arrays of about 100 kB.
const poolItemsMax = 256

// get returns a zero item.
func (p *pool[T]) get() *T {
	if n := len(p.free); n > 0 {
		item := p.free[n-1]
		p.free = p.free[:n-1]
		return item
	}
	if len(p.unused) == 0 {
		p.unused = make([]T, min(p.made+1, poolItemsMax))
	}
	item := &p.unused[0]
	p.unused, p.made = p.unused[1:], p.made+1
	return item
}

// put takes back an item that nothing refers to any more.
func (p *pool[T]) put(item *T) {
	var zero T
	*item = zero
	p.free = append(p.free, item)
}
