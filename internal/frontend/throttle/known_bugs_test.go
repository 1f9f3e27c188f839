package throttle

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A check takes some seconds to tell wide jitter from a queue that drains.
func TestKnownBugAFalseAlarmOnAJitteryRouteLosesClients(t *testing.T) {
	lost := 0
	for seed := range uint64(10) {
		for _, highMs := range []int{600, 1500} {
			r := newRoute(seed)
			r.run(time.Minute, 370, 0, 0)
			falseAlarms["stall"].run(r, 370, 0, highMs)
			lost += r.lost
		}
	}
	knownbug.Expect(t, lost == 0, "%d clients gave up on a link that was never full", lost)
}

// Such a route looks like a full buffer, which the port stays nearly shut for.
func TestKnownBugARouteOfSecondsLosesItsFirstClients(t *testing.T) {
	r := newRoute(1)
	r.run(time.Minute, 370, 0, 0)
	r.run(time.Minute, 370, 2100, 2100)
	knownbug.Expect(t, r.lost == 0, "%d clients gave up on a link that was never full", r.lost)
}

// A round trip that swings so widely is never at a standstill.
func TestKnownBugALoneNodeWithWidelySpreadClientsStaysShut(t *testing.T) {
	lost := 0
	for seed := range uint64(20) {
		lost += inheritClients(seed, 7, 900).lost
	}
	knownbug.Expect(t, lost == 0, "%d clients gave up on a link that was never full", lost)
}
