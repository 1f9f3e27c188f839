package cluster

import (
	"math"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// These are chosen; journal/a-share-of-the-beat.md has the measurements.
const (
	// On shareCores that are half busy, a node's background commands are halfBusySpacing apart.
	// Each should cost a replica a few milliseconds.
	halfBusySpacing, shareCores = 6 * time.Millisecond, 4
	// fullPercent counts as no idle time at all.
	fullPercent = 90
	// BackgroundLateMax is how far past its deadline a command still counts as on time. It is longer than a collection.
	BackgroundLateMax = 400 * time.Millisecond
)

// Background is Routine for a long series of commands that no announce waits for. All such callers of a node take
// turns, at a rate that follows the idle time of the busiest node, since every replica has to apply them.
// No command waits for its turn beyond the time that due returns, unless that is nil. One that is on time
// also waits while a busy node collects its garbage.
func (n *Node) Background(due func() time.Time) fsm.Caller { return background{n, due} }

type background struct {
	*Node
	due func() time.Time
}

func (b background) Propose(group fsm.Group, command []byte) ([]byte, error) {
	return b.propose(group, replica.Routine, command, b.awaitTurn)
}

func (b background) awaitTurn() {
	now := time.Now()
	due := now.Add(math.MaxInt64)
	if b.due != nil {
		due = b.due()
	}
	if wait := b.share.take(now, due, backgroundSpacing(b.BusyPercent(), yield.Cores())); wait > 0 {
		sleep.For(b.closing, wait)
	}
	if time.Since(due) <= BackgroundLateMax {
		yield.AfterCollection()
	}
}

// backgroundSpacing grows as the wait in a queue does. So background work takes a like share of whatever time is idle.
func backgroundSpacing(busyPercent, cores int) time.Duration {
	busy := time.Duration(min(busyPercent, fullPercent))
	return halfBusySpacing * busy / (100 - busy) * shareCores / time.Duration(max(cores, shareCores)) //nolint:durationcheck // those are counts
}

// share hands out the turns of background commands, first come first served.
type share struct {
	mu     sync.Mutex
	nextAt time.Time
}

// take returns how long a command waits. One that is due before the next turn leaves that to another.
func (s *share) take(now, due time.Time, spacing time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nextAt.Before(now) {
		s.nextAt = now
	}
	turn := s.nextAt
	if turn.After(now) && due.Before(turn) {
		return max(0, due.Sub(now))
	}
	s.nextAt = turn.Add(spacing)
	return turn.Sub(now)
}
