package admit

import "time"

// Every is how often a Throttle should get a Reading.
const Every = 100 * time.Millisecond

const (
	// The queue is held near target, on the node's scale. The rate falls in proportion above that, to rateMin at closedAt.
	target   = 30 * time.Millisecond
	closedAt = 700 * time.Millisecond
	// rateMin is the connections a second that are always taken. They measure the queue.
	rateMin = 100
	// The estimate of what the link carries grows by growthStep more with each reading that
	// finds no queue. A queue takes from it in proportion, decayMax at closedAt.
	growthStep, growthMax = 0.01, 0.1
	decayMax              = 0.1
	// releaseAfter is how long there must have been no sign of overload for that to be over.
	releaseAfter = 10 * time.Second
	// Nothing is dropped for the last openBeforeRelease of that, since a port undoes what its connections inherit only while engaged.
	openBeforeRelease = 2 * time.Second

	// The rates are averaged over these times. recentOver spans the gap that a hiccup leaves, and the bunch after it.
	recentOver, usualOver = 2 * time.Second, 20 * time.Second
	// offeredWeight smooths the count of SYNs. Repeated ones come in bunches, since the kernel rounds its timers.
	offeredWeight = 0.3
	// countedShare is dropped from a closed port in any case, since only dropped SYNs can be counted.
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

// Throttle is a delay-based rate control. The zero value takes every connection.
//
// It drops SYNs only during a trial, which isOverloaded begins and weighEvidence ends. What is usual is learned only between trials.
type Throttle struct {
	queue queue
	evidence
	// The rates are in connections a second, and offered in SYNs.
	recentRate, usualRate, capacity, taking, offered float64
	growth                                           float64
	dropping                                         float64 // the share of SYNs
	// promptRate is the usual rate, or a lower recent one, from before the present long delay.
	promptRate float64
	// learned is how long usualRate has been measured, and trickled how long few connections have come through a long delay.
	learned, trickled time.Duration
	// These count down. It stays engaged for engagedFor, unless there is more overload.
	engagedFor, doubted time.Duration
	// gaveUpAt is the length of a delay that refusing did not move, for as long as that lasts.
	gaveUpAt time.Duration
}

// Engaged reports whether the link is full, or was a moment ago.
func (t *Throttle) Engaged() bool { return t.engagedFor > 0 }

func (t *Throttle) limits() bool { return t.engagedFor > openBeforeRelease }

func (t *Throttle) halved() bool { return t.taking < t.engagedRate/2 }

func (t *Throttle) closed() bool { return t.taking == rateMin }

// Update returns the share of SYNs to drop until the next reading.
func (t *Throttle) Update(r Reading) (dropShare float64) {
	elapsed := max(r.Elapsed, Every/2)
	accepted, dropped := float64(r.Accepted)/elapsed.Seconds(), float64(r.Dropped)/elapsed.Seconds()
	t.recentRate += weight(elapsed, recentOver) * (accepted - t.recentRate)
	t.engagedFor = max(0, t.engagedFor-elapsed)
	t.doubted = max(0, t.doubted-elapsed)
	t.queue.note(r, t.dropping == 0)
	t.noteTrickle(accepted)
	if t.queue.client.excess() < min(t.gaveUpAt, collapsedAt)/2 {
		t.gaveUpAt = 0
	}
	if t.limits() {
		t.weighEvidence(r)
	} else if t.isOverloaded(r) {
		t.engagedFor, t.capacity, t.offered, t.growth = releaseAfter, max(t.recentRate, t.usualRate), accepted, 0
		excess := t.queue.client.excess()
		t.evidence = evidence{engagedRate: t.capacity, shortest: excess, longest: excess, wasted: t.wastes(r)}
		t.trust()
	}
	if !t.limits() {
		t.learn(elapsed, accepted)
		t.dropping = 0
		return 0
	}
	var queue time.Duration
	if t.trusted > 0 {
		queue = t.queue.length()
	}
	if t.tolerate(r.Yield, queue); queue <= t.tolerated {
		queue = 0
	}
	if queue > target && r.Accepted+r.Dropped > 0 {
		t.engagedFor = releaseAfter
	}
	if t.taking = t.rate(queue); t.closed() {
		t.recentRate = min(t.recentRate, 2*rateMin) // so that it soon shows what comes of those
	}
	t.dropping = t.share(accepted, dropped)
	return t.dropping
}

func (t *Throttle) learn(elapsed time.Duration, acceptedPerSec float64) {
	t.queue.client.floorAge += elapsed
	t.queue.node.floorAge += elapsed
	t.learned = min(t.learned+elapsed, usualOver)
	t.usualRate += weight(elapsed, max(t.learned, 2*recentOver)) * (acceptedPerSec - t.usualRate)
}

// share returns how many of the SYNs to drop, so that connections come at the rate that is taken.
func (t *Throttle) share(accepted, dropped float64) float64 {
	offered := accepted + dropped
	if t.closed() && t.dropping >= countedShare {
		offered = max(offered, dropped/t.dropping) // Those that were let in may never finish their handshake.
	}
	t.offered += offeredWeight * (offered - t.offered)
	share := max(0, 1-t.taking/max(t.offered, rateMin))
	if t.closed() {
		return max(share, countedShare)
	}
	return share
}

// rate returns how many connections a second to take. The estimate moves only while that can have
// an effect, so it neither grows on a port that takes all comers, nor decays on a closed one.
func (t *Throttle) rate(queue time.Duration) float64 {
	excess := max(0, float64(queue-target)/float64(closedAt-target))
	switch {
	case t.dropping == 0:
	case excess == 0:
		t.growth = min(t.growth+growthStep, growthMax)
		t.capacity *= 1 + t.growth
	case t.capacity*(1-excess) > rateMin:
		// A queue shows two readings late, so the growth in those was too much.
		t.growth, t.capacity = 0, t.capacity*(1-decayMax*excess)/((1+t.growth)*(1+t.growth))
	}
	return max(t.capacity*(1-excess), rateMin)
}

// weight is that of a new value in an average over a time.
func weight(elapsed, over time.Duration) float64 { return min(1, elapsed.Seconds()/over.Seconds()) }
