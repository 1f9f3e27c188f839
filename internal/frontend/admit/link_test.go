// These models run on one goroutine, so the race detector would only slow them.
//go:build !race

package admit

import (
	"math/rand/v2"
	"testing"
	"time"
)

const (
	usualRate     = 3000
	packetsPerSec = 30_000 // which carries 3,750 connections
	// A connection takes packetsEach, its SYN included.
	packetsEach = 8
)

// link is a fluid model of one node's link, and of peers that keep trying.
type link struct {
	throttle    Throttle
	unthrottled bool
	node        *node
	// proxied hides the queue from the port's handshakes.
	proxied bool
	// packets is what it carries in a second. distance is added to every round trip, and is no queue.
	packets  float64
	distance time.Duration
	// buffer is how many packets can wait, or zero if any number can.
	buffer float64
	// seen is the queue's part of the latest handshakes, which cannot grow faster than time passes.
	seen time.Duration
	// queued counts packets, and waiting the peers that repeat their SYN each second.
	queued, waiting, dropShare float64
}

// run returns the connections a second that were served, and how many SYNs were dropped in all.
func (l *link) run(length time.Duration) (servedPerSec, dropped float64) {
	const peers, seconds = usualRate * 10, float64(Every) / float64(time.Second)
	if l.node == nil {
		l.node = newNode()
	}
	for range length / Every {
		fresh := (peers - l.waiting) / 10 * seconds
		syns := fresh + l.waiting*seconds*0.7
		passed := syns * (1 - l.dropShare)
		// A node answers only what its link has carried.
		carried := min(1, l.packets*seconds/(syns+passed*(packetsEach-1)))
		l.queued = max(0, l.queued+syns+passed*carried*(packetsEach-1)+min(l.queued, passed*(1-carried)*(packetsEach-1))-l.packets*seconds)
		if l.buffer > 0 {
			l.queued = min(l.queued, l.buffer)
		}
		waits := time.Duration(2 * l.queued / l.packets * float64(time.Second))
		l.seen = min(waits, l.seen+Every*9/10)
		trip := l.distance + l.seen
		served := passed * carried
		if l.distance+waits > patience/4 {
			served = 0
		}
		l.waiting += fresh - served
		servedPerSec, dropped = servedPerSec+served/length.Seconds(), dropped+syns-passed
		clientTrip := trip
		if l.proxied {
			clientTrip = 0
		}
		if !l.unthrottled {
			l.dropShare = l.throttle.Update(Reading{
				Elapsed: Every, Accepted: int64(served), Dropped: int64((syns - passed) * carried), ClientTrip: clientTrip + time.Millisecond,
				Pressure: Pressure{NodeTrip: 2*trip + time.Millisecond, Yield: l.node.serve(int(served), 2*waits)},
			})
		}
	}
	return servedPerSec, dropped
}

func TestAFullLinkRecoversOnlyWhenThrottled(t *testing.T) {
	for _, unthrottled := range []bool{false, true} {
		l := link{packets: packetsPerSec * 1.25, unthrottled: unthrottled}
		l.run(20 * time.Second)
		l.packets /= 10
		l.run(10 * time.Second)
		l.packets *= 10
		l.run(10 * time.Second)
		if served, _ := l.run(10 * time.Second); served > usualRate*0.9 == unthrottled {
			t.Errorf("unthrottled: %t: it serves %.0f a second of %d", unthrottled, served, usualRate)
		}
		if l.run(time.Minute); l.throttle.Engaged() {
			t.Error("the throttle is still engaged")
		}
	}
}

func TestADelayThatThePortDoesNotCauseIsPutUpWith(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, delay := range []time.Duration{200 * time.Millisecond, 350 * time.Millisecond, 600 * time.Millisecond} {
		l := link{packets: 10 * packetsPerSec}
		l.run(20 * time.Second)
		for since := time.Duration(0); since < time.Minute; since += Every {
			l.distance = delay*9/10 + time.Duration(random.Int64N(int64(delay/5)))
			if _, dropped := l.run(Every); dropped > 0 {
				t.Fatalf("%v after %v were added it drops", since, delay)
			}
		}
	}
}

