package panics

import (
	"cmp"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Guard returns step's error, or an *Error if it panics.
func Guard(step func() error) (err error) {
	recovered := Catch(func() { err = step() })
	return cmp.Or(recovered, err)
}

// Group is an errgroup.Group that passes a panic of its goroutines on to whoever waits for them,
// and so to the guard of that worker or request. The zero value has no limit.
type Group struct {
	running  errgroup.Group
	panicked atomic.Pointer[Error]
}

// SetLimit bounds the goroutines that run at once.
func (g *Group) SetLimit(n int) { g.running.SetLimit(n) }

// Go starts a call.
func (g *Group) Go(call func() error) {
	g.running.Go(func() (err error) {
		if recovered, ok := Catch(func() { err = call() }).(*Error); ok { //nolint:errorlint // Catch wraps nothing
			g.panicked.CompareAndSwap(nil, recovered)
		}
		return err
	})
}

// Wait returns the first error, once all calls have ended.
func (g *Group) Wait() error {
	err := g.running.Wait()
	if recovered := g.panicked.Load(); recovered != nil {
		panic(recovered)
	}
	return err
}

// Together makes all calls side by side in a Group. It is an fsm.Together.
func Together(calls []func()) {
	var group Group
	for _, call := range calls {
		group.Go(func() error { call(); return nil })
	}
	_ = group.Wait() // no call fails
}
