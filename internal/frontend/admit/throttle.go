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
	// rateMin is the connections a second that are always taken. They measure the queue.
	rateMin = 100
	// After waste the limit first falls by drainShare with each reading, so that the queue drains. That turns into growth,
	// by one of these steps each time, up to growthMax.
	drainShare, growthMax             = 0.02, 0.1
	stepWithoutQueue, stepBehindQueue = 0.01, 0.002
	// releaseAfter is how long a port stays engaged after its last drop. Its connections inherit
	// the listener's deafness, which it undoes only while engaged.
	releaseAfter = 5 * time.Second
	// rateWeight smooths the counts. Repeated SYNs come in bunches, since the kernel rounds its timers.
	rateWeight = 0.3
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

// Throttle turns the Gate's limit into a port's rate of connections. It lowers that rate only while
// the link holds a queue and announces are failing, and then to the rate that succeeds.
// The zero value takes every connection.
type Throttle struct {
	queue queue
	// accepted and limit are in connections a second, and offered in SYNs.
	accepted, limit, offered float64
	// failedAt is the rate at which the present waste began, or zero.
	failedAt float64
	// busiest is the highest that accepted has been. A port that never passed rateMin has filled no link.
	busiest           float64
	growth, dropShare float64
	engagedFor        time.Duration
}

// Engaged reports whether the link is full, or was a moment ago.
func (t *Throttle) Engaged() bool { return t.engagedFor > 0 }

// Update returns the share of SYNs to drop until the next reading.
func (t *Throttle) Update(r Reading) (dropShare float64) {
	elapsed := max(r.Elapsed, Every/2)
	t.count(float64(r.Accepted)/elapsed.Seconds(), float64(r.Dropped)/elapsed.Seconds())
	wasting := r.Yield < yieldMin
	t.queue.note(r, !wasting && !t.Engaged())
	t.engagedFor = max(0, t.engagedFor-elapsed)

	if !t.Engaged() {
		if !wasting || !t.queue.lasts() || t.busiest <= rateMin {
			t.dropShare = 0
			return 0
		}
		t.limit = t.accepted
	}
	t.adapt(r.Yield)
	t.dropShare = max(0, 1-t.limit/max(t.offered, rateMin))
	if t.closed() {
		t.dropShare = max(t.dropShare, countedShare)
	}
	if t.dropShare > 0 {
		t.engagedFor = releaseAfter
	}
	return t.dropShare
}

func (t *Throttle) adapt(yield float64) {
	switch {
	case t.queue.shows() && yield < yieldMin:
		t.failedAt = cmp.Or(t.failedAt, min(t.limit, t.accepted))
		t.limit, t.growth = min(t.limit, t.failedAt*yield), -drainShare
	case t.failedAt > 0:
		t.limit, t.failedAt = max(t.limit, t.failedAt/2), 0 // as TCP resumes after a loss
	case !t.queue.shows():
		t.growth = min(max(t.growth, 0)+stepWithoutQueue, growthMax)
	case t.queue.isNew():
		t.growth = -drainShare - max(t.growth, 0) // It shows a reading late.
	default:
		t.growth = min(max(t.growth, -drainShare)+stepBehindQueue, growthMax)
	}
	t.limit = max(t.limit*(1+t.growth), rateMin)
}

func (t *Throttle) closed() bool { return t.limit == rateMin }

func (t *Throttle) count(accepted, dropped float64) {
	offered := accepted + dropped
	if t.closed() && t.dropShare > 0 {
		offered = max(offered, dropped/t.dropShare) // Those that were let in may never finish their handshake.
	}
	t.offered += rateWeight * (offered - t.offered)
	t.accepted += rateWeight * (accepted - t.accepted)
	t.busiest = max(t.busiest, t.accepted)
}
