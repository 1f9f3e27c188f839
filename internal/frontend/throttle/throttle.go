// Package throttle decides how many new connections a port takes while its network link is full.
//
// A refusal costs a link as many packets as an acknowledgement, and brings the client back. Once the
// link's queue holds a second, TCP also repeats what is still waiting in it, and no shard keeps a
// leader. The link then stays full after the cause has gone. The one reply that costs nothing is
// none, so the port leaves some SYNs unanswered. Their clients' kernels send them again.
//
// The queue lies in every round trip of this node, so it is no longer than the shortest to a client,
// or the shortest to another node. Both must be long. So neither slow clients nor lost nodes can
// close the port, and a node that is cut off goes on answering 503.
package throttle

import (
	"cmp"
	"time"
)

// Every is how often a Throttle should get a Reading.
const Every = 100 * time.Millisecond

const (
	// A queue adds more to a node's round trip than to a client's, since replication's bytes then wait for
	// TCP's window too. BBR sizes that by the shortest round trip. The factor is measured, and the times
	// below are on the node's scale.
	clientFactor = 3
	// engageAt is well short of the second after which followers give up a leader, and TCP repeats a SYN.
	engageAt = 300 * time.Millisecond
	// From then on the queue is held near target. The rate falls in proportion above that, to rateMin at closedAt.
	target   = 30 * time.Millisecond
	closedAt = 700 * time.Millisecond
	// rateMin is the connections a second that are always taken. They measure the queue.
	rateMin = 100
	// The estimate of what the link carries grows by growthStep more with each reading that
	// finds no queue. A queue takes from it in proportion, decayMax at closedAt.
	growthStep, growthMax = 0.01, 0.1
	decayMax              = 0.1
	// releaseAfter is how long the port must have taken all comers for the overload to be over.
	releaseAfter = 10 * time.Second

	// A delay that stays within steadyWithin of itself for steadyFor, while the port takes less than
	// nearlyClosed of its usual rate, is not of the port's making. It is then taken as the usual one.
	// That is undone if the throttle engages again within releaseAfter.
	steadyWithin = 1.0 / 3
	steadyFor    = 2 * time.Second
	nearlyClosed = 1.0 / 8
	// usualMax is the longest round trip that may be usual, since no announce is served through more.
	usualMax = 800 * time.Millisecond
	// usualOver is the time over which the usual rate and round trips are averaged.
	usualOver = 2 * time.Second

	// offeredWeight smooths the count of SYNs. Repeated ones come in bunches, since the kernel rounds its timers.
	offeredWeight = 0.3
	// countedShare is dropped from a closed port in any case, since only dropped SYNs can be counted.
	countedShare = 0.05
)

// Reading is what a port has seen since the last one.
type Reading struct {
	Elapsed time.Duration
	// Accepted counts connections, and Dropped the SYNs that were left unanswered.
	Accepted, Dropped int64
	// ClientTrip is the shortest round trip of those connections' handshakes, or zero if there was none.
	ClientTrip time.Duration
	// NodeTrip is the present round trip to the nearest other node, or how long that has been silent.
	NodeTrip time.Duration
}

// trip is one kind of round trip. former is what was usual before a longer one was put up with.
type trip struct{ now, usual, former time.Duration }

func (t *trip) excess() time.Duration { return t.now - t.usual }

// learn moves usual towards now. It rises ten times as slowly as it falls, so that a growing queue stands out.
func (t *trip) learn(weight float64) {
	if t.excess() > 0 {
		weight /= 10
	}
	t.usual += time.Duration(weight * float64(min(t.now, usualMax)-t.usual))
}

func (t *trip) putUpWith() { t.former, t.usual = t.usual, min(t.now, usualMax) }

// Throttle is a delay-based rate control. The zero value takes every connection.
type Throttle struct {
	client, node trip
	// The rates are in connections a second, and offered in SYNs.
	usualRate, capacity, offered float64
	growth                       float64
	dropping                     float64 // the share of SYNs
	// engagedFor is how much longer it stays engaged, unless there is more to drop.
	engagedFor time.Duration
	// steadyAt is the queue that has now lasted for steady.
	steadyAt, steady time.Duration
	// doubtFor is how much longer it is in doubt whether a delay was rightly put up with.
	doubtFor time.Duration
}

// Engaged reports whether the link is full, or was a moment ago.
func (t *Throttle) Engaged() bool { return t.engagedFor > 0 }

func (t *Throttle) queue() time.Duration { return min(clientFactor*t.client.excess(), t.node.excess()) }

// Update returns the share of SYNs to drop until the next reading.
func (t *Throttle) Update(r Reading) (dropShare float64) {
	t.client.now, t.node.now = cmp.Or(r.ClientTrip, t.client.now), r.NodeTrip
	seconds := max(r.Elapsed, Every/2).Seconds()
	accepted, dropped := float64(r.Accepted)/seconds, float64(r.Dropped)/seconds
	switch {
	case t.Engaged():
	case t.queue() >= engageAt && t.usualRate >= rateMin:
		t.engage(accepted)
	default:
		weight := min(1, seconds/usualOver.Seconds())
		t.usualRate += weight * (accepted - t.usualRate)
		t.client.learn(weight)
		t.node.learn(weight)
		t.doubtFor = max(0, t.doubtFor-r.Elapsed)
		return 0
	}
	rate := t.rate()
	if t.isForeign(rate, r.Elapsed) {
		t.client.putUpWith()
		t.node.putUpWith()
		t.engagedFor, t.dropping, t.doubtFor = 0, 0, releaseAfter
		return 0
	}
	offered, closed := accepted+dropped, rate == rateMin && t.queue() > target
	if closed && t.dropping >= countedShare {
		offered = max(offered, dropped/t.dropping) // Those that were let in may never finish their handshake.
	}
	t.offered += offeredWeight * (offered - t.offered)
	t.dropping = max(0, 1-rate/max(t.offered, rateMin))
	if closed {
		t.dropping = max(t.dropping, countedShare)
	}
	if t.engagedFor -= r.Elapsed; t.dropping > 0 {
		t.engagedFor = releaseAfter
	}
	return t.dropping
}

func (t *Throttle) engage(accepted float64) {
	t.engagedFor, t.capacity, t.offered, t.growth, t.steady = releaseAfter, t.usualRate, accepted, 0, 0
	if t.doubtFor > 0 {
		t.client.usual, t.node.usual, t.doubtFor = t.client.former, t.node.former, 0
	}
}

// rate returns how many connections a second to take. The estimate moves only while that can have
// an effect, so it neither grows on a port that takes all comers, nor decays on a closed one.
func (t *Throttle) rate() float64 {
	excess := max(0, float64(t.queue()-target)/float64(closedAt-target))
	switch {
	case excess == 0 && t.dropping > 0:
		t.growth = min(t.growth+growthStep, growthMax)
		t.capacity *= 1 + t.growth
	case t.capacity*(1-excess) > rateMin:
		t.growth, t.capacity = 0, t.capacity*(1-decayMax*excess)
	}
	return max(t.capacity*(1-excess), rateMin)
}

// isForeign reports whether the delay has outlasted the port's closing.
func (t *Throttle) isForeign(rate float64, elapsed time.Duration) bool {
	queue := t.queue()
	change := float64((queue - t.steadyAt).Abs())
	if rate > max(rateMin, nearlyClosed*t.usualRate) || queue <= target || t.client.now > usualMax || change > steadyWithin*float64(t.steadyAt) {
		t.steadyAt, t.steady = queue, 0
		return false
	}
	t.steady += elapsed
	return t.steady >= steadyFor
}
