package report

import (
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/panics"
)

// unclaimedMax is how long a finished report waits for whoever asked for it.
const unclaimedMax = 10 * time.Minute

// Maker makes one report at a time, in the background, since a long history takes more than a request may.
type Maker struct {
	Make func() (*Report, error)

	mu      sync.Mutex
	current *job
}

type job struct {
	done   chan struct{}
	report *Report
	err    error
}

// Await begins a report unless one is under way or unclaimed. It returns nil if that is not finished within the wait.
func (m *Maker) Await(wait time.Duration) (*Report, error) {
	j := m.join()
	select {
	case <-j.done:
		m.forget(j)
		return j.report, j.err
	case <-time.After(wait):
		return nil, nil
	}
}

func (m *Maker) join() *job {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.current == nil {
		j := &job{done: make(chan struct{})}
		m.current = j
		go func() {
			// No request's handler is there to catch a panic, which would end the node.
			if recovered := panics.Catch(func() { j.report, j.err = m.Make() }); recovered != nil {
				j.err = recovered
			}
			close(j.done)
			time.AfterFunc(unclaimedMax, func() { m.forget(j) })
		}()
	}
	return m.current
}

func (m *Maker) forget(j *job) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.current == j {
		m.current = nil
	}
}
