package throttle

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
	// A delay is taken for a queue until trustFor after it last moved like one, and its own length more, since the
	// port's effect shows that late. That is easedFor once it has gone, and provenFor once it has then grown again.
	trustFor, easedFor, provenFor = 2 * time.Second, 6 * time.Second, 20 * time.Second
	// Behind a closed port a queue has moved if it is shorter than ever by drainedBy, or longer by steepGrowth.
	drainedBy = 100 * time.Millisecond
	// After a closed port has had no effect, only steep growth counts for doubtFor.
	doubtFor = 20 * time.Second
)

// isOverloaded asks for a queue that grows, and for a reason to think that the port fills it.
func (t *Throttle) isOverloaded() bool {
	q := &t.queue
	surges := t.recentRate >= surgeFactor*t.usualRate && q.node.now <= cutOffAfter
	suspect := surges && (q.grows() || t.recentRate >= heavyRate && q.isYoung()) ||
		q.collapsed >= collapsedFor && (q.client.excess()-t.gaveUpAt).Abs() >= steepGrowth
	return t.usualRate >= rateMin && (suspect && t.doubted == 0 || q.growsSteeply())
}

// weighEvidence keeps up the trust in a queue while that answers to the port. Behind a closed one it drains.
// It may also grow steeply there, by what was let in before or on a link that SYNs alone fill.
func (t *Throttle) weighEvidence(r Reading) {
	q, halved := &t.queue, t.taking < t.engagedRate/2
	excess := q.client.excess()
	if !t.eased && q.length() <= target {
		t.eased, t.trusted, t.proven = true, max(t.trusted, easedFor), t.proven || t.engagedRate >= heavyRate
		t.trust()
	}
	switch {
	case q.growsSteeply(), t.closed() && q.drains(), !t.closed() && q.grows():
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

func (t *Throttle) trust() {
	excess := t.queue.client.excess()
	if t.patience = trustFor + excess; excess >= collapsedAt {
		t.patience += excess // TCP's repeats of what is queued take as long again.
	}
	if t.trusted = max(t.trusted, t.patience); t.proven {
		t.trusted = max(t.trusted, provenFor)
	}
}
