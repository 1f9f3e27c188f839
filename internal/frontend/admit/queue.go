package admit

import "time"

const (
	// A queue shows if it adds shortestQueue to both round trips, and lasts once it has for queueLasts.
	shortestQueue, queueLasts = 20 * time.Millisecond, 400 * time.Millisecond
	// usualOver is about how long a round trip takes to become the usual one.
	usualOver = time.Minute
	// usualDeviations is TCP's margin for a round trip that varies (RFC 6298).
	usualDeviations = 4
)

// queue finds a queue on the node's own link. That lies in the round trip to the nearest client and in
// the one to the nearest node, so neither slow clients nor lost nodes can fake it. A longer route can.
type queue struct {
	// clientTrip is the latest that was measured. Its usual value varies widely where few clients are near.
	clientTrip, clientMean, clientDeviation time.Duration
	clientReadings                          int
	// nodeFloors has the shortest trip in the present span of usualOver, which began floorAge ago, and in the one before.
	nodeFloors [2]time.Duration
	floorAge   time.Duration

	shownFor, grownFor, drainedFor time.Duration
}

// note takes a reading. A delay becomes usual only while it is harmless.
func (q *queue) note(r Reading, harmless bool) {
	if harmless {
		q.floorAge += r.Elapsed
	}
	switch {
	case q.nodeFloors[0] == 0:
		q.nodeFloors = [2]time.Duration{r.NodeTrip, r.NodeTrip}
	case q.floorAge >= usualOver:
		q.nodeFloors, q.floorAge = [2]time.Duration{r.NodeTrip, q.nodeFloors[0]}, 0
	}
	q.nodeFloors[0] = min(q.nodeFloors[0], r.NodeTrip)
	nodesAreLate := r.NodeTrip >= min(q.nodeFloors[0], q.nodeFloors[1])+shortestQueue

	if r.ClientTrip > 0 {
		q.follow(r.ClientTrip)
		if !nodesAreLate {
			q.learnClientTrip()
		}
	}
	clientsAreLate := q.clientTrip >= q.clientMean+usualDeviations*q.clientDeviation+shortestQueue

	if q.shownFor += Every; !nodesAreLate || !clientsAreLate {
		q.shownFor = 0
	}
}

// follow counts the readings in a row that change the client's trip by so much that queueLasts of them would show.
func (q *queue) follow(clientTrip time.Duration) {
	const step = shortestQueue / (queueLasts / Every)
	if q.grownFor += Every; clientTrip < q.clientTrip+step {
		q.grownFor = 0
	}
	if q.drainedFor += Every; clientTrip > q.clientTrip-step {
		q.drainedFor = 0
	}
	q.clientTrip = clientTrip
}

func (q *queue) learnClientTrip() {
	q.clientReadings = min(q.clientReadings+1, int(usualOver/Every))
	q.clientMean += (q.clientTrip - q.clientMean) / time.Duration(q.clientReadings)
	q.clientDeviation += ((q.clientTrip - q.clientMean).Abs() - q.clientDeviation) / time.Duration(q.clientReadings)
}

func (q *queue) shows() bool { return q.shownFor > 0 }

func (q *queue) lasts() bool { return q.shownFor >= queueLasts }

func (q *queue) isNew() bool { return q.shownFor == Every }

func (q *queue) grows() bool { return q.grownFor >= queueLasts }

func (q *queue) drains() bool { return q.drainedFor >= queueLasts }
