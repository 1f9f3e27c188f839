package throttle

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// route delays a node's packets and is never full. Its clients repeat a SYN as Linux does.
type route struct {
	throttle Throttle
	random   *rand.Rand
	// clientTrip draws how far away a client is.
	clientTrip func() time.Duration
	now        time.Duration
	dropShare  float64
	// syns holds when each client first tried, and handshakes each one's round trip, by the reading that they arrive in.
	syns, handshakes map[time.Duration][]time.Duration
	// dropped counts SYNs, and lost the clients that were not connected within their patience.
	dropped, lost int
	lastDrop      time.Duration
}

func newRoute(seed uint64) *route {
	r := &route{random: rand.New(rand.NewPCG(seed, 1)), syns: map[time.Duration][]time.Duration{}, handshakes: map[time.Duration][]time.Duration{}}
	r.clientTrip = func() time.Duration { return r.between(20, 120) }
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
		r.step(perSec, delay, 20*time.Millisecond+delay)
	}
}

func (r *route) step(perSec int, delay, nodeTrip time.Duration) {
	for range perSec*8/100 + r.random.IntN(perSec*4/100+1) {
		r.syns[r.now] = append(r.syns[r.now], r.now)
	}
	reading := Reading{Elapsed: Every, NodeTrip: nodeTrip}
	for _, began := range r.syns[r.now] {
		again := 2*r.now - began + time.Second
		switch {
		case r.random.Float64() >= r.dropShare:
			trip := delay + r.clientTrip()
			ends := r.now + trip.Truncate(Every)
			r.handshakes[ends] = append(r.handshakes[ends], trip)
			continue
		case again-began > patience:
			r.lost++
		default:
			r.syns[again] = append(r.syns[again], began)
		}
		reading.Dropped, r.dropped, r.lastDrop = reading.Dropped+1, r.dropped+1, r.now
	}
	trips := r.handshakes[r.now]
	reading.Accepted = int64(len(trips))
	for range min(len(trips), 16) {
		trip := trips[r.random.IntN(len(trips))]
		reading.ClientTrip = min(cmp.Or(reading.ClientTrip, trip), trip)
	}
	delete(r.syns, r.now)
	delete(r.handshakes, r.now)
	r.dropShare, r.now = r.throttle.Update(reading), r.now+Every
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
	forEachRoute(t, longerRoutes, func(t *testing.T, r *route, perSec, lowMs, highMs int) {
		r.run(time.Second, perSec, 600, 600)
		if r.run(time.Minute, perSec, lowMs, highMs); r.dropped > 0 {
			t.Errorf("%d SYNs were dropped, and %d clients gave up", r.dropped, r.lost)
		}
	})
}

// falseAlarm is a hiccup that looks like overload, at surge times the usual load.
type falseAlarm struct {
	hiccupMs, surge int
	length          time.Duration
}

var falseAlarms = map[string]falseAlarm{"stall": {2500, 1, 4 * time.Second}, "surge": {600, 2, time.Second}}

// run returns for how long SYNs were dropped after the hiccup.
func (a falseAlarm) run(r *route, perSec, lowMs, highMs int) time.Duration {
	perSec *= a.surge
	r.run(2*time.Second, perSec, 0, 0)
	r.run(a.length, perSec, a.hiccupMs, a.hiccupMs)
	changed := r.now
	r.run(time.Minute, perSec, lowMs, highMs)
	return r.lastDrop - changed
}

func TestALongerRouteIsPutUpWithAfterAFalseAlarm(t *testing.T) {
	for name, alarm := range falseAlarms {
		t.Run(name, func(t *testing.T) {
			forEachRoute(t, append([][2]int{{1200, 1200}}, longerRoutes...), func(t *testing.T, r *route, perSec, lowMs, highMs int) {
				droppedFor := alarm.run(r, perSec, lowMs, highMs)
				// For wide jitter, see TestKnownBugAFalseAlarmOnAJitteryRouteLosesClients.
				if r.lost > 0 && highMs-lowMs < 500 || droppedFor > patience || r.throttle.Engaged() {
					t.Errorf("%d SYNs were dropped, the last after %v, and %d clients gave up", r.dropped, droppedFor, r.lost)
				}
			})
		})
	}
}

func TestOneLongerRouteAfterAnotherIsPutUpWith(t *testing.T) {
	for _, hiccupMs := range []int{0, 2500} {
		r := newRoute(1)
		r.run(time.Minute, 3000, 0, 0)
		for _, delayMs := range []int{200, 380, 1200} {
			r.run(4*time.Second, 3000, hiccupMs, hiccupMs)
			changed := r.now
			if r.run(40*time.Second, 3000, delayMs, delayMs); r.lost > 0 || r.lastDrop > changed+8*time.Second {
				t.Errorf("at %d ms, SYNs were dropped for %v, and %d clients gave up", delayMs, r.lastDrop-changed, r.lost)
			}
		}
	}
}

// The shortest of a few handshakes varies widely when few clients are near. Refused ones come back, which is a surge.
func TestACutOffNodeWithFewNearClientsStaysOpen(t *testing.T) {
	for _, oneIn := range []int{5, 10, 20, 100} {
		r := newRoute(1)
		r.clientTrip = func() time.Duration {
			if r.random.IntN(oneIn) == 0 {
				return r.between(10, 40)
			}
			return r.between(130, 250)
		}
		r.run(time.Minute, 370, 0, 0)
		for silent := Every; silent < time.Minute; silent += Every {
			r.step(2*370, 0, silent)
		}
		if r.dropped > 0 {
			t.Errorf("with one in %d near, %d SYNs were dropped", oneIn, r.dropped)
		}
	}
}
