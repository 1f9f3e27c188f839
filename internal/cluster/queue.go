package cluster

import "sync"

// queue hands items, in order and as many at once as have queued, to a goroutine
// of its own. Pushing never blocks; the Host bounds what it pushes.
type queue[T any] struct {
	wake chan struct{}

	start func()

	mu    sync.Mutex
	items []T
}

// startQueue returns a queue that runs from its first item until its engine stops.
func startQueue[T any](e *engine, serve func([]T)) *queue[T] {
	l := &queue[T]{wake: make(chan struct{}, 1)}
	run := func() {
		var items []T
		for e.ctx.Err() == nil {
			l.mu.Lock()
			items, l.items = l.items, items[:0]
			l.mu.Unlock()
			if len(items) > 0 {
				serve(items)
				clear(items)
				continue
			}
			select {
			case <-l.wake:
			case <-e.ctx.Done():
			}
		}
	}
	l.start = sync.OnceFunc(func() { e.tasks.Go(run) })
	return l
}

func (l *queue[T]) push(item T) {
	l.start()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = append(l.items, item)
	if len(l.items) == 1 {
		signal(l.wake)
	}
}
