package throttle

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The delay grows as the port's own queue would, and a dip in the jitter then looks like the effect of refusing.
func TestKnownBugJitterAfterAFalseAlarmInASurgeLosesClients(t *testing.T) {
	lost, longest := 0, time.Duration(0)
	for _, c := range [][2]int{{370, 600}, {1500, 600}, {1500, 120}} {
		for seed := range uint64(5) {
			r, surge := newRoute(seed), 2*c[0]
			r.run(time.Minute, c[0], 0, 0)
			r.run(2*time.Second, surge, 0, 0)
			r.fill(2*time.Second, surge, 600*time.Millisecond)
			filled := r.now
			r.run(time.Minute, surge, 0, c[1])
			lost, longest = max(lost, r.lost), max(longest, r.lastDrop-filled)
		}
	}
	knownbug.Expect(t, lost, knownbug.Bound[int]{Right: 0, Worst: 56_000}, "on a link that the port never filled, SYNs were dropped for up to %v, and up to %d clients gave up", longest, lost)
}

// Such a route gives the readings of the full buffer that a stall leaves.
func TestKnownBugARouteOfOverThreeSecondsLosesItsFirstClients(t *testing.T) {
	r := newRoute(1)
	r.run(time.Minute, 370, 0, 0)
	r.run(time.Minute, 370, 4000, 4000)
	swelled := newRoute(1)
	swelled.run(time.Minute, 1500, 0, 0)
	swelled.run(2*time.Second, 3000, 0, 0)
	swelled.fill(20*time.Second, 3000, 3*time.Second)
	swelled.run(time.Minute, 3000, 3000, 3000)
	knownbug.Expect(t, r.lost+swelled.lost, knownbug.Bound[int]{Right: 0, Worst: 4000}, "%d clients gave up after a jump, and %d after a slow rise in a surge", r.lost, swelled.lost)
}

// Its delay stands still, as a route's does. So does that of a longer buffer, once refusing has not moved it and the link has widened.
func TestKnownBugAFullBufferOfUnderThreeSecondsIsNotDrained(t *testing.T) {
	var shares []float64
	for _, trips := range [][]time.Duration{{2 * time.Second}, {3 * time.Second, 700 * time.Millisecond}} {
		var throttle Throttle
		play := func(length time.Duration, accepted, dropped int64, trip time.Duration) (share float64) {
			for range length / Every {
				share = throttle.Update(Reading{Elapsed: Every, Accepted: accepted, Dropped: dropped, ClientTrip: trip, NodeTrip: trip})
			}
			return share
		}
		play(time.Minute, 300, 0, time.Millisecond)
		last := len(trips) - 1
		for _, trip := range trips[:last] {
			play(time.Minute, 10, 1000, trip)
		}
		shares = append(shares, play(1100*time.Millisecond, 10, 1000, trips[last]))
	}
	knownbug.ExpectUnsized(t, min(shares[0], shares[1]) >= 0.9, "it drops %.2f of SYNs", shares)
}

// A SYN crosses the link before the port can drop it, so repeated ones take most of the room that would drain the buffer.
func TestKnownBugADeepBufferDrainsSlowly(t *testing.T) {
	l := link{packets: packetsPerSec, buffer: 4.6 * packetsPerSec}
	l.run(time.Minute)
	l.packets /= 10
	l.run(10 * time.Second)
	l.packets *= 10
	l.run(15 * time.Second)
	served, _ := l.run(5 * time.Second)
	knownbug.Expect(t, served, knownbug.Bound[float64]{Right: usualRate * 0.9, Worst: usualRate * 0.7}, "15 s after the link had widened, it served %.0f a second of %d", served, usualRate)
}
