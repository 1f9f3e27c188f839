package lane

import (
	"cmp"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
)

const (
	// catchUpQueue is shorter than announceQueue, so that catching up gives way first.
	catchUpQueue = 40 * time.Millisecond
	// A budget is in bytes a tick, from 80 kB to 80 MB a second. It halves for a queue, once in a round
	// trip, and grows by one in budgetGrowth for each tick in which it was spent.
	budgetMin, budgetFirst, budgetMax = 4 << 10, 64 << 10, 4 << 20
	budgetGrowth                      = 8
)

// Budget bounds the rate at which one peer is sent entries that nobody waits for. The zero value is ready for use.
type Budget struct {
	// leftBytes is negative after an entry that was larger than what was left.
	tickBytes, leftBytes int
	// loggedBytes is what the peer came to lack in this tick, and freshBytes the mean of that.
	loggedBytes, freshBytes int
	cutAt                   time.Duration
	late                    bool
}

// Left returns how many bytes may still be sent in this tick.
func (b *Budget) Left() int { return b.leftBytes }

// Spend counts bytes as sent.
func (b *Budget) Spend(bytes int) { b.leftBytes -= bytes }

// NoteLogged counts new entries that the peer will be sent in this lane.
func (b *Budget) NoteLogged(bytes int) { b.loggedBytes += bytes }

// Late reports whether the link was too far behind for announces at the last tick.
func (b *Budget) Late() bool { return b.late }

// Adapt is called once a tick.
func (b *Budget) Adapt(now time.Duration, link health.Link) {
	b.tickBytes, b.late = cmp.Or(b.tickBytes, budgetFirst), link.Overdue >= announceQueue
	b.freshBytes, b.loggedBytes = b.freshBytes+(b.loggedBytes-b.freshBytes)/budgetGrowth, 0
	queueMax := catchUpQueue
	if b.tickBytes <= b.freshBytes {
		queueMax = announceQueue // The follower is falling further behind, so it shares with the announces.
	}
	switch {
	case link.Queue >= announceQueue && link.AnsweredAt >= b.cutAt:
		b.tickBytes, b.cutAt = max(b.tickBytes/2, budgetMin), now
	case link.Queue >= queueMax && link.AnsweredAt >= b.cutAt:
		b.tickBytes, b.cutAt = max(b.tickBytes/2, budgetMin, b.freshBytes), now
	case link.Overdue >= queueMax:
	case b.leftBytes <= 0 || b.tickBytes < budgetFirst:
		b.tickBytes = min(b.tickBytes+b.tickBytes/budgetGrowth, budgetMax)
	}
	if b.leftBytes = min(b.leftBytes, 0); !b.late {
		b.leftBytes += b.tickBytes
	}
}
