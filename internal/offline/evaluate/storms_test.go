package evaluate

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/longtest"
)

// The limits leave room for the chance of one small run. With plain lists it credits about 91% and pays 20%.
func TestFixedNeighboursTellAStormsCheatsFromItsFastMembers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	jobs, err := StormJobs(2000, Seeds{First: 1, Count: 1})
	if err != nil {
		t.Fatal(err)
	}
	jobs[0].Scenario.DurationMs = 5 * hourMs
	runs := []*Run{floor{honestCredited: 97, fakeCreditedMax: 5}.check(t, jobs[0])}
	if flagged, first := flaggedBytes(runs), worstFirstSeeder(runs); flagged.percent() < 85 || first.percent() < 99 {
		t.Errorf("the owners of %v of the fake bytes are flagged, and the first seeder got %v", flagged, first)
	}
	var sheet strings.Builder
	if err := WriteStormTargets(&sheet, runs); err != nil || !strings.Contains(sheet.String(), honestOf(runs).real.String()) {
		t.Errorf("the targets are %s, %v", &sheet, err)
	}
}
