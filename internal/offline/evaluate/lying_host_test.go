package evaluate

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// Such a host once made one honest member in seventeen suspect.
func TestOneLyingHostMakesNoStormMemberSuspect(t *testing.T) {
	t.Parallel()
	scenario, err := simulate.Find("storm-lying-host")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 1500, model.DayMs/4
	run := floor{honestCredited: 93, fakeCreditedMax: 20}.check(t, Job{Scenario: scenario, Seed: *communitySeed, Audits: true})
	if suspect := honestOf([]*Run{run}).suspect; suspect > 0 {
		t.Errorf("%d honest members are suspect", suspect)
	}
}
