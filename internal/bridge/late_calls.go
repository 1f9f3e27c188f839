package bridge

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// pausedAfter is the silence from which the process is taken to have been paused.
	pausedAfter = 2 * time.Second
	// delayedAfter is longer than a call takes to reach the holder, and shorter than a site waits.
	delayedAfter = 500 * time.Millisecond
	// backlogTime is ample for taking the calls that queued meanwhile. They carry no time of their own.
	backlogTime = 5 * time.Second
)

// backlog tells whether a call may have waited for long, through the move or a pause.
type backlog struct {
	mu             sync.Mutex
	awake, resumed time.Time
	// absentUntil is the end of the last pause that was long enough for another bridge to make calls itself.
	absentUntil time.Time
}

func (q *backlog) possible() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if now.Sub(q.awake) > pausedAfter {
		q.resumed = now
	}
	if now.Sub(q.awake) > DatabaseWaitMax {
		q.absentUntil = now
	}
	q.awake = now
	return now.Sub(q.resumed) < backlogTime
}

func (q *backlog) absentSince(then time.Time) bool {
	q.possible()
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.absentUntil.After(then)
}

func (q *backlog) watch(ctx context.Context) {
	for q.possible(); sleep.For(ctx, pausedAfter/8); {
		q.possible()
	}
}

// errGivenUp answers a call that the site has stopped waiting for, or that has outlasted a long pause or its bridge's term.
// The site may since have changed the same row, or made later calls at another bridge, which this one must not undo.
var errGivenUp = errors.New("the site gave the call up or may have overtaken it while it waited, so its tables count instead")

type givenUpKey struct{}

// awaitedUntil returns the context of a call that has just arrived. hasLeft is asked only once the call is
// delayed, since a site may shut its sending side.
func (b *Bridge) awaitedUntil(ctx context.Context, hasLeft func() bool) context.Context {
	b.backlog.possible() // which dates any earlier pause
	since := time.Now()
	return context.WithValue(ctx, givenUpKey{}, &waitingSite{since: since, hasLeft: func() bool { return b.backlog.absentSince(since) || hasLeft() }})
}

type waitingSite struct {
	since   time.Time
	hasLeft func() bool
	begun   atomic.Bool
}

// siteOf returns a site that never leaves for the context of no call.
func siteOf(ctx context.Context) *waitingSite {
	if site, ok := ctx.Value(givenUpKey{}).(*waitingSite); ok {
		return site
	}
	return &waitingSite{since: time.Now(), hasLeft: func() bool { return false }}
}

func (s *waitingSite) isGone() bool { return time.Since(s.since) > delayedAfter && s.hasLeft() }

// givenUp reports whether the site has stopped waiting for the call of a context.
func givenUp(ctx context.Context) bool {
	site := siteOf(ctx)
	return !site.begun.Load() && site.isGone()
}

// begin reports whether a part of the call of a context may be made. Once one has been,
// so is every other that no later call may have overtaken.
func begin(ctx context.Context, overtaken bool) bool {
	site := siteOf(ctx)
	if (overtaken || !site.begun.Load()) && site.isGone() {
		return false
	}
	site.begun.Store(true)
	return true
}

// isClosed reports whether the site has closed a connection whose request has been read.
func isClosed(conn net.Conn) bool {
	_ = conn.SetReadDeadline(time.Now().Add(20 * time.Millisecond)) // a failure shows in the read
	_, err := conn.Read(make([]byte, 1))
	return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
}
