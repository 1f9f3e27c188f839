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
//
// A longer route lengthens both as well, and dropping SYNs does nothing for that. So the throttle
// engages only on a sign of overload besides, and checks whether a delay that stays is the port's own.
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
	// It applies in a surge, when connections come at surgeFactor times the usual rate.
	engageAt    = 300 * time.Millisecond
	surgeFactor = 1.3
	// Without a surge the link must have stalled: both round trips have been stalledAt longer for stalledFor.
	stalledAt, stalledFor = 800 * time.Millisecond, 500 * time.Millisecond
	// From then on the queue is held near target. The rate falls in proportion above that, to rateMin at closedAt.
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
	// A check begins once SYNs have been dropped for a queue during checkAfter in all. It leaves many clients waiting. So after
	// one that drained the queue, the next takes a queue that stays for recheckAfter, or that has halved the estimate.
	checkAfter, recheckAfter = 500 * time.Millisecond, 3 * time.Second

	// The rates are averaged over these times. recentOver spans the gap that a hiccup leaves, and the bunch after it.
	recentOver, usualOver = 2 * time.Second, 20 * time.Second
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

// Throttle is a delay-based rate control. The zero value takes every connection.
type Throttle struct {
	client, node trip
	// The rates are in connections a second, and offered in SYNs.
	recentRate, usualRate, capacity, offered float64
	engagedRate                              float64 // when it engaged
	growth                                   float64
	dropping                                 float64 // the share of SYNs
	// engagedFor is how much longer it stays engaged, unless there is more overload.
	engagedFor time.Duration
	// stalled is how long both round trips have been stalledAt longer.
	stalled    time.Duration
	standstill standstill
	// check is set while one is under way. checkedCapacity is the estimate after the last, or at the start.
	check           *check
	checkIn         time.Duration
	drained         bool // by the last check
	checkedCapacity float64
}

// Engaged reports whether the link is full, or was a moment ago.
func (t *Throttle) Engaged() bool { return t.engagedFor > 0 }

func (t *Throttle) queue() time.Duration { return min(clientFactor*t.client.excess(), t.node.excess()) }

// Update returns the share of SYNs to drop until the next reading.
func (t *Throttle) Update(r Reading) (dropShare float64) {
	t.client.now, t.node.now = cmp.Or(r.ClientTrip, t.client.now), r.NodeTrip
	elapsed := max(r.Elapsed, Every/2)
	accepted, dropped := float64(r.Accepted)/elapsed.Seconds(), float64(r.Dropped)/elapsed.Seconds()
	t.recentRate += weight(elapsed, recentOver) * (accepted - t.recentRate)
	if t.stalled += elapsed; min(t.client.rise(), t.node.rise()) < stalledAt {
		t.stalled = 0
	}
	if !t.Engaged() && t.isOverloaded() {
		t.engagedRate = max(t.recentRate, t.usualRate)
		t.engagedFor, t.capacity, t.offered, t.growth = releaseAfter, t.engagedRate, accepted, 0
		t.checkedCapacity, t.checkIn, t.drained = t.engagedRate, checkAfter, false
	}
	if !t.Engaged() || t.queue() >= engageAt {
		t.client.jitter, t.node.jitter = 0, 0 // What a check took for jitter may have been the port's own bursts.
	}
	t.standstill.note(r)
	switch {
	case !t.Engaged():
	case t.standstill.futile():
		t.dropping, t.check = 0, nil
		if t.engagedFor -= elapsed; t.stalled > 0 {
			t.engagedFor = releaseAfter // If this is a full buffer, it must be drained once the link has widened.
		}
	default:
		t.dropping = t.share(t.rate(r), accepted, dropped)
		t.engagedFor -= elapsed
		if t.dropping > 0 && (t.offered >= surgeFactor*t.usualRate || t.stalled > 0 && r.Accepted+r.Dropped > 0) {
			t.engagedFor = releaseAfter
		}
	}
	if t.engagedFor < openBeforeRelease {
		t.dropping, t.check = 0, nil
	}
	if !t.Engaged() {
		t.usualRate += weight(elapsed, usualOver) * (accepted - t.usualRate)
	}
	if !t.Engaged() || t.dropping == 0 && t.queue() <= target {
		t.client.learn(elapsed)
		t.node.learn(elapsed)
	}
	return t.dropping
}

// isOverloaded takes no surge into account on a node that is cut off, since its own refusals cause one.
func (t *Throttle) isOverloaded() bool {
	surges := t.recentRate >= surgeFactor*t.usualRate && t.node.now <= usualMax && min(clientFactor*t.client.rise(), t.node.rise()) >= engageAt
	return t.usualRate >= rateMin && (surges || t.stalled >= stalledFor)
}

// share returns how many of the SYNs to drop, so that connections come at rate.
func (t *Throttle) share(rate, accepted, dropped float64) float64 {
	offered, closed := accepted+dropped, rate == rateMin
	if closed && t.dropping >= countedShare {
		offered = max(offered, dropped/t.dropping) // Those that were let in may never finish their handshake.
	}
	t.offered += offeredWeight * (offered - t.offered)
	share := max(0, 1-rate/max(t.offered, rateMin))
	if closed {
		return max(share, countedShare)
	}
	return share
}

// rate returns how many connections a second to take. The estimate moves only while that can have
// an effect, so it neither grows on a port that takes all comers, nor decays on a closed one.
func (t *Throttle) rate(r Reading) float64 {
	if t.checks(r) {
		if t.queue() > target || t.client.now >= engageAt { // A long trip may hold a queue that was put up with.
			return rateMin
		}
		return max(min(t.capacity/2, t.recentRate), rateMin)
	}
	excess := max(0, float64(t.queue()-target)/float64(closedAt-target))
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

// checks reports whether a check is under way. A delay that outlasts one becomes usual, as does
// the rate that was suspected of it, and the port takes all comers.
func (t *Throttle) checks(r Reading) bool {
	if t.check == nil {
		if t.dropping > 0 && t.queue() > target {
			t.checkIn -= r.Elapsed
		} else if t.drained {
			t.checkIn = recheckAfter
		}
		if t.checkIn > 0 && t.capacity > t.checkedCapacity/2 {
			return false
		}
		t.check = new(check)
	}
	t.node.noteFall()
	if t.client.noteFall() {
		t.check.gone = 0 // It may be draining still.
	}
	over, foreign := t.check.judge(r, t.queue() > target)
	if !over {
		return true
	}
	if t.checkIn, t.drained = recheckAfter, !foreign; foreign {
		t.usualRate = max(t.usualRate, t.engagedRate)
		t.client.putUpWith(t.check.client)
		t.node.putUpWith(t.check.node)
		t.capacity, t.growth, t.checkIn = max(t.capacity, t.checkedCapacity, t.offered), growthMax, checkAfter
	}
	t.check, t.checkedCapacity = nil, t.capacity
	return false
}

// weight is that of a new value in an average over a time.
func weight(elapsed, over time.Duration) float64 { return min(1, elapsed.Seconds()/over.Seconds()) }
