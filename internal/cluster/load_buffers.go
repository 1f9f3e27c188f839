package cluster

import (
	"cmp"
	"slices"
	"sync"
)

// loadBuffers passes the memory of one restored snapshot on to the next, and lets go of it with the last. A sync.Pool
// would keep it for two more collections, which at 25 million peers counted 1.2 GiB against the budget for minutes.
type loadBuffers struct {
	mu    sync.Mutex
	loads int      // that are under way, or wait for their turn
	spare [][]byte // the largest last
}

// begin comes before a load waits, and end after it.
func (b *loadBuffers) begin() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.loads++
}

// take may return nil.
func (b *loadBuffers) take() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	last := len(b.spare) - 1
	if last < 0 {
		return nil
	}
	buffer := b.spare[last]
	b.spare = slices.Delete(b.spare, last, last+1)
	return buffer
}

// end takes back the memory that the load has used, if any.
func (b *loadBuffers) end(buffer []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.loads--; b.loads == 0 {
		b.spare = nil
	} else if cap(buffer) > 0 {
		b.spare = append(b.spare, buffer)
		slices.SortFunc(b.spare, func(x, y []byte) int { return cmp.Compare(cap(x), cap(y)) })
	}
}
