// These models run on one goroutine, so the race detector would only slow them.
//go:build !race

package admit

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/longtest"
)

// route delays a node's packets and is never full. Its clients repeat a SYN as Linux does.
type route struct {
	throttle    Throttle
	node        *node
	unthrottled bool
	// troubled is set from the first delay on. Until then the gate would hold nothing, and is spared the work.
	troubled bool
	// cutOff makes it refuse every announce.
	cutOff bool
	random *rand.Rand
	// clientTrip draws how far away a client is.
	clientTrip func() time.Duration
	now        time.Duration
	dropShare  float64
	// ordered makes a packet wait for those before it. lastLeft is when the latest is through.
	ordered  bool
	lastLeft time.Duration
	// growth is what the delay gains within a reading.
	growth time.Duration
	// syns holds when each client first tried, and handshakes each one's round trip, by the reading that they arrive in.
	syns, handshakes calendar[time.Duration]
	// dropped counts SYNs, and lost the clients that were not connected within their patience.
	dropped, lost int
	lastDrop      time.Duration
	probes        []probe         // under way
	nodeTrips     []time.Duration // of the last 8 s
	answered      probe
}

type probe struct{ sentAt, trip time.Duration }

func newRoute(seed uint64) *route {
	r := &route{node: newNode(), random: rand.New(rand.NewPCG(seed, 1))}
	r.clientTrip, r.ordered = func() time.Duration { return r.between(20, 120) }, seed%2 == 0
	return r
}

func (r *route) between(lowMs, highMs int) time.Duration {
	return time.Duration(lowMs+r.random.IntN(highMs-lowMs+1)) * time.Millisecond
}

// run adds a delay to both kinds of round trip, and draws it anew every 300 ms.
func (r *route) run(length time.Duration, perSec, lowMs, highMs int) {
	var delay time.Duration
	for i := range length / Every {
		if i%3 == 0 {
			delay = r.between(lowMs, highMs)
		}
		r.delay(perSec, delay)
	}
}

// delay plays one reading, in which the nearest node is probed once.
func (r *route) delay(perSec int, delay time.Duration) {
	if r.ordered {
		delay = max(delay, r.lastLeft-r.now)
	}
	r.lastLeft = r.now + delay
	r.probes = append(r.probes, probe{r.now, 20*time.Millisecond + delay})
	for len(r.probes) > 0 && r.probes[0].sentAt+r.probes[0].trip <= r.now+Every {
		r.answered, r.probes = r.probes[0], r.probes[1:]
	}
	r.step(perSec, delay, max(r.answered.trip, r.now-r.answered.sentAt))
}

func (r *route) step(perSec int, delay, nodeTrip time.Duration) {
	for range perSec*8/100 + r.random.IntN(perSec*4/100+1) {
		r.syns.add(r.now, r.now)
	}
	reading := Reading{Elapsed: Every, Pressure: Pressure{NodeTrip: nodeTrip, Yield: 1}}
	for _, began := range r.syns.take(r.now) {
		again := 2*r.now - began + time.Second
		switch {
		case r.random.Float64() >= r.dropShare:
			at := r.random.Float64()
			trip := delay + time.Duration(at*float64(r.growth)) + r.clientTrip()
			ends := r.now + (time.Duration(at*float64(Every)) + trip).Truncate(Every)
			r.handshakes.add(ends, trip)
			continue
		case again-began > patience:
			r.lost++
		default:
			r.syns.add(again, began)
		}
		reading.Dropped, r.dropped, r.lastDrop = reading.Dropped+1, r.dropped+1, r.now
	}
	trips := r.handshakes.take(r.now)
	reading.Accepted = int64(len(trips))
	for range min(len(trips), 16) {
		trip := trips[r.random.IntN(len(trips))]
		reading.ClientTrip = min(cmp.Or(reading.ClientTrip, trip), trip)
	}
	r.nodeTrips = append(r.nodeTrips[max(0, len(r.nodeTrips)-80):], nodeTrip)
	if r.cutOff {
		reading.Yield = 0
	} else if r.troubled = r.troubled || delay > 0; r.troubled {
		r.node.gate.SetDistance(slices.Min(r.nodeTrips))
		reading.Yield = r.node.serve(len(trips), nodeTrip)
	}
	if r.now += Every; !r.unthrottled {
		r.dropShare = r.throttle.Update(reading)
	}
}

// longerRoutes are delays from and to so many milliseconds.
var longerRoutes = [][2]int{{0, 0}, {35, 35}, {50, 50}, {0, 120}, {40, 120}, {300, 300}, {100, 600}, {0, 600}, {700, 700}}

func forEachRoute(t *testing.T, routes [][2]int, try func(t *testing.T, r *route, perSec, lowMs, highMs int)) {
	t.Helper()
	for _, perSec := range []int{370, 1500} {
		for _, delay := range routes {
			t.Run(fmt.Sprint(perSec, delay), func(t *testing.T) {
				for seed := range uint64(5) {
					r := newRoute(seed)
					r.run(time.Minute, perSec, 0, 0)
					try(t, r, perSec, delay[0], delay[1])
				}
			})
		}
	}
}

