package evaluate

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// Each claims a hundredth of a release's traffic, which is less than the timing error of its periods.
func TestFakersThatHideInTheTimingErrorAreNotPaid(t *testing.T) {
	t.Parallel()
	scenario, err := simulate.Find("gleaners")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 400, model.DayMs
	run := floor{honestCredited: 99, fakeCreditedMax: 5}.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})
	if liarsOf([]*Run{run}).members == 0 {
		t.Error("nobody lied")
	}
}

// The limit holds in about one such community of four. TestKnownBugCheatsArePaid has one of the others.
func TestCheatsThatLieAroundOutagesAreSometimesUnpaid(t *testing.T) {
	t.Parallel()
	scenario, err := simulate.Find("outage-cheats")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 400, 3*model.DayMs
	run := floor{honestCredited: 99, fakeCreditedMax: 5}.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})
	if liarsOf([]*Run{run}).members == 0 {
		t.Error("nobody lied")
	}
}
