package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The join's answer is lost in an outage, and the stay begins once its retry is acknowledged.
func TestKnownBugARetriedJoinWithoutANameMarksVerdicts(t *testing.T) {
	w := newWitnessed(t)
	w.joinUnderOneID()
	w.wait(40)
	w.joinUnderOneID()
	w.wait(30)
	atMs := w.claim()
	w.report(1, w.nowMs-30_000, w.nowMs, true)
	w.wait(600)
	knownbug.ExpectUnsized(t, !w.lacksReports(atMs), "every report has come, and the claim lacks one")
}

func TestKnownBugAWitnessThatKeepsRepeatingItsJoinPutsOffGuiltyVerdicts(t *testing.T) {
	const minutes, overdueWindowsMax = 40, 16
	w := newWitnessed(t)
	for seq := range uint64(minutes) {
		w.joinUnderOneID()
		w.claim()
		w.wait(60)
		w.report(1+seq, w.nowMs-60_000, w.nowMs, seq == minutes-1)
	}
	w.wait(600)
	doubted := 0
	for i := range w.windows {
		if in := &w.windows[i]; len(in.Claims) > 0 && in.MayLackReports(model.Period{}) {
			doubted++
		}
	}
	knownbug.Expect(t, doubted, knownbug.Bound[int]{Right: overdueWindowsMax, Worst: minutes}, "%d windows can have no guilty verdict", doubted)
}
