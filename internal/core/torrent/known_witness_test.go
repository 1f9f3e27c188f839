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

// Its events equal those of a witness with a right clock and a prompt join, whose gap lies after the claim.
func TestKnownBugASlowJoinMovesTheGapOfAClockThatIsAhead(t *testing.T) {
	knownbug.Expect(t, lacksReportsAfterASlowJoin(t, 3000, true), "the report on the 2 s after the join is missing, and the claim made in them is sealed as complete")
}

// The first stay's report is nearer to the second's join, so each stay is given the other's reports and another clock.
func TestKnownBugTwoStaysOfAWrongClockCanSwapTheirGaps(t *testing.T) {
	const aheadMs = 41_000
	w := newWitnessed(t)
	w.wait(45)
	w.must(w.join(1, 0))
	firstMs := w.nowMs + aheadMs
	w.wait(5)
	atMs := w.claim()
	w.wait(15)
	w.must(w.join(1, 0))
	secondMs := w.nowMs + aheadMs
	w.wait(30)
	w.report(1, firstMs, firstMs+500, false)
	w.wait(10)
	w.report(2, secondMs+20_000, secondMs+40_000, true)
	w.report(1, secondMs, secondMs+20_000, false)
	w.wait(600)
	knownbug.Expect(t, w.lacksReports(atMs), "the first stay's last report is missing, and the claim made in it is sealed as complete")
}

// Its events equal those of a witness that numbers on, joins slowly, and has its clock set forward between its stays.
func TestKnownBugAClockThatIsSetForwardHidesALostFirstReport(t *testing.T) {
	const behindMs = 41_000
	w := newWitnessed(t)
	w.must(w.join(1, 0))
	w.wait(5)
	w.report(1, w.nowMs-5000-behindMs, w.nowMs-behindMs, true)
	w.wait(5)
	w.must(w.join(1, 0))
	w.wait(10)
	atMs := w.claim()
	w.wait(30)
	w.report(2, w.nowMs-20_000-behindMs, w.nowMs, true)
	w.wait(600)
	knownbug.Expect(t, w.lacksReports(atMs), "the second stay's first report is missing, and the claim made in it is sealed as complete")
}
