package port

import (
	"sync"
	"time"
)

const (
	// backloggedAfter is how long the kernel's queue may stay filled before clients are taken to be turned away.
	// It is when their kernels first repeat a SYN.
	backloggedAfter = time.Second
	// crowdedFrom is how many connections make that queue crowded, unless half of it is less.
	crowdedFrom = 2048
	// crowdedFor is chosen. A starved port empties the queue in bursts, and it overflows between them.
	crowdedFor = 250 * time.Millisecond
)

// backlog tells a lasting overload of the plain port from a hiccup, after which the kernel's queue drains by itself.
type backlog struct {
	mu               sync.Mutex
	since, crowdedAt time.Time // since is zero while the port keeps up
	leftSome         bool      // at the last note
}

// note takes whether the first loop has left connections in the kernel, and reports whether the overload has lasted.
func (b *backlog) note(now time.Time, leftSome bool) (lasts bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.maybeEnd(now); leftSome && b.since.IsZero() {
		b.since = now
	}
	b.leftSome = leftSome
	b.maybeEnd(now)
	return b.lasts(now)
}

// maybeEnd comes before any news, since a loop that is parked notes nothing.
func (b *backlog) maybeEnd(now time.Time) {
	if !b.leftSome && now.Sub(b.crowdedAt) >= crowdedFor {
		b.since = time.Time{}
	}
}

func (b *backlog) lasts(now time.Time) bool {
	return !b.since.IsZero() && now.Sub(b.since) >= backloggedAfter
}

// surplus takes the length of the kernel's queue and its limit, and returns how many of its connections should be refused.
func (b *backlog) surplus(now time.Time, waiting, limit int) int {
	excess := waiting - min(limit/2, crowdedFrom)
	if excess <= 0 {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.maybeEnd(now)
	if b.crowdedAt = now; !b.lasts(now) {
		return 0
	}
	return excess
}
