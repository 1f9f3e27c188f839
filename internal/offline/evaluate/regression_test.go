package evaluate

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// floor is the least that the scorer has achieved, in percent. The limits leave
// room for the chance of one small run; they are not the targets.
type floor struct{ honestCredited, fakeCreditedMax, liarsFlagged, liarsConvicted float64 }

func (f floor) check(t *testing.T, job Job) *Run {
	t.Helper()
	run, err := job.Do(t.Context(), func(float64) {})
	if err != nil {
		t.Fatal(err)
	}
	f.checkRun(t, run)
	return run
}

func (f floor) checkRun(t *testing.T, run *Run) {
	t.Helper()
	honest, liars := honestOf([]*Run{run}), liarsOf([]*Run{run})
	convicted := share{float64(liars.convicted), float64(liars.members)}
	t.Logf("honest bytes %v, fake bytes %v, liars flagged %v and convicted %v", honest.real, liars.fake, liars.flagged, convicted)
	if honest.convicted > 0 || run.GuiltyMissingReports > 0 {
		t.Errorf("%d honest members convicted, and %d guilty verdicts without their reports", honest.convicted, run.GuiltyMissingReports)
	}
	if !(honest.real.percent() >= f.honestCredited) || liars.fake.percent() > f.fakeCreditedMax ||
		liars.flagged.percent() < f.liarsFlagged || convicted.percent() < f.liarsConvicted {
		t.Errorf("the limits are %+v", f)
	}
}

func TestRecordedTraces(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for edit, limits := range map[string]floor{
		"honest": {honestCredited: 97},
		// Three leechers in ten report no download, and a bare fall in left backs nothing.
		"underreport": {honestCredited: 70},
		"inflate":     {honestCredited: 80, fakeCreditedMax: 7},
		"ring":        {honestCredited: 85, fakeCreditedMax: 7},
		"phantom":     {honestCredited: 80, fakeCreditedMax: 50},
	} {
		for _, set := range []string{"a", "c"} {
			name := fmt.Sprintf("real-%s-%s", set, edit)
			fromLevel2(t, name, func(t *testing.T, level model.Level) {
				job := Job{Trace: filepath.Join(recordings, name+".jsonl.gz"), WindowMs: recordedIntervalMs, IntervalMs: recordedIntervalMs, founding: foundingAt(level)}
				for _, m := range limits.check(t, job).Members {
					if m.Claimed != m.ClaimedUploaded {
						t.Errorf("member %d is counted %d bytes, and announced %d", m.Member.Member, m.Claimed, m.ClaimedUploaded)
					}
				}
			})
		}
	}
}

func TestScenarios(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, c := range []struct {
		name   string
		audits bool
		floor
	}{
		{"ordinary", false, floor{honestCredited: 99.5}},
		{"seedbox+first-seeder+racers+friends+addresses+crashes+web-seeds+blocklists+outage", false, floor{honestCredited: 98}},
		// This adds hidden downloads, which only the allowance pays for.
		{"hard+outage", false, floor{honestCredited: 95}},
		{"storm-clean", false, floor{honestCredited: 95}},
		{"ring", false, floor{honestCredited: 95, fakeCreditedMax: 15, liarsFlagged: 50}},
		{"ring-booking", false, floor{honestCredited: 95, fakeCreditedMax: 15, liarsFlagged: 50}},
		{"framed+blocklists+outside-peers", true, floor{honestCredited: 75}},
		// A faker that serves nothing cannot be convicted. Proxies can: see conviction_test.go.
		{"fakers", true, floor{honestCredited: 98, fakeCreditedMax: 1, liarsFlagged: 90}},
		{"flaky+fakers", true, floor{honestCredited: 98, fakeCreditedMax: 1, liarsFlagged: 70}},
		{"racers+ring-everywhere", true, floor{honestCredited: 95, fakeCreditedMax: 5, liarsFlagged: 65, liarsConvicted: 40}},
	} {
		fromLevel2(t, c.name, func(t *testing.T, level model.Level) {
			scenario, err := simulate.Find(c.name)
			if err != nil {
				t.Fatal(err)
			}
			scenario.Members, scenario.DurationMs = max(400, scenario.Members/30), min(scenario.DurationMs, 2*model.DayMs)
			run := c.check(t, Job{Scenario: scenario, Seed: 1, Audits: c.audits, founding: foundingAt(level)})
			if taken := witnessShare([]*Run{run}); c.audits && taken.percent() > 1.2 {
				t.Errorf("witnesses took %v of the bytes", taken)
			}
		})
	}
}
