package throttle

import (
	"testing"
	"time"
)

// inheritClients plays a node that loses its peers after 30 s, and gets their clients. One in oneIn is near.
func inheritClients(seed uint64, oneIn, farMs int) *route {
	r := newRoute(seed)
	r.clientTrip = func() time.Duration {
		if r.random.IntN(oneIn) == 0 {
			return r.between(10, 40)
		}
		return r.between(farMs, farMs+120)
	}
	r.run(30*time.Second, 370, 0, 0)
	for silent := Every; silent < time.Minute; silent += Every {
		r.step(3*370, 0, silent)
	}
	return r
}

// The fewer connections are taken, the likelier none is from a near client, and the longer the queue seems.
func TestANodeThatGetsItsLostPeersClientsAnswersThem(t *testing.T) {
	for _, oneIn := range []int{5, 7, 10, 20} {
		for seed := range uint64(20) {
			r := inheritClients(seed, oneIn, 200)
			if r.lost > 0 || r.throttle.Engaged() {
				t.Errorf("with one in %d near and seed %d, %d clients gave up, and SYNs were dropped for %v", oneIn, seed, r.lost, r.lastDrop-30*time.Second)
			}
		}
	}
}

func TestARouteOfSecondsDoesNotKeepThePortShut(t *testing.T) {
	forEachRoute(t, [][2]int{{2100, 2100}, {2100, 2600}, {4000, 4000}}, func(t *testing.T, r *route, perSec, lowMs, highMs int) {
		changed := r.now
		// For the clients of the first seconds, see TestKnownBugARouteOfSecondsLosesItsFirstClients.
		if r.run(time.Minute, perSec, lowMs, highMs); r.lastDrop > changed+20*time.Second {
			t.Errorf("SYNs were dropped for %v, and %d clients gave up", r.lastDrop-changed, r.lost)
		}
		r.lost = 0
		if r.run(30*time.Second, 2*perSec, 0, 0); r.lost > 0 || r.throttle.Engaged() {
			t.Errorf("once it was short again, %d clients gave up, and engaged is %t", r.lost, r.throttle.Engaged())
		}
	})
}

func TestAFullBufferThatWasGivenUpOnIsDrainedOnceTheLinkWidens(t *testing.T) {
	var throttle Throttle
	share := func(length time.Duration, accepted, dropped int64, trip time.Duration) (last float64) {
		for range length / Every {
			last = throttle.Update(Reading{Elapsed: Every, Accepted: accepted, Dropped: dropped, ClientTrip: trip, NodeTrip: trip})
		}
		return last
	}
	share(time.Minute, 300, 0, time.Millisecond)
	if got := share(time.Minute, 10, 1000, 3*time.Second); got > 0 {
		t.Fatalf("after a minute's standstill it drops %.2f", got)
	}
	if got := share(3*Every, 10, 1000, 700*time.Millisecond); got < 0.9 {
		t.Errorf("as the queue drains it drops %.2f", got)
	}
}