// The link is so narrow that SYNs alone keep its buffer full, so its delay stands still as a route's does.
func TestAFullBufferOfSecondsIsNotPutUpWith(t *testing.T) {
	l := link{packets: packetsPerSec * 1.25, buffer: packetsPerSec / 10}
	l.run(time.Minute)
	l.packets /= 20
	l.run(3 * time.Second)
	for since := time.Duration(0); since < time.Minute; since += Every {
		if l.run(Every); !l.throttle.closed() || l.dropShare == 0 {
			t.Fatalf("after %v it drops %.2f", since, l.dropShare)
		}
	}
	l.packets *= 20
	l.run(10 * time.Second)
	if served, _ := l.run(10 * time.Second); served < usualRate*0.9 {
		t.Errorf("once the link has widened it serves %.0f a second of %d", served, usualRate)
	}
}

func TestOnlyAQueueOnBothPathsEngages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, reading := range map[string]func(since time.Duration) Reading{
		"a node that is cut off": func(since time.Duration) Reading {
			return Reading{Accepted: 300, ClientTrip: time.Duration(20+random.IntN(60)) * time.Millisecond, Pressure: Pressure{NodeTrip: since}}
		},
		"slow clients": func(since time.Duration) Reading {
			return Reading{Accepted: 300, ClientTrip: since, Pressure: Pressure{NodeTrip: 100 * time.Millisecond}}
		},
		"too few to fill a link": func(since time.Duration) Reading {
			return Reading{Accepted: 5, ClientTrip: since, Pressure: Pressure{NodeTrip: since}}
		},
	} {
		var throttle Throttle
		for since := -time.Minute; since < time.Minute; since += Every {
			r := reading(max(since, time.Millisecond))
			if r.Elapsed = Every; throttle.Update(r) > 0 || throttle.Engaged() {
				t.Fatalf("%s: engaged after %v", name, since)
			}
		}
	}
}

func TestAQueueThatWasTakenForARouteIsDrainedLater(t *testing.T) {
	l := link{packets: packetsPerSec * 1.25}
	l.run(time.Minute)
	l.distance = 1500 * time.Millisecond
	if _, dropped := l.run(8 * time.Second); dropped > 0 {
		t.Fatal("the delay was not put up with")
	}
	l.distance, l.packets = 0, packetsPerSec*3/4
	l.run(20 * time.Second)
	for range 100 {
		if l.run(Every); l.queued/l.packets > 0.25 {
			t.Fatalf("%.2f s are queued", l.queued/l.packets)
		}
	}
}

// Refusing has worked, so the lull that follows shows no false alarm.
func TestAQueueThatComesBackAfterALullIsThrottledAgain(t *testing.T) {
	var throttle Throttle
	play := func(length time.Duration, accepted, dropped int64, from, to time.Duration) (share float64) {
		for since := Every; since <= length; since += Every {
			trip := time.Millisecond + from + time.Duration(float64(to-from)*float64(since)/float64(length))
			share = throttle.Update(Reading{Elapsed: Every, Accepted: accepted, Dropped: dropped, ClientTrip: trip, Pressure: stormBehind(3 * trip)})
		}
		return share
	}
	const queue = 200 * time.Millisecond
	play(time.Minute, 300, 0, 0, 0)
	play(2*time.Second, 600, 0, 0, 0)
	play(time.Second, 600, 0, 0, queue)
	play(time.Second, 100, 900, queue, queue)
	play(time.Second/2, 100, 900, queue, 0)
	play(time.Second, 100, 900, 0, 0)
	if share := play(time.Second, 600, 400, 0, queue); share < 0.5 {
		t.Errorf("it drops %.2f", share)
	}
}

// The delays follow those of a real node that was short of processor time.
func TestAQueueThatGrowsUnevenlyOnABusyMachineEngages(t *testing.T) {
	var throttle Throttle
	for range time.Minute / Every {
		throttle.Update(Reading{Elapsed: Every, Accepted: 80, ClientTrip: time.Millisecond, Pressure: stormBehind(time.Millisecond)})
	}
	for _, ms := range []time.Duration{5, 54, 123, 162, 284, 273, 306, 306, 439} {
		for range 5 {
			throttle.Update(Reading{Elapsed: Every, Accepted: 200, ClientTrip: ms * 1e6, Pressure: stormBehind(ms * 3e6)})
		}
	}
	if !throttle.Engaged() {
		t.Error("it is not engaged")
	}
}

