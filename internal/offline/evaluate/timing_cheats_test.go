package evaluate

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// Each claims a hundredth of a release's traffic, which is less than the timing error of its periods.
func TestFakersThatHideInTheTimingErrorAreNotPaid(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("gleaners")
	if err != nil {
		t.Fatal(err)
	}
	// No witness can ask the newcomers of a release that comes as the community ends.
	scenario.Members, scenario.DurationMs, scenario.QuietMs = 400, model.DayMs+2*hourMs, 2*hourMs
	for seed := range uint64(3) {
		run := floor{honestCredited: 99, fakeCreditedMax: 5}.check(t, Job{Scenario: scenario, Seed: 1 + seed, Audits: true})
		if liarsOf([]*Run{run}).members == 0 {
			t.Error("nobody lied")
		}
	}
}

// The limit holds in about one such community of four, and any change to the audits draws the community anew.
func TestKnownBugCheatsThatLieAroundOutagesArePaid(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("outage-cheats")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 400, 3*model.DayMs
	var worst float64
	for _, seed := range []uint64{1, 183003} {
		run := floor{honestCredited: 99, fakeCreditedMax: 100}.check(t, Job{Scenario: scenario, Seed: seed, Audits: true})
		worst = max(worst, liarsOf([]*Run{run}).fake.percent())
	}
	knownbug.Expect(t, worst, knownbug.Bound[float64]{Right: 5, Worst: 45}, "up to %.2f%% of the fake bytes are paid", worst)
}

// Without audits both levels judge the same announces in the same order, so the comparison has no noise.
func TestTheNewestLevelPaysHonestMembersNoLessAndCheatsNoMore(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, name := range []string{"outage-cheats", "ring-rotating"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario, err := simulate.Find(name)
			if err != nil {
				t.Fatal(err)
			}
			scenario.Members, scenario.DurationMs = 400, 2*model.DayMs
			var before, now []*Run
			for _, job := range (Seeds{First: 1, Count: 3}).Jobs(Job{Scenario: scenario}) {
				anything := floor{fakeCreditedMax: 100}
				now = append(now, anything.check(t, job))
				job.founding, job.byTorrent = model.ThirdLevelPolicy, true
				before = append(before, anything.check(t, job))
			}
			if was, is := honestOf(before).real, honestOf(now).real; is.percent() < was.percent()-0.2 {
				t.Errorf("honest credit fell from %v to %v", was, is)
			}
			if was, is := liarsOf(before).fake, liarsOf(now).fake; !(is.percent() <= was.percent()+0.2) {
				t.Errorf("the fake bytes paid rose from %v to %v", was, is)
			}
		})
	}
}
