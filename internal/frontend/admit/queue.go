package admit

import (
	"cmp"
	"time"
)

const (
	// A queue adds more to a node's round trip than to a client's, since replication's bytes then wait for
	// TCP's window too. BBR sizes that by the shortest round trip. The factor is measured.
	clientFactor = 3
	// gentleGrowth is the least that a slope must add to the clients' round trip. That is well short of
	// the second after which followers give up a leader, and TCP repeats a SYN.
	gentleGrowth = 100 * time.Millisecond
	// A queue of youngQueue is young if no client has met nine tenths of that for calmFor.
	youngQueue, calmFor = clientFactor * gentleGrowth, 5 * time.Second
	// A queue has crept up if it stood for creepFor while it was young. That is remembered for creptFor.
	creepFor, creptFor = 400 * time.Millisecond, 3 * time.Second
	// A step is stepOverNoise times as tall as the changes just before and after it together.
	stepOverNoise = 5
	// A steep slope adds steepGrowth in 1.6 s. It takes a link that is offered twice what it carries,
	// or a third more where both directions share it.
	steepGrowth, steepStride = 800 * time.Millisecond, 2
)

// queue is what the round trips show of the link's queue.
type queue struct {
	client, node trip
	// gap counts the readings since the last handshake.
	gap int
	// collapsed is how long handshakes have taken collapsedAt longer, as have probes.
	collapsed time.Duration
	calm      time.Duration
	// creeping is how long a young queue has stood, and crept counts down once that was creepFor.
	creeping, crept time.Duration
	usualClient     usualTrip
	// measured has the client trips of the last readings that had one.
	measured [4]time.Duration
}

// note takes a reading. A full link never stops delivering, so a gap on an open port ends any slope.
func (q *queue) note(r Reading, open bool) {
	if q.gap++; r.ClientTrip > 0 {
		q.gap, q.measured = 0, [...]time.Duration{q.measured[1], q.measured[2], q.measured[3], r.ClientTrip}
	}
	q.client.add(cmp.Or(r.ClientTrip, q.client.now))
	q.node.add(r.NodeTrip)
	if min(q.client.excess(), q.node.excess()) < collapsedAt {
		q.collapsed = 0
	} else if q.gap == 0 {
		q.collapsed += r.Elapsed
	}
	if q.calm += r.Elapsed; q.client.excess() >= youngQueue*9/10 {
		q.calm = 0
	}
	q.noteCreep(r.Elapsed)
	if open && q.gap > 1 {
		q.client.recent = nil
	}
}

func (q *queue) noteCreep(elapsed time.Duration) {
	if q.gap == 0 && q.node.excess() <= target {
		q.usualClient.add(q.client.now)
	}
	stands := q.gap == 0 && q.length() > target && q.client.now > q.usualClient.limit()
	if q.creeping += Every; !stands || q.calm < calmFor {
		q.creeping = 0
	}
	switch {
	case q.stepsUp():
		q.creeping, q.crept = 0, 0
	case q.creeping >= creepFor:
		q.crept = creptFor
	default:
		q.crept = max(0, q.crept-elapsed)
	}
}

// length is on the node's scale.
func (q *queue) length() time.Duration { return min(clientFactor*q.client.excess(), q.node.excess()) }

// grows looks at the last second, and for a slope that noise hides there, at up to four.
func (q *queue) grows() bool {
	_, nodeEven := q.node.change(1)
	return nodeEven && (q.hasGrown(1, gentleGrowth) || q.hasGrown(2, gentleGrowth)) || q.hasGrown(strideMax, gentleGrowth)
}

// isYoung reports whether a delay holds up the other nodes as a queue does, while no client has lately met as much.
// A change of route adds the same to both, and reaches the clients in one jump.
func (q *queue) isYoung() bool {
	return q.gap == 0 && q.length() >= youngQueue && q.calm >= calmFor
}

func (q *queue) growsSteeply() bool { return q.hasGrown(steepStride, steepGrowth) }

func (q *queue) hasGrown(stride int, least time.Duration) bool {
	client, even := q.client.change(stride)
	node, _ := q.node.change(stride)
	return even && client >= least && node >= client/2
}

// stepsUp reports whether the delay has at least doubled from one level to another, which a queue does not do.
func (q *queue) stepsUp() bool {
	m := q.measured
	step, noise := m[2]-m[1], (m[1]-m[0]).Abs()+(m[3]-m[2]).Abs()
	return q.gap == 0 && step >= max(gentleGrowth, stepOverNoise*noise, q.client.excess()/2)
}

// drains leaves the other nodes out, whose links may have broken by then.
func (q *queue) drains() bool {
	client, even := q.client.change(1)
	return even && client <= -gentleGrowth
}
