package throttle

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
	patience    = 10 * time.Second
)

// link is a fluid model of one node's link, and of peers that keep trying.
type link struct {
	throttle    Throttle
	unthrottled bool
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
		if !l.unthrottled {
			l.dropShare = l.throttle.Update(Reading{
				Elapsed: Every, Accepted: int64(served), Dropped: int64((syns - passed) * carried), ClientTrip: trip + time.Millisecond, NodeTrip: 2 * trip,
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
			return Reading{Accepted: 300, ClientTrip: time.Duration(20+random.IntN(60)) * time.Millisecond, NodeTrip: since}
		},
		"slow clients": func(since time.Duration) Reading {
			return Reading{Accepted: 300, ClientTrip: since, NodeTrip: 100 * time.Millisecond}
		},
		"too few to fill a link": func(since time.Duration) Reading {
			return Reading{Accepted: 5, ClientTrip: since, NodeTrip: since}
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
