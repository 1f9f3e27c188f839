// These models run on one goroutine, so the race detector would only slow them.
//go:build !race

package admit

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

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

// The delay grows as the port's own queue would, and a dip in the jitter then looks like the effect of refusing.
func TestKnownBugJitterAfterAFalseAlarmInASurgeLosesClients(t *testing.T) {
	lost := 0
	for _, c := range [][2]int{{370, 600}, {1500, 600}, {1500, 120}} {
		for seed := range uint64(5) {
			r, surge := healthyRoute(seed, c[0]), 2*c[0]
			r.run(2*time.Second, surge, 0, 0)
			r.fill(2*time.Second, surge, 600*time.Millisecond)
			r.run(time.Minute, surge, 0, c[1])
			lost = max(lost, r.lost)
		}
	}
	knownbug.Expect(t, lost, knownbug.Bound[int]{Right: 0, Worst: 600}, "on a link that the port never filled, up to %d clients gave up", lost)
}

// Such a route gives the readings of the full buffer that a stall leaves.
func TestKnownBugARouteOfOverThreeSecondsLosesItsFirstClients(t *testing.T) {
	r, swelled := healthyRoute(1, 370), healthyRoute(1, 1500)
	r.run(time.Minute, 370, 4000, 4000)
	swelled.run(2*time.Second, 3000, 0, 0)
	swelled.fill(20*time.Second, 3000, 3*time.Second)
	swelled.run(time.Minute, 3000, 3000, 3000)
	knownbug.Expect(t, r.lost+swelled.lost, knownbug.Bound[int]{Right: 0, Worst: 3900}, "%d clients gave up after a jump, and %d after a slow rise in a surge", r.lost, swelled.lost)
}

// The port's only client is then on its own side of the link.
func TestKnownBugAFullLinkBehindAProxyStaysFull(t *testing.T) {
	l := link{packets: packetsPerSec * 1.25, proxied: true}
	l.run(20 * time.Second)
	l.packets /= 10
	l.run(10 * time.Second)
	l.packets *= 10
	l.run(10 * time.Second)
	served, _ := l.run(10 * time.Second)
	knownbug.ExpectUnsized(t, served > usualRate*0.9, "10 s after the link had widened, it served %.0f a second of %d", served, usualRate)
}
