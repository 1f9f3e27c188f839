package admit

import "time"

const (
	// A surge is connections at surgeFactor times the usual rate. A node that has heard from no other
	// for cutOffAfter has one of its own refusals' making.
	surgeFactor = 1.3
	cutOffAfter = 2 * time.Second
	// From heavyRate connections a second, which is twice a whole site's average, a surge can fill a link. It may also starve the node,
	// whose readings are then too uneven to show a slope. So a young queue is enough, and so is its going once SYNs are refused.
	heavyRate = 2200
	// A link that stalls delivers nothing while its buffer fills, and the queue then stands as still as a route. Such a delay is
	// tried once it has been collapsedAt for collapsedFor. A client has hardly the time for two of those and an answer anyway.
	collapsedAt, collapsedFor = 3 * time.Second, 2 * time.Second
	// A route delivers every handshake, however late, and a full buffer does not. So a delay of trickleBehind is
	// tried too, once under trickleShare of the usual connections have come through it for trickleFor.
	trickleShare              = 0.25
	trickleBehind, trickleFor = 600 * time.Millisecond, time.Second
	// A delay is taken for a queue until trustFor after it last moved like one, and its own length more, since the
	// port's effect shows that late. That is easedFor once it has gone, and provenFor once it has then grown again.
	trustFor, easedFor, provenFor = 2 * time.Second, 6 * time.Second, 20 * time.Second
	// Behind a closed port a queue has moved if it is shorter than ever by drainedBy, or longer by steepGrowth.
	drainedBy = 100 * time.Millisecond
	// After a closed port has had no effect, only steep growth counts for doubtFor.
	doubtFor = 20 * time.Second
	// The delay that is put up with rises by toleratedStep a reading. toleratedMax is far from costing a shard its leader.
	toleratedStep, toleratedMax = 20 * time.Millisecond, 200 * time.Millisecond
)

// evidence is what a Throttle has found out since it last engaged.
type evidence struct {
	// engagedRate is the connections a second at which it did.
	engagedRate float64
	// These count down. While trusted is left the delay is taken for a queue, and a closed port has patience to move it.
	trusted, patience time.Duration
	// These bound the queue's length since it last changed evenly.
	shortest, longest time.Duration
	// A delay of up to tolerated counts as none.
	tolerated time.Duration
	// eased is set once the queue has gone, and proven if it has grown again since. wasted is set once wastes has held.
	eased, proven, wasted bool
}

// isOverloaded asks for a queue, and for a reason to think that the port fills it.
func (t *Throttle) isOverloaded(r Reading) bool {
	suspect := t.surgeFills(r) || t.hasCollapsed()
	return t.usualRate >= rateMin && (suspect && t.doubted == 0 || t.queue.growsSteeply())
}

func (t *Throttle) surgeFills(r Reading) bool {
	q := &t.queue
	surges := t.recentRate >= surgeFactor*t.usualRate && q.node.now <= cutOffAfter
	heavy := t.recentRate >= heavyRate && q.isYoung()
	return surges && (q.grows() || heavy || t.wastes(r))
}

// wastes reports whether announces fail behind a queue that crept up. They fail behind a long route too, but that comes in a jump.
func (t *Throttle) wastes(r Reading) bool {
	return r.Yield < yieldMin && t.queue.crept > 0 && t.queue.length() > target
}

// hasCollapsed reports whether the link is of little use behind a delay that has not been tried yet.
func (t *Throttle) hasCollapsed() bool {
	untried := t.gaveUpAt == 0 || (t.queue.client.excess()-t.gaveUpAt).Abs() >= steepGrowth
	return untried && (t.queue.collapsed >= collapsedFor || t.trickled >= trickleFor)
}

// noteTrickle leaves out the readings without a handshake, since a longer route begins with those.
func (t *Throttle) noteTrickle(acceptedPerSec float64) {
	switch {
	case t.queue.gap > 0:
	case t.queue.length() < trickleBehind:
		t.trickled, t.promptRate = 0, min(t.recentRate, t.usualRate)
	case acceptedPerSec >= trickleShare*t.promptRate:
		t.trickled = 0
	default:
		t.trickled += Every
	}
}

// weighEvidence keeps up the trust in a queue while that answers to the port. Behind a closed one it drains.
// It may also grow steeply there, by what was let in before or on a link that SYNs alone fill.
func (t *Throttle) weighEvidence(r Reading) {
	q, halved := &t.queue, t.halved()
	excess := q.client.excess()
	t.wasted = t.wasted || t.wastes(r)
	if !t.eased && q.length() <= target {
		t.eased, t.trusted, t.proven = true, max(t.trusted, easedFor), t.proven || t.wasted || t.engagedRate >= heavyRate
		t.trust()
	}
	switch {
	case q.stepsUp():
		t.engagedFor, t.doubted = openBeforeRelease, calmFor
	case q.growsSteeply(), t.closed() && q.drains(), !t.closed() && q.grows(), t.trusted <= 0 && t.wastes(r):
		t.proven = t.proven || (t.eased || t.trusted <= 0) && !t.closed()
		t.shortest, t.longest = excess, excess
		t.trust()
	case t.closed() && (excess <= t.shortest-drainedBy || excess >= t.longest+steepGrowth):
		t.shortest, t.longest = min(t.shortest, excess), max(t.longest, excess)
		t.trust()
	case t.closed() && t.recentRate < rateMin/2: // A full buffer stands still, but unlike a route it loses the handshakes.
	case t.proven && !halved && !t.closed(): // A delay that is not the port's would take the rate ever lower.
		t.patience = trustFor + excess
	case t.trusted > 0:
		if t.trusted, t.patience = t.trusted-r.Elapsed, t.patience-r.Elapsed; !t.closed() {
			t.patience = trustFor + excess
		}
		if t.patience <= 0 || t.trusted <= 0 && halved && !t.eased {
			t.engagedFor, t.doubted, t.gaveUpAt = openBeforeRelease, doubtFor, excess
		}
	}
}

// tolerate puts up with a short delay that refusing half has not removed, for as long as announces get through it.
func (t *Throttle) tolerate(yield float64, queue time.Duration) {
	switch {
	case yield < yieldMin:
		t.tolerated = 0
	case t.halved() && queue > t.tolerated:
		t.tolerated = min(t.tolerated+toleratedStep, toleratedMax)
	}
}

func (t *Throttle) trust() {
	excess := t.queue.client.excess()
	if t.patience = trustFor + excess; excess >= collapsedAt {
		t.patience += excess // TCP's repeats of what is queued take as long again.
	}
	if t.trusted = max(t.trusted, t.patience); t.proven {
		t.trusted = max(t.trusted, provenFor)
	}
}
