// Package memo shares large values that never change, and that many goroutines want at once.
package memo

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
)

// entriesMax bounds the values that are kept, however small.
const entriesMax = 1024

// Cache loads each value once for all who wait for it, and keeps those that were used last.
type Cache[V any] struct {
	bytesMax int
	loads    *semaphore.Weighted
	flights  singleflight.Group

	mu      sync.Mutex
	entries []entry[V] // the latest used is last
	bytes   int
}

type entry[V any] struct {
	key   string
	value V
	bytes int
}

// New returns a cache that keeps up to bytesMax, and runs up to loadsMax loads at once. Further loads wait.
func New[V any](bytesMax int, loadsMax int64) *Cache[V] {
	return &Cache[V]{bytesMax: bytesMax, loads: semaphore.NewWeighted(loadsMax)}
}

// Get returns a value that nobody may change. All who wait for a load get its error, which is not kept.
func (c *Cache[V]) Get(ctx context.Context, key string, load func() (value V, bytes int, err error)) (V, error) {
	shared, err, _ := c.flights.Do(key, func() (any, error) {
		if value, kept := c.use(key); kept {
			return value, nil
		}
		if err := c.loads.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer c.loads.Release(1)
		value, bytes, err := load()
		if err == nil {
			c.keep(entry[V]{key, value, bytes})
		}
		return value, err
	})
	value, _ := shared.(V)
	return value, err
}

func (c *Cache[V]) use(key string) (value V, kept bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.entries, func(e entry[V]) bool { return e.key == key })
	if i < 0 {
		return value, false
	}
	used := c.entries[i]
	c.entries = append(slices.Delete(c.entries, i, i+1), used)
	return used.value, true
}

func (c *Cache[V]) keep(added entry[V]) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries, c.bytes = append(c.entries, added), c.bytes+added.bytes
	for c.bytes > c.bytesMax || len(c.entries) > entriesMax {
		c.bytes -= c.entries[0].bytes
		c.entries = slices.Delete(c.entries, 0, 1)
	}
}
