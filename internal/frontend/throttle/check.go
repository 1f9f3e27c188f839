package throttle

import "time"

// A delay has settled once it has set no record, by more than recordBy, for settledFor.
const settledFor, recordBy = time.Second, 20 * time.Millisecond

// fallenBy is a fall that is no noise.
const fallenBy = 100 * time.Millisecond

// check watches the delay while the port takes few connections. A queue of the port's making then drains, or
// grows if SYNs alone fill the link. What is left once it does neither is a route's, or other traffic's.
type check struct {
	// The records are of the clients' round trip. low is the lowest since high.
	low, high time.Duration
	// gone is how long there has been no queue.
	gone time.Duration
	// The rest describe the time since the last record.
	settled, queued time.Duration
	client, node    span
}

// judge takes a reading. A delay is foreign if it is there for a third of the time, since one blip shows nothing.
func (c *check) judge(r Reading, queued bool) (over, foreign bool) {
	if c.gone += r.Elapsed; queued {
		c.gone = 0
	}
	switch trip := r.ClientTrip; {
	case trip == 0:
	case trip > usualMax || trip > c.high+recordBy && c.high-c.low < fallenBy: // A queue that has begun to drain does not grow again.
		*c = check{low: trip, high: trip, gone: c.gone}
	case trip < c.low-recordBy:
		*c = check{low: trip, high: c.high, gone: c.gone}
	default:
		c.client.add(trip)
		c.node.add(r.NodeTrip)
		if c.settled += r.Elapsed; queued {
			c.queued += r.Elapsed
		}
	}
	return max(c.gone, c.settled) >= settledFor, c.gone < settledFor && 3*c.queued >= c.settled
}

// span is the range of some round trips.
type span struct{ shortest, longest time.Duration }

func (s *span) add(trip time.Duration) {
	if s.longest == 0 {
		s.shortest = trip
	}
	s.shortest, s.longest = min(s.shortest, trip), max(s.longest, trip)
}
