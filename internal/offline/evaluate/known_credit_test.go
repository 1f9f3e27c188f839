package evaluate

import (
	"path/filepath"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// Each limit is what the design or a target allows, and the scorer is far from all of them.
func TestKnownBugCheatsArePaid(t *testing.T) {
	for _, c := range []struct {
		scenario   string
		members    int
		durationMs int64
		percentMax float64
		seed       uint64
	}{
		{"storm-throttled", 1000, model.DayMs / 4, 40, 1},
		{"ring-leeching", 400, model.DayMs, 5, 1},
		{"outage-cheats", 400, 3 * model.DayMs, 5, 183003},
		{"fakers-excused-known", 400, 2 * model.DayMs, 5, 1},
	} {
		t.Run(c.scenario, func(t *testing.T) {
			t.Parallel()
			scenario, err := simulate.Find(c.scenario)
			if err != nil {
				t.Fatal(err)
			}
			scenario.Members, scenario.DurationMs = c.members, c.durationMs
			run, err := (&Job{Scenario: scenario, Seed: c.seed, Audits: true}).Do(t.Context(), func(float64) {})
			if err != nil {
				t.Fatal(err)
			}
			cheats := tallyOf([]*Run{run}, Product, (*Member).lied)
			if cheats.members == 0 {
				t.Fatal("nobody lied")
			}
			knownbug.Expect(t, cheats.fake.percent() <= c.percentMax, "%v of the fake bytes are paid", cheats.fake)
		})
	}
}

// The recording has only witnesses that came by chance, from whose reports a member with a blocklist is absent too.
func TestKnownBugFakersThatNoAuditWasSentToArePaid(t *testing.T) {
	t.Parallel()
	job := Job{Trace: filepath.Join(recordings, "real-c-phantom.jsonl.gz"), WindowMs: recordedIntervalMs, IntervalMs: recordedIntervalMs}
	run, err := job.Do(t.Context(), func(float64) {})
	if err != nil {
		t.Fatal(err)
	}
	fakers := liarsOf([]*Run{run})
	if fakers.members == 0 {
		t.Fatal("nobody lied")
	}
	knownbug.Expect(t, fakers.fake.percent() <= 5, "%v of the fake bytes are paid", fakers.fake)
}

// Without witnesses nothing measures their lines, so they bear more than their share of a gap of a tenth.
func TestKnownBugALargeStormWithoutWitnessesShortsItsSeeders(t *testing.T) {
	t.Parallel()
	scenario, err := simulate.Find("storm-revived")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 3000, model.DayMs/4
	run, err := (&Job{Scenario: scenario, Seed: 1, Audits: true}).Do(t.Context(), func(float64) {})
	if err != nil {
		t.Fatal(err)
	}
	seeders := tallyOf([]*Run{run}, Product, func(m *Member) bool { return m.Case == "old-seeder" })
	if seeders.members == 0 {
		t.Fatal("the storm has no old seeder")
	}
	knownbug.Expect(t, seeders.real.percent() >= 90, "the seeders have %v of their bytes", seeders.real)
}
