package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugASecondStayUnderOnePeerIDIsWaitedFor(t *testing.T) {
	knownbug.Expect(t, lacksReportsOfASecondStay(t, 1000), "the second join is taken for a retry of the first, which it equals")
}

func TestKnownBugAWitnessThatNumbersOnOwesNothingAfterASlowFirstReport(t *testing.T) {
	knownbug.Expect(t, !lacksReportsOfAWitnessThatNumbersOn(t, 500), "its second session looks like one whose first 400 ms were lost")
}

// Its events equal those of a witness with a right clock that began 3 s after its join, and lost a later report.
func TestKnownBugASlowJoinMovesTheGapOfAClockThatIsAhead(t *testing.T) {
	const aheadMs = 6000
	w := newWitnessed(t)
	w.wait(55)
	beganMs := w.nowMs
	w.wait(3)
	w.must(w.join(1, 0))
	w.wait(1)
	atMs := w.claim()
	w.wait(5)
	w.report(1, beganMs+aheadMs, beganMs+3000+aheadMs, false)
	w.wait(10)
	w.report(3, beganMs+5000+aheadMs, beganMs+13_000+aheadMs, true)
	w.wait(600)
	knownbug.Expect(t, w.lacksReports(atMs), "the report on the 2 s after the join is missing, and the claim made in them is sealed as complete")
}
