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

// inbox carries everything to the Host, and says who runs its next turn. A request costs one
// lock and no allocation, and asks for a turn only if that would send it on sooner.
//
// One goroutine at a time holds the Host. A goroutine of the engine that brings an event while nobody
// does runs the turn itself, as in flat combining (Hendler and others, 2010). Waking another
// would cost as much CPU as the turn, and on a busy node one more wait for a processor.
type inbox struct {
	// wake asks the engine's loop to try hold.
	wake chan struct{}
	// turns runs the Host for a caller that has come to hold it, and ends with rest.
	turns func()

	mu    sync.Mutex
	batch batch
	held  bool
	// pressing is set by mail that cannot wait, from its arrival until the next take.
	pressing  bool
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
	if r.kind == replica.Bulk || r.kind == replica.Screen {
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
	if !r.kind.WaitsForBeat() || !in.gathering {
		in.press()
	}
	return nil
}

// press makes sure that another turn follows.
func (in *inbox) press() {
	if !in.pressing && !in.held {
		signal(in.wake)
	}
	in.pressing = true
}

// enqueue has event run in a turn of the Host, unless that has stopped. Whoever
// posts bounds the number of its own events.
func (in *inbox) enqueue(event func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		in.batch.events = append(in.batch.events, event)
		in.press()
	}
}

// post is enqueue for an event that may be able to wait for the beat. If it cannot, the caller may
// run the turn. So it must hold no lock, recover no panic, and be one that the engine's close waits for.
func (in *inbox) post(event func(), canWait bool) {
	in.mu.Lock()
	if in.closed {
		in.mu.Unlock()
		return
	}
	in.batch.events = append(in.batch.events, event)
	holds := (!canWait || !in.gathering) && in.holdLocked()
	in.mu.Unlock()
	if holds {
		in.turns()
	}
}

// hold reports whether the caller now holds the Host. If not, the one that does sees to another turn.
func (in *inbox) hold() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.holdLocked()
}

func (in *inbox) holdLocked() bool {
	free := !in.held
	in.held, in.pressing = true, true
	return free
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
	in.pressing, in.gathering = false, true // until rest says otherwise
	return taken
}

// rest ends a turn. If another is needed at once and the caller mayGoOn, it keeps the Host for that.
func (in *inbox) rest(gathering bool, mayGoOn func() bool) (goesOn bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.gathering = gathering
	in.pressing = in.pressing || !gathering && len(in.batch.requests)+len(in.batch.events) > 0
	if in.held = in.pressing && mayGoOn(); in.pressing && !in.held {
		signal(in.wake)
	}
	return in.held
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
