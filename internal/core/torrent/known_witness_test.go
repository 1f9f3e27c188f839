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
