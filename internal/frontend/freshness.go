package frontend

import (
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

const (
	// LeaseTime is how long after a barrier began the copy of the directory may say
	// yes. It outlasts an election, and bounds how long
	// a node that is cut off from the directory honours an old passkey.
	LeaseTime = 4 * time.Second
	// graceFloor keeps a very short interval from refusing requests for ordinary
	// scheduling delays.
	graceFloor = time.Second
	// beatEvery is how often the process notes that it is running.
	beatEvery = 100 * time.Millisecond
	// shortestPause is the least gap between two beats that is taken for a pause.
	shortestPause = 3 * beatEvery
)

// freshness knows whether the copy of the directory, and a request, are recent
// enough to act on. Its instants are offsets from origin on the monotonic clock.
type freshness struct {
	origin      time.Time
	leasedUntil atomic.Int64
	beat        atomic.Int64
	pausedAt    atomic.Int64
	flushUntil  atomic.Int64

	// From the policy.
	grace          atomic.Int64
	intervalSec    atomic.Int64
	takesOverdue   atomic.Bool
	takesAdmission atomic.Bool
}

func (f *freshness) start(policy model.Policy) {
	f.origin = time.Now()
	f.follow(policy)
}

func (f *freshness) follow(policy model.Policy) {
	f.grace.Store(int64(max(graceFloor, time.Duration(policy.GraceMs())*time.Millisecond)))
	f.takesOverdue.Store(policy.Follows(model.OrderedAccess))
	f.takesAdmission.Store(policy.Follows(model.MemoryBudget))
	f.intervalSec.Store(max(1, policy.AnnounceIntervalMs()/1000))
}

func (f *freshness) offset(t time.Time) int64 { return int64(t.Sub(f.origin)) }

func (f *freshness) renew(began time.Time) { f.leasedUntil.Store(f.offset(began.Add(LeaseTime))) }

func (f *freshness) leased(now time.Time) bool { return f.offset(now) < f.leasedUntil.Load() }

// lifetime returns when a request that was read at arrived may have been sent, and when it will have waited for a grace. Counting
// without seq could take a later one for part of a newer run, and count too much. One that is
// read just after a pause of the process may have lain in the kernel since that began.
func (f *freshness) lifetime(arrived time.Time) (sentAt, expiresAt time.Time) {
	at := f.offset(arrived)
	switch beat := f.beat.Load(); {
	case at-beat > int64(shortestPause):
		at = beat
	case at < f.flushUntil.Load():
		at = min(at, f.pausedAt.Load())
	}
	sentAt = f.origin.Add(time.Duration(at))
	return sentAt, sentAt.Add(time.Duration(f.grace.Load()))
}

func (f *freshness) pulse(now time.Time) {
	at := f.offset(now)
	if beat := f.beat.Load(); at-beat > int64(shortestPause) {
		f.pausedAt.Store(beat)
		f.flushUntil.Store(at + int64(port.FlushTime))
	}
	f.beat.Store(at)
}
