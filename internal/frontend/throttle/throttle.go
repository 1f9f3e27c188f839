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

	// A delay that stays within steadyWithin for steadyFor, while the port is closed, is not of the
	// port's making. It is then taken as the usual one.
	steadyWithin = 50 * time.Millisecond
	steadyFor    = 1500 * time.Millisecond
	// usualMax bounds that, since no announce can be served through a longer one.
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

// trip is one kind of round trip.
type trip struct{ now, usual time.Duration }

func (t *trip) excess() time.Duration { return t.now - t.usual }

// learn moves usual towards now. It rises ten times as slowly as it falls, so that a growing queue stands out.
func (t *trip) learn(weight float64) {
	if t.excess() > 0 {
		weight /= 10
	}
	t.usual += time.Duration(weight * float64(min(t.now, usualMax)-t.usual))
}

// Throttle is a delay-based rate control. The zero value takes every connection.
type Throttle struct {
	client, node trip
	// capacity is in connections a second. Until the throttle engages, it is the usual rate.
	capacity, growth float64
	offered          float64 // SYNs a second
	dropping         float64 // the share of SYNs
	// engagedFor is how much longer it stays engaged, unless there is more to drop.
	engagedFor time.Duration
	// steadyAt is the queue that has now lasted for steady.
	steadyAt, steady time.Duration
}

// Engaged reports whether the link is full, or was a moment ago.
func (t *Throttle) Engaged() bool { return t.engagedFor > 0 }

// Update returns the share of SYNs to drop until the next reading.
func (t *Throttle) Update(r Reading) (dropShare float64) {
	t.client.now, t.node.now = cmp.Or(r.ClientTrip, t.client.now), r.NodeTrip
	seconds := max(r.Elapsed, Every/2).Seconds()
	offered := float64(r.Accepted) / seconds
	queue := min(clientFactor*t.client.excess(), t.node.excess())
	if !t.Engaged() && (queue < engageAt || t.capacity < rateMin) {
		weight := min(1, seconds/usualOver.Seconds())
		t.capacity += weight * (offered - t.capacity)
		t.offered = offered
		t.client.learn(weight)
		t.node.learn(weight)
		return 0
	}
	rate := t.rate(queue)
	closed, dropped := rate == rateMin && queue > target, float64(r.Dropped)/seconds
	if offered += dropped; closed && t.dropping >= countedShare {
		offered = max(offered, dropped/t.dropping) // Those that were let in may never finish their handshake.
	}
	t.offered += offeredWeight * (offered - t.offered)
	t.dropping = max(0, 1-rate/max(t.offered, rateMin))
	if closed {
		t.dropping = max(t.dropping, countedShare)
		t.noteClosed(queue, r.Elapsed)
	} else {
		t.steady = 0
	}
	if t.engagedFor -= r.Elapsed; t.dropping > 0 {
		t.engagedFor = releaseAfter
	}
	return t.dropping
}

// rate returns how many connections a second to take. The estimate moves only while that can have
// an effect, so it neither grows on a port that takes all comers, nor decays on a closed one.
func (t *Throttle) rate(queue time.Duration) float64 {
	excess := max(0, float64(queue-target)/float64(closedAt-target))
	switch {
	case excess == 0 && t.dropping > 0:
		t.growth = min(t.growth+growthStep, growthMax)
		t.capacity *= 1 + t.growth
	case t.capacity*(1-excess) > rateMin:
		t.growth, t.capacity = 0, t.capacity*(1-decayMax*excess)
	}
	return max(t.capacity*(1-excess), rateMin)
}

func (t *Throttle) noteClosed(queue, elapsed time.Duration) {
	if (queue - t.steadyAt).Abs() > steadyWithin {
		t.steadyAt, t.steady = queue, 0
	} else if t.steady += elapsed; t.steady >= steadyFor {
		t.client.usual, t.node.usual = min(t.client.now, usualMax), min(t.node.now, usualMax)
	}
}
