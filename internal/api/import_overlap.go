package api

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// overlappedMax fills a round trip of 64 ms with commands.
const overlappedMax = 16

// background returns the caller for a long series of commands, which every replica has to apply beside the announces.
func (s *Service) background() fsm.Caller {
	if s.Background != nil {
		return s.Background
	}
	return s.Cluster
}

// overlapper is a directory.Overlapper.
type overlapper struct {
	fsm.Caller
	// calling, during Overlap, hears from each step as it makes its call. Only then does the next begin.
	calling chan struct{}
}

func (c *overlapper) Propose(group fsm.Group, command []byte) ([]byte, error) {
	c.tellCalling()
	return c.Caller.Propose(group, command)
}

func (c *overlapper) Query(group fsm.Group, query []byte) ([]byte, error) {
	c.tellCalling()
	return c.Caller.Query(group, query)
}

func (c *overlapper) tellCalling() {
	if c.calling != nil {
		c.calling <- struct{}{}
	}
}

func (c *overlapper) Overlap(steps int, step func(int) error) error {
	var running sync.WaitGroup
	var failed atomic.Bool
	errs, places := make([]error, steps), make(chan struct{}, overlappedMax)
	c.calling = make(chan struct{})
	for i := range steps {
		if places <- struct{}{}; failed.Load() {
			break
		}
		running.Go(func() {
			if errs[i] = step(i); errs[i] != nil {
				failed.Store(true)
			}
			<-places
		})
		<-c.calling
	}
	running.Wait()
	c.calling = nil
	return cmp.Or(errs...)
}
