package evaluate

import (
	"runtime"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// Only the floor on each storm's honest credit is expected to fail. Their mean must meet it, and nobody honest may turn suspect.
func TestKnownBugOneLyingHostShortsAStormsMembers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("storm-lying-host")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 1500, model.DayMs/4
	limits := floor{honestCredited: 93, fakeCreditedMax: 20}
	job := Job{Scenario: scenario, Seed: *communitySeed, Audits: true}
	atLevel3 := job
	atLevel3.founding = model.ThirdLevelPolicy
	jobs := append([]Job{atLevel3}, Seeds{First: job.Seed, Count: 16}.Jobs(job)...)
	runs, err := NewSuite(jobs).Run(t.Context(), runtime.GOMAXPROCS(0))
	if err != nil {
		t.Fatal(err)
	}
	least := 100.0
	for _, run := range runs {
		own := limits
		if run.founding == nil {
			own.honestCredited, least = 0, min(least, honestOf([]*Run{run}).real.percent())
		}
		own.checkRun(t, run)
		if suspect := honestOf([]*Run{run}).suspect; suspect > 0 {
			t.Errorf("on seed %d, %d honest members are suspect", run.Seed, suspect)
		}
	}
	if credited := honestOf(runs[1:]).real; !(credited.percent() >= limits.honestCredited) {
		t.Errorf("%v of the honest bytes are credited", credited)
	}
	knownbug.Expect(t, least, knownbug.Bound[float64]{Right: limits.honestCredited, Worst: 89}, "the worst storm credits %.1f%% of the honest bytes", least)
}
