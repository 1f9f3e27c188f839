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
	play := func(limits floor, job Job) *Run {
		run := limits.check(t, job)
		if suspect := honestOf([]*Run{run}).suspect; suspect > 0 {
			t.Errorf("on seed %d, %d honest members are suspect", job.Seed, suspect)
		}
		return run
	}
	const honestMin, fakeMax = 93, 20
	job := Job{Scenario: scenario, Seed: *communitySeed, Audits: true}
	atLevel3 := job
	atLevel3.founding = model.ThirdLevelPolicy
	play(floor{honestCredited: honestMin, fakeCreditedMax: fakeMax}, atLevel3)

	// One storm's honest credit is 90 to 96% by its seed, at either level, so that limit is on many together.
	var runs []*Run
	for _, job := range (Seeds{First: job.Seed, Count: 16}).Jobs(job) {
		runs = append(runs, play(floor{fakeCreditedMax: fakeMax}, job))
	}
	if credited := honestOf(runs).real; !(credited.percent() >= honestMin) {
		t.Errorf("%v of the honest bytes are credited", credited)
	}
}
