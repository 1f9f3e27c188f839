package cluster

import (
	"fmt"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// The Host empties the inbox every turn and applies limits of its own, so these
// matter only while it is held up. A request past them is refused at once.
const (
	inboxBulkMax      = 1 << 16
	inboxRequestsMax  = 1 << 17
	inboxBytesMax     = 128 << 20
	inboxKeptBytesMax = 1 << 20 // a larger buffer is let go after use
)

var errInboxFull = fmt.Errorf("%w: this node is overloaded", fsm.ErrUnavailable)

type request struct {
	group fsm.Group
	kind  replica.Kind
	end   int // of its body in mail.bodies, where the next one's begins
	done  replica.Done

	expiresAt time.Duration
}

// batch is the input of one turn.
type batch struct {
	events   []func()
	requests []request
	bodies   []byte
}

// inbox carries everything to the Host's goroutine. A request costs one lock
// and no allocation, and wakes the Host only if that would send it on sooner.
type inbox struct {
	wake chan struct{}

	mu        sync.Mutex
	batch     batch
	gathering bool // the Host has a turn due, before which announces would wait anyway
	closed    bool
}

func (in *inbox) submit(r request, body []byte) {
	if err := in.add(r, body); err != nil {
		r.done(nil, err)
	}
}

func (in *inbox) add(r request, body []byte) error {
	limit := inboxRequestsMax
	if r.kind == replica.Bulk {
		limit = inboxBulkMax
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	m := &in.batch
	switch {
	case in.closed:
		return errStopped
	case len(m.requests) >= limit || len(m.bodies) >= inboxBytesMax:
		return errInboxFull
	}
	m.bodies = append(m.bodies, body...)
	r.end = len(m.bodies)
	m.requests = append(m.requests, r)
	if waits := r.kind == replica.Bulk || r.kind == replica.Routine; !waits || !in.gathering && len(m.requests) == 1 {
		signal(in.wake)
	}
	return nil
}

// enqueue has the Host's goroutine run event, unless that has stopped. Whoever
// posts bounds the number of its own events.
func (in *inbox) enqueue(event func()) { in.post(event, false) }

// post is enqueue for an event that may be able to wait for the beat.
func (in *inbox) post(event func(), canWait bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed {
		return
	}
	in.batch.events = append(in.batch.events, event)
	if !canWait || !in.gathering {
		signal(in.wake)
	}
}

// take swaps the mail for the previous turn's, whose memory it reuses.
func (in *inbox) take(used batch) batch {
	clear(used.events)
	clear(used.requests)
	if cap(used.bodies) > inboxKeptBytesMax {
		used.bodies = nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	select {
	case <-in.wake:
	default:
	}
	taken := in.batch
	in.batch = batch{events: used.events[:0], requests: used.requests[:0], bodies: used.bodies[:0]}
	in.gathering = true // until rest says otherwise
	return taken
}

// rest ends a turn.
func (in *inbox) rest(gathering bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.gathering = gathering
	if !gathering && len(in.batch.requests)+len(in.batch.events) > 0 {
		signal(in.wake)
	}
}

// close refuses further requests, and returns those that wait.
func (in *inbox) close() []request {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	return in.batch.requests
}

func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
