package throttle

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The delay grows as the port's own queue would, and a dip in the jitter then looks like the effect of refusing.
func TestKnownBugJitterAfterAFalseAlarmInASurgeLosesClients(t *testing.T) {
	lost := 0
	for seed := range uint64(5) {
		r := newRoute(seed)
		r.run(time.Minute, 1500, 0, 0)
		r.run(2*time.Second, 3000, 0, 0)
		r.fill(2*time.Second, 3000, 600*time.Millisecond)
		r.run(time.Minute, 3000, 0, 600)
		lost += r.lost
	}
	knownbug.Expect(t, lost == 0, "%d clients gave up on a link that the port never filled", lost)
}

// Such a route gives the readings of the full buffer that a stall leaves.
func TestKnownBugARouteOfOverThreeSecondsLosesItsFirstClients(t *testing.T) {
	r := newRoute(1)
	r.run(time.Minute, 370, 0, 0)
	r.run(time.Minute, 370, 4000, 4000)
	knownbug.Expect(t, r.dropped == 0, "%d SYNs were dropped on a link that was never full, and %d clients gave up", r.dropped, r.lost)
}
