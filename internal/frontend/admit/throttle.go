package admit

import (
	"cmp"
	"time"
)

// Every is how often a Gate should adapt, and a Throttle get a Reading.
const Every = 100 * time.Millisecond

const (
	// yieldMin is the yield below which a node is wasting its link.
	yieldMin = 0.95
	// A link has collapsed if less than collapsedShare of the announces succeed, or of the usual connections arrive.
	collapsedShare = 0.25
	// A throttle rests after futileAfter, and until there has been no queue for restFor.
	futileAfter, restFor = 2500 * time.Millisecond, 20 * time.Second
	// rateMin is the connections a second that are always taken. They measure the queue.
	rateMin = 100
	// After waste the limit first falls by drainShare with each reading, so that the queue drains. That turns into growth,
	// by one of these steps each time, up to growthMax.
	drainShare, growthMax             = 0.02, 0.1
	stepWithoutQueue, stepBehindQueue = 0.01, 0.002
	// For waryLasts after waste a new queue is enough to start that again.
	waryLasts = 5 * time.Second
	// releaseAfter is how long a port stays engaged after its last drop. Its connections inherit
	// the listener's deafness, which it undoes only while engaged.
	releaseAfter = 5 * time.Second
	// rateWeight smooths the counts. Repeated SYNs come in bunches, since the kernel rounds its timers.
	rateWeight = 0.3
	// usualWeight makes the usual rate that of about ten seconds.
	usualWeight = 0.01
	// countedShare is dropped at rateMin in any case, since only dropped SYNs can be counted.
	countedShare = 0.05
)

// Pressure is what a node tells its ports.
type Pressure struct {
	// NodeTrip is the present round trip to the nearest other node, or how long that has been silent.
	NodeTrip time.Duration
	// Yield is the Gate's.
	Yield float64
}

// Reading is what a port has seen since the last one.
type Reading struct {
	Pressure
	Elapsed time.Duration
	// Accepted counts connections, and Dropped the SYNs that were left unanswered.
	Accepted, Dropped int64
	// ClientTrip is the shortest round trip of those connections' handshakes, or zero if there was none.
	ClientTrip time.Duration
}

// Throttle turns the Gate's limit into a port's rate of connections. It is in one of three states:
//
//   - Open, it takes every connection. So does the zero value.
//   - It is limiting once the link holds a queue and announces fail, and then takes the rate that succeeds.
//   - It is resting once that has not drained the queue. Only a collapse then makes it limit again.
type Throttle struct {
	queue queue
	// These are in connections a second, and offered in SYNs. failedAt is the rate at which the present waste began, or zero.
	accepted, usual, limit, failedAt, offered float64
	growth, dropShare                         float64
	// collapsedFor is how long only a trickle has come through a queue.
	// futileFor is how long a limit that announces get through has left a queue standing.
	collapsedFor, futileFor time.Duration
	// These count down.
	engagedFor, waryFor, restingFor time.Duration
}

// Engaged reports whether the link is full, or was a moment ago.
func (t *Throttle) Engaged() bool { return t.engagedFor > 0 }

// Update returns the share of SYNs to drop until the next reading.
func (t *Throttle) Update(r Reading) (dropShare float64) {
	r.Elapsed = max(r.Elapsed, Every/2)
	t.queue.note(r, r.Yield >= yieldMin && !t.Engaged())
	t.count(r)
	switch {
	case t.futileFor >= futileAfter:
		t.limit, t.futileFor, t.restingFor = 0, 0, restFor
	case t.limit > 0 && t.Engaged():
		t.adapt(r.Yield)
	case t.isOverloaded(r.Yield):
		t.limit, t.failedAt, t.growth, t.restingFor = t.accepted, max(t.accepted, t.usual), 0, 0
		t.adapt(r.Yield)
	default:
		t.limit = 0
	}
	switch {
	case t.limit == 0:
		t.dropShare = 0
	case t.closed():
		t.dropShare = max(countedShare, 1-t.limit/max(t.offered, rateMin))
	default:
		t.dropShare = max(0, 1-t.limit/max(t.offered, rateMin))
	}
	if t.dropShare > 0 {
		t.engagedFor = releaseAfter
	}
	return t.dropShare
}

func (t *Throttle) isOverloaded(yield float64) bool {
	switch {
	case !t.queue.lasts() || t.usual < rateMin:
		return false
	case t.restingFor > 0:
		return t.collapsedFor >= futileAfter
	}
	return yield < yieldMin || t.collapsedFor >= queueLasts
}

func (t *Throttle) adapt(yield float64) {
	if t.collapsedFor >= queueLasts {
		yield = 0 // Most attempts fail before the gate could count them.
	}
	switch {
	case t.queue.shows() && yield < yieldMin:
		t.failedAt = cmp.Or(t.failedAt, min(t.limit, t.accepted))
		t.limit, t.growth, t.waryFor = min(t.limit, t.failedAt*yield), -drainShare, waryLasts
	case !t.queue.shows():
		t.limit, t.failedAt = max(t.limit, t.failedAt/2), 0 // as TCP resumes after a loss
		t.growth = min(max(t.growth, 0)+stepWithoutQueue, growthMax)
	case t.queue.grows():
		t.limit, t.growth, t.waryFor = min(t.limit, t.accepted*yieldMin), -drainShare, waryLasts
	case t.queue.isNew() && t.waryFor > 0:
		t.growth = -drainShare - max(t.growth, 0) // It shows a reading late.
	default:
		t.growth = min(max(t.growth, -drainShare)+stepBehindQueue, growthMax)
	}
	t.limit = max(t.limit*(1+t.growth), rateMin)
}

func (t *Throttle) closed() bool { return t.limit == rateMin }

func (t *Throttle) count(r Reading) {
	accepted, dropped := float64(r.Accepted)/r.Elapsed.Seconds(), float64(r.Dropped)/r.Elapsed.Seconds()
	offered := accepted + dropped
	if t.closed() && t.dropShare > 0 {
		offered = max(offered, dropped/t.dropShare) // Those that were let in may never finish their handshake.
	}
	t.offered += rateWeight * (offered - t.offered)
	t.accepted += rateWeight * (accepted - t.accepted)
	t.engagedFor, t.waryFor = max(0, t.engagedFor-r.Elapsed), max(0, t.waryFor-r.Elapsed)
	if !t.queue.shows() {
		t.collapsedFor, t.futileFor, t.restingFor = 0, 0, max(0, t.restingFor-r.Elapsed)
		if !t.Engaged() {
			t.usual += usualWeight * (accepted - t.usual)
		}
		return
	}
	expected := min(cmp.Or(t.limit, t.usual), t.usual)
	switch {
	case r.ClientTrip == 0 && t.limit == 0 && r.Yield >= yieldMin: // A longer route leaves a gap too.
	case accepted < expected*collapsedShare || r.Yield < collapsedShare:
		t.collapsedFor += Every
	case t.queue.grows() || t.queue.drains():
		t.collapsedFor, t.futileFor = 0, 0
	case t.dropShare > 0 && r.Yield >= yieldMin:
		t.collapsedFor, t.futileFor = 0, t.futileFor+Every
	default:
		t.collapsedFor = 0
	}
}
