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

// These delays make the gate shed, so the throttle tries whether they are the port's. A port that takes everyone is the yardstick.
func TestKnownBugARouteThatMakesTheGateShedCostsMoreAcknowledgements(t *testing.T) {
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
	knownbug.Expect(t, worst, knownbug.Bound[float64]{Right: 0.9, Worst: 0.3}, "on the worst route the throttle leaves %.2f of the acknowledgements", worst)
}

// gatedRoute returns a route that has been well for a minute, before a real gate.
func gatedRoute(seed uint64, perSec int) *route {
	r := newRoute(seed)
	r.node = newNode()
	r.run(time.Minute, perSec, 0, 0)
	return r
}

// The bunch after a stall makes the gate shed, and the longer route then looks like what is left of a queue.
func TestKnownBugAStallAndALongerRouteLoseClients(t *testing.T) {
	lost := 0
	for _, delay := range [][2]int{{35, 35}, {0, 120}, {0, 600}} {
		for seed := range uint64(5) {
			r := gatedRoute(seed, 1500)
			r.run(4*time.Second, 1500, 2500, 2500)
			r.run(time.Minute, 1500, delay[0], delay[1])
			lost = max(lost, r.lost)
		}
	}
	knownbug.Expect(t, lost, knownbug.Bound[int]{Right: 0, Worst: 1700}, "up to %d clients gave up", lost)
}

// The delay grows as the port's own queue would, and a dip in the jitter then looks like the effect of refusing.
func TestKnownBugJitterAfterAFalseAlarmInASurgeLosesClients(t *testing.T) {
	lost := 0
	for _, c := range [][2]int{{370, 600}, {1500, 600}, {1500, 120}} {
		for seed := range uint64(5) {
			r, surge := gatedRoute(seed, c[0]), 2*c[0]
			r.run(2*time.Second, surge, 0, 0)
			r.fill(2*time.Second, surge, 600*time.Millisecond)
			r.run(time.Minute, surge, 0, c[1])
			lost = max(lost, r.lost)
		}
	}
	knownbug.Expect(t, lost, knownbug.Bound[int]{Right: 0, Worst: 16_000}, "on a link that the port never filled, up to %d clients gave up", lost)
}

// Few announces or none get through such a route, and their clients get silence in place of a refusal.
func TestKnownBugARouteOfOverThreeSecondsLosesItsFirstClients(t *testing.T) {
	r, swelled := gatedRoute(1, 370), gatedRoute(1, 1500)
	r.run(time.Minute, 370, 4000, 4000)
	swelled.run(2*time.Second, 3000, 0, 0)
	swelled.fill(20*time.Second, 3000, 3*time.Second)
	swelled.run(time.Minute, 3000, 3000, 3000)
	knownbug.Expect(t, r.lost+swelled.lost, knownbug.Bound[int]{Right: 0, Worst: 66_000}, "%d clients gave up after a jump, and %d after a slow rise in a surge", r.lost, swelled.lost)
}