// The link delivered nothing while its buffer filled, so no reading shows the queue grow.
func TestAQueueThatAStallLeftIsDrained(t *testing.T) {
	var throttle Throttle
	play := func(length time.Duration, accepted int64, trip time.Duration) (share float64) {
		for range length / Every {
			share = throttle.Update(Reading{Elapsed: Every, Accepted: accepted, Dropped: 200, ClientTrip: trip, Pressure: stormBehind(max(trip, time.Millisecond))})
		}
		return share
	}
	play(time.Minute, 40, time.Millisecond)
	play(10*time.Second, 0, 0)
	play(3*time.Second, 10, 4600*time.Millisecond)
	for trip := 4600 * time.Millisecond; trip > time.Second; trip -= 300 * time.Millisecond {
		if share := play(2*time.Second, 10, trip); share < 0.9 {
			t.Fatalf("at %v it drops %.2f", trip, share)
		}
	}
}

// These are a real node's readings, which stalled for want of processor time while its link filled.
func TestAHeavySurgeEngagesWithoutASlope(t *testing.T) {
	var throttle Throttle
	for since := -time.Minute; since < 3*time.Second; since += Every {
		throttle.Update(Reading{Elapsed: Every, Accepted: map[bool]int64{true: 200, false: 400}[since < 0], ClientTrip: time.Millisecond, Pressure: stormBehind(time.Millisecond)})
	}
	for _, r := range [][3]int64{{0, 0, 182}, {0, 0, 133}, {71, 37, 114}, {169, 88, 200}, {1042, 156, 341}, {509, 253, 358}} {
		throttle.Update(Reading{Elapsed: Every, Accepted: r[0], ClientTrip: time.Duration(r[1] * 1e6), Pressure: stormBehind(time.Duration(r[2] * 1e6))})
	}
	if !throttle.Engaged() {
		t.Error("it is not engaged")
	}
}

// stormBehind gives the pressure on a node whose gate holds stormRoom of a storm, each for two round trips.
func stormBehind(nodeTrip time.Duration) Pressure {
	const stormRoom = 896
	return Pressure{NodeTrip: nodeTrip, Yield: min(1, stormRoom/(usualRate*2*nodeTrip.Seconds()))}
}

// Its delay stands still, as a route's does.
func TestAFullBufferOfUnderThreeSecondsIsDrained(t *testing.T) {
	for _, trips := range [][]time.Duration{{2 * time.Second}, {3 * time.Second, 700 * time.Millisecond}} {
		var throttle Throttle
		play := func(length time.Duration, accepted, dropped int64, trip time.Duration) (share float64) {
			for range length / Every {
				share = throttle.Update(Reading{Elapsed: Every, Accepted: accepted, Dropped: dropped, ClientTrip: trip, Pressure: stormBehind(trip)})
			}
			return share
		}
		play(time.Minute, 300, 0, time.Millisecond)
		last := len(trips) - 1
		for _, trip := range trips[:last] {
			play(time.Minute, 10, 1000, trip)
		}
		if share := play(1100*time.Millisecond, 10, 1000, trips[last]); share < 0.9 {
			t.Errorf("behind %v it drops %.2f of SYNs", trips, share)
		}
	}
}

// These are the readings of a real node that had taken over a lost leader's peers. Its slope is uneven, and its surge is not heavy.
func TestAQueueThatCreepsUpInASurgeEngagesOnceAnnouncesFail(t *testing.T) {
	var throttle Throttle
	play := func(accepted, clientMs, nodeMs int64, yield float64) {
		throttle.Update(Reading{
			Elapsed: Every, Accepted: accepted, ClientTrip: time.Duration(clientMs * 1e6),
			Pressure: Pressure{NodeTrip: time.Duration(nodeMs * 1e6), Yield: yield},
		})
	}
	for since := -time.Minute; since < 2*time.Second; since += Every {
		play(map[bool]int64{true: 80, false: 140}[since < 0], 1, 1, 1)
	}
	for _, r := range [][3]int64{{154, 25, 118}, {373, 53, 88}, {138, 19, 85}, {391, 38, 134}, {161, 89, 246}, {286, 75, 354}, {359, 110, 255}, {257, 137, 285}, {117, 144, 358}, {241, 154, 392}} {
		play(r[0], r[1], r[2], 1)
	}
	if throttle.Engaged() {
		t.Fatal("it engaged while every announce was acknowledged")
	}
	if play(257, 171, 503, 0.7); !throttle.Engaged() {
		t.Error("it is not engaged")
	}
}
