package api

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	// overlappedMax fills a round trip of 64 ms with commands.
	overlappedMax = 16
	// overlapStagger is about twice the time that such a command takes to apply, so that announces pass between two.
	overlapStagger = 4 * time.Millisecond
)

// pacedCaller spaces a job's commands out on a busy node. Every node applies them, and announces wait meanwhile.
// It is a directory.Overlapper.
type pacedCaller struct {
	fsm.Caller
	spacer *yield.Spacer
	// calling, during Overlap, hears from each step as it makes its call. Only then does the next begin.
	calling  chan struct{}
	underWay atomic.Int32
}

func (c *pacedCaller) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if c.underWay.Load() > 1 {
		time.Sleep(overlapStagger)
	}
	c.spacer.Wait()
	c.tellCalling()
	return c.Caller.Propose(group, command)
}

func (c *pacedCaller) Query(group fsm.Group, query []byte) ([]byte, error) {
	c.tellCalling()
	return c.Caller.Query(group, query)
}

func (c *pacedCaller) tellCalling() {
	if c.calling != nil {
		c.calling <- struct{}{}
	}
}

func (c *pacedCaller) Overlap(steps int, step func(int) error) error {
	var running sync.WaitGroup
	var failed atomic.Bool
	errs, places := make([]error, steps), make(chan struct{}, overlappedMax)
	c.calling = make(chan struct{})
	for i := range steps {
		if places <- struct{}{}; failed.Load() {
			break
		}
		c.underWay.Add(1)
		running.Go(func() {
			if errs[i] = step(i); errs[i] != nil {
				failed.Store(true)
			}
			c.underWay.Add(-1)
			<-places
		})
		<-c.calling
	}
	running.Wait()
	c.calling = nil
	return cmp.Or(errs...)
}
