package throttle

import "time"

const (
	// A surge is connections at surgeFactor times the usual rate. A node that has heard from no other
	// for cutOffAfter has one of its own refusals' making.
	surgeFactor = 1.3
	cutOffAfter = 2 * time.Second
	// A queue that grows gently and without a surge is left alone up to collapsedAt, where followers give up a leader.
	collapsedAt = time.Second
	// A delay is taken for a queue until trustFor after it last moved like one, and its own length more, since the
	// port's effect shows that late. Once it has come back as the port opened, that is provenFor.
	trustFor, provenFor = 2 * time.Second, 20 * time.Second
	// After a closed port has had no effect, only steep growth counts for doubtFor.
	doubtFor = 20 * time.Second
)

// isOverloaded asks for a queue that grows, and for a reason to think that the port fills it.
func (t *Throttle) isOverloaded() bool {
	q := &t.queue
	surges := t.recentRate >= surgeFactor*t.usualRate && q.node.now <= cutOffAfter
	gently := (surges || q.client.excess() >= collapsedAt) && t.doubted == 0 && q.grows()
	return t.usualRate >= rateMin && (gently || q.growsSteeply())
}

// weighEvidence keeps up the trust in a queue while that answers to the port. Behind a closed one it drains.
// It may also grow steeply there, by what was let in before or on a link that SYNs alone fill.
func (t *Throttle) weighEvidence(r Reading) {
	q, halved := &t.queue, t.taking < t.engagedRate/2
	switch {
	case q.growsSteeply(), t.closed() && q.drains(), !t.closed() && q.grows():
		t.proven = t.proven || t.trusted <= 0
		t.trust()
	case t.closed() && t.recentRate < rateMin/2: // A full buffer stands still, but unlike a route it loses the handshakes.
	case t.proven && !halved && !t.closed(): // A delay that is not the port's would take the rate ever lower.
		t.patience = trustFor + q.client.excess()
	case t.trusted > 0:
		if t.trusted, t.patience = t.trusted-r.Elapsed, t.patience-r.Elapsed; !t.closed() {
			t.patience = trustFor + q.client.excess()
		}
		if t.patience <= 0 || t.trusted <= 0 && !t.proven && halved {
			t.engagedFor, t.doubted = openBeforeRelease, doubtFor
		}
	}
}

func (t *Throttle) trust() {
	t.patience = trustFor + t.queue.client.excess()
	if t.trusted = max(t.trusted, t.patience); t.proven {
		t.trusted = max(t.trusted, provenFor)
	}
}