func TestAHiccupAndALongerRouteCostNoSYN(t *testing.T) {
	t.Parallel()
	forEachRoute(t, longerRoutes, func(t *testing.T, r *route, perSec, lowMs, highMs int) {
		r.run(time.Second, perSec, 600, 600)
		r.run(time.Minute, perSec, lowMs, highMs)
		r.wantUntouched(t)
	})
}

// hiccup looks like overload by its length, at surge times the usual load.
type hiccup struct {
	delayMs, surge int
	length         time.Duration
}

var hiccups = map[string]hiccup{"stall": {2500, 1, 4 * time.Second}, "surge": {600, 2, time.Second}, "both": {2500, 2, 4 * time.Second}}

func TestALongerRouteIsPutUpWithAfterAStallOrInASurge(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, h := range hiccups {
		t.Run(name, func(t *testing.T) {
			forEachRoute(t, append([][2]int{{1200, 1200}, {0, 1500}}, longerRoutes...), func(t *testing.T, r *route, perSec, lowMs, highMs int) {
				perSec *= h.surge
				r.run(2*time.Second, perSec, 0, 0)
				r.run(h.length, perSec, h.delayMs, h.delayMs)
				r.run(time.Minute, perSec, lowMs, highMs)
				r.wantUntouched(t)
			})
		})
	}
}

func (r *route) wantUntouched(t *testing.T) {
	t.Helper()
	if r.dropped > 0 || r.throttle.Engaged() {
		t.Errorf("%d SYNs were dropped, the last at %v, and %d clients gave up", r.dropped, r.lastDrop, r.lost)
	}
}

func TestARouteOfSecondsCostsNoSYN(t *testing.T) {
	t.Parallel()
	forEachRoute(t, [][2]int{{2100, 2100}, {2100, 2600}, {2900, 2900}}, func(t *testing.T, r *route, perSec, lowMs, highMs int) {
		r.run(time.Minute, perSec, lowMs, highMs)
		r.run(30*time.Second, 2*perSec, 0, 0)
		r.wantUntouched(t)
	})
}

func TestOneLongerRouteAfterAnotherIsPutUpWith(t *testing.T) {
	t.Parallel()
	for _, perSec := range []int{370, 3000} {
		for _, hiccupMs := range []int{0, 2500} {
			r := newRoute(1)
			r.run(time.Minute, perSec, 0, 0)
			for _, delayMs := range []int{200, 380, 1200} {
				r.run(4*time.Second, perSec, hiccupMs, hiccupMs)
				changed := r.now
				if r.run(40*time.Second, perSec, delayMs, delayMs); r.lost > 0 || r.lastDrop > changed+8*time.Second {
					t.Errorf("at %d ms, SYNs were dropped for %v, and %d clients gave up", delayMs, r.lastDrop-changed, r.lost)
				}
			}
			r.wantUntouched(t)
		}
	}
}

// For the clients of that time, see TestKnownBugARouteOfOverThreeSecondsLosesItsFirstClients.
func TestALongerRouteStillIsTriedOnce(t *testing.T) {
	t.Parallel()
	forEachRoute(t, [][2]int{{4000, 4000}}, func(t *testing.T, r *route, perSec, lowMs, highMs int) {
		changed := r.now
		if r.run(time.Minute, perSec, lowMs, highMs); r.lastDrop > changed+20*time.Second {
			t.Errorf("SYNs were dropped for %v, and %d clients gave up", r.lastDrop-changed, r.lost)
		}
		r.dropped = 0
		r.run(30*time.Second, 2*perSec, 0, 0)
		r.wantUntouched(t)
	})
}

// fill lengthens the delay evenly, as other traffic does that fills a buffer on the way.
func (r *route) fill(length time.Duration, perSec int, to time.Duration) {
	r.growth = to / (length / Every)
	for i := range int(length / Every) {
		r.delay(perSec, time.Duration(i)*r.growth)
	}
	r.growth = 0
}

func TestABufferThatOtherTrafficKeepsFillingCostsNoSYN(t *testing.T) {
	t.Parallel()
	forEachRoute(t, [][2]int{{500, 600}, {2000, 700}, {5000, 1500}, {20_000, 1500}}, func(t *testing.T, r *route, perSec, overMs, toMs int) {
		for range 3 {
			r.fill(time.Duration(overMs)*time.Millisecond, perSec, time.Duration(toMs)*time.Millisecond)
			r.run(4*time.Second, perSec, 0, 0)
		}
		r.wantUntouched(t)
	})
}

