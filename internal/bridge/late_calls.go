package bridge

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// pausedAfter is the silence from which the process is taken to have been paused.
	pausedAfter = 2 * time.Second
	// backlogTime is ample for taking the calls that queued meanwhile. They carry no time of their own.
	backlogTime = 5 * time.Second
)

// backlog tells whether a call may have waited for long, through the move or a pause.
type backlog struct {
	mu             sync.Mutex
	awake, resumed time.Time
}

func (q *backlog) possible() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if now.Sub(q.awake) > pausedAfter {
		q.resumed = now
	}
	q.awake = now
	return now.Sub(q.resumed) < backlogTime
}

func (q *backlog) watch(ctx context.Context) {
	for q.possible(); sleep.For(ctx, pausedAfter/8); {
		q.possible()
	}
}

// givenUp reports whether the site has stopped waiting for a call, whose request has been read. It
// may since have made later ones at another bridge, which this one must not undo.
func (q *backlog) givenUp(conn net.Conn) bool {
	if !q.possible() {
		return false
	}
	_ = conn.SetReadDeadline(time.Now().Add(20 * time.Millisecond)) // a failure shows in the read
	_, err := conn.Read(make([]byte, 1))
	return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
}
