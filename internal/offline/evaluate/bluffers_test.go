package evaluate

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// Answering a closed audit, or a probe with one block, once made an early account a first seeder.
func TestAStormPaysNoSeederThatHasSentNoGoodPiece(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("storm-bluffed")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 1000, model.DayMs/4
	run := floor{honestCredited: 98, fakeCreditedMax: 1, liarsFlagged: 90}.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})
	if suspect := honestOf([]*Run{run}).suspect; suspect > 0 {
		t.Errorf("%d honest members are suspect", suspect)
	}
}

func TestAStormPaysNothingForABareFallInLeft(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("storm-dataless")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 1000, model.DayMs/4
	run := floor{honestCredited: 90, fakeCreditedMax: 100}.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})
	var claimed, credited int64
	for _, m := range run.Members {
		if m.Role == "storm-uncharged-2" {
			claimed, credited = claimed+m.Claimed, credited+m.By[Product].Credited
		}
	}
	if claimed == 0 || credited > 0 {
		t.Errorf("they are credited %d of %d bytes", credited, claimed)
	}
}

func TestAStormOfNewcomersPaysDatalessAccountsNoMoreThanTheyAreCharged(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, members := range []int{250, 1000} { // the regression needs 300
		scenario, err := simulate.Find("storm-dataless")
		if err != nil {
			t.Fatal(err)
		}
		scenario.Members, scenario.DurationMs = members, model.DayMs/4
		run := floor{honestCredited: 96, fakeCreditedMax: 20}.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})
		copies := map[string]int64{"storm-charged-2": 2, "storm-charged-8": 8}
		for _, m := range run.Members {
			if claimed := copies[m.Role]; claimed > 0 && m.By[Product].Credited > m.Claimed/claimed {
				t.Errorf("among %d, a %s is credited %d of %d bytes", members, m.Role, m.By[Product].Credited, m.Claimed)
			}
		}
	}
}

// With a limit on each member alone, two thirds of these claims were paid.
func TestASurgeLimitsWhatDatalessAccountsGainTogether(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("surge-dataless")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 600, 2*model.DayMs
	run := floor{honestCredited: 99, fakeCreditedMax: 100}.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})
	var claimed, credited int64
	for _, m := range run.Members {
		if m.Role == "storm-charged-8" {
			claimed, credited = claimed+m.Claimed, credited+m.By[Product].Credited
		}
	}
	if claimed == 0 || credited > claimed/2 {
		t.Errorf("they are credited %d of %d bytes", credited, claimed)
	}
}

func TestAStormsFirstSeederMustSendAGoodPiece(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("storm-usurped")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 1000, model.DayMs/4
	run := floor{honestCredited: 97, fakeCreditedMax: 0.1}.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})
	if first := worstFirstSeeder([]*Run{run}); first.percent() < 99 {
		t.Errorf("the real first seeder got %v", first)
	}
}

// Fakers that share the crowd's prior cost it about three points.
func TestFakersDoNotSpoilThePriorOfAStormWithoutWitnesses(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("storm-unwatched")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 6000, 2*hourMs
	floor{honestCredited: 96, fakeCreditedMax: 15}.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})
}

func TestAStormWithoutWitnessesPaysEverySeeder(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("storm-revived")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 1000, model.DayMs/4
	run := floor{honestCredited: 85}.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})
	seeders := tallyOf([]*Run{run}, Product, func(m *Member) bool { return m.Case == "old-seeder" })
	if seeders.real.percent() < 90 {
		t.Errorf("the seeders have %v of their bytes", seeders.real)
	}
}

// Without witnesses nothing measures their lines, so the order of the odds would put a gap of a tenth on them.
func TestALargeStormWithoutWitnessesPaysItsSeedersTheirShare(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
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
	if seeders.convicted > 0 {
		t.Errorf("%d seeders are convicted", seeders.convicted)
	}
	if !(seeders.real.percent() >= 90) {
		t.Errorf("the seeders have %v of their bytes", seeders.real)
	}
}
