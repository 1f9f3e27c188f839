package evaluate

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// This is TestAStormWithoutWitnessesPaysEverySeeder on more seeds, and with the peer lists of a live cluster.
func TestSmallStormsWithoutWitnessesPayTheirSeedersOnEverySeed(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("storm-revived")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 1000, model.DayMs/4
	const seeds, targetPercent = 16, 90
	least, mean := 100.0, 0.0
	for seed := range uint64(seeds) {
		run := floor{honestCredited: 85}.check(t, Job{Scenario: scenario, Seed: 1 + seed, Audits: true, live: true})
		paid := tallyOf([]*Run{run}, Product, func(m *Member) bool { return m.Case == "old-seeder" }).real.percent()
		least, mean = min(least, paid), mean+paid/seeds
	}
	if mean < targetPercent {
		t.Errorf("on average the seeders have %.1f%% of their bytes", mean)
	}
	if least < targetPercent {
		t.Errorf("in one storm the seeders have %.1f%% of their bytes", least)
	}
}
