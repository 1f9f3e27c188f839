package storm

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The member's line is as fast as an inflater claims to be, and it leaves before a second probe.
func TestKnownBugOneFalseProbeMakesAFastStormMemberSuspect(t *testing.T) {
	const fast, suspectBelow = 20, 0.25
	honestAfter := func(audits Audits) float64 {
		claims, gap := audited()
		claims[fast].Audits, claims[fast].Served = audits, true
		AskForProof(claims, true)
		return Solve(claims, gap)[fast].Corroborated[belief.Honest]
	}
	if honest := honestAfter(Audits{}); honest < suspectBelow {
		t.Fatalf("with no audit it is honest with probability %v", honest)
	}
	honest := honestAfter(Audits{ProbeHost: 2, Reading: -5 * exact.One})
	knownbug.Expect(t, honest >= suspectBelow, "it is honest with probability %v", honest)
}