// Until SYNs are refused, these readings are those of a link that the port fills. From 3 s, see
// TestKnownBugARouteOfOverThreeSecondsLosesItsFirstClients.
func TestAQueueThatRefusingDoesNotMoveLosesNoClient(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		surge, toMs int
		over        time.Duration
	}{"steep": {1, 1500, time.Second}, "in a surge": {2, 600, 2 * time.Second}, "long, in a surge": {2, 2900, 20 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			dropped := 0
			forEachRoute(t, [][2]int{{c.toMs, c.toMs}, {0, c.toMs}, {0, 0}}, func(t *testing.T, r *route, perSec, lowMs, highMs int) {
				perSec *= c.surge
				r.run(2*time.Second, perSec, 0, 0)
				r.fill(c.over, perSec, time.Duration(c.toMs)*time.Millisecond)
				filled := r.now
				limit, known := patience, highMs-lowMs == 600 // For its lost clients, see TestKnownBugJitterAfterAFalseAlarmInASurgeLosesClients.
				if known {
					limit = 40 * time.Second
				}
				if r.run(time.Minute, perSec, lowMs, highMs); r.lost > 0 && !known || r.lastDrop > filled+limit || r.throttle.Engaged() {
					t.Errorf("%d SYNs were dropped, the last after %v, and %d clients gave up", r.dropped, r.lastDrop-filled, r.lost)
				}
				dropped += r.dropped
			})
			if dropped == 0 {
				t.Error("the throttle never engaged")
			}
		})
	}
}

// The shortest of a few handshakes varies widely when few clients are near. Refused ones come
// back, and so do the lost nodes', which is a surge.
func TestACutOffNodeWithFewNearClientsStaysOpen(t *testing.T) {
	t.Parallel()
	for _, farMs := range []int{130, 200, 900} {
		for _, oneIn := range []int{5, 7, 10, 20, 100} {
			for seed := range uint64(20) {
				r := newRoute(seed)
				r.clientTrip = func() time.Duration {
					if r.random.IntN(oneIn) == 0 {
						return r.between(10, 40)
					}
					return r.between(farMs, farMs+120)
				}
				r.run(30*time.Second, 370, 0, 0)
				r.cutOff = true
				for silent := Every; silent < time.Minute; silent += Every {
					r.step((2+int(seed%2))*370, 0, silent)
				}
				r.wantUntouched(t)
			}
		}
	}
}

// These delays make the gate shed, so the throttle tries whether they are the port's. A port that takes everyone is the yardstick.
func TestARouteThatMakesTheGateShedCostsFewAcknowledgements(t *testing.T) {
	t.Parallel()
	worst, acknowledged, possible := 1.0, 0, 0
	delays := [][2]int{{0, 0}, {50, 50}, {0, 120}, {0, 120}, {300, 300}, {0, 600}, {0, 600}, {700, 700}, {1200, 1200}, {0, 1500}, {0, 1500}, {2900, 2900}}
	for _, perSec := range []int{370, 1500} {
		for _, stall := range []time.Duration{0, 4 * time.Second} {
			for seed, delay := range delays {
				play := func(unthrottled bool) int {
					r := newRoute(uint64(seed))
					r.run(time.Minute, perSec, 0, 0)
					r.node, r.unthrottled = newNode(), unthrottled
					r.fill(2*time.Second, 2*perSec, 600*time.Millisecond)
					r.run(stall, 2*perSec, 2500, 2500)
					r.run(time.Minute, 2*perSec, delay[0], delay[1])
					return r.node.acknowledged
				}
				open, throttled := play(true), play(false)
				worst, acknowledged, possible = min(worst, float64(throttled)/float64(open)), acknowledged+throttled, possible+open
			}
		}
	}
	if acknowledged < possible*95/100 {
		t.Errorf("over all routes %d were acknowledged, and %d without a throttle", acknowledged, possible)
	}
	if worst < 0.9 {
		t.Errorf("on the worst route the throttle leaves %.2f of the acknowledgements", worst)
	}
}

// healthyRoute returns a route that has been well for a minute.
func healthyRoute(seed uint64, perSec int) *route {
	r := newRoute(seed)
	r.run(time.Minute, perSec, 0, 0)
	return r
}

// The bunch after a stall makes the gate shed, and the longer route then looks like what is left of a queue.
func TestAStallAndALongerRouteLoseNoClient(t *testing.T) {
	t.Parallel()
	lost := 0
	for _, delay := range [][2]int{{35, 35}, {0, 120}, {0, 600}} {
		for seed := range uint64(5) {
			r := healthyRoute(seed, 1500)
			r.run(4*time.Second, 1500, 2500, 2500)
			r.run(time.Minute, 1500, delay[0], delay[1])
			lost = max(lost, r.lost)
		}
	}
	if lost > 0 {
		t.Errorf("up to %d clients gave up", lost)
	}
}

// Its few connections are no trickle through a full buffer, since they were as few before the delay.
func TestALongerRouteAfterAStormHasEndedCostsNoSYN(t *testing.T) {
	t.Parallel()
	forEachRoute(t, [][2]int{{700, 700}, {0, 1500}, {2500, 2500}}, func(t *testing.T, r *route, perSec, lowMs, highMs int) {
		r.run(3*time.Second, perSec/5, 0, 0)
		r.run(time.Minute, perSec/5, lowMs, highMs)
		r.wantUntouched(t)
	})
}
