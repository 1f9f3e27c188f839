package evaluate

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// At feature level 5 each of these cheats is paid over 90% of its fake bytes.
func TestMembersThatReallySeedCannotInventFreeDownloads(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, c := range map[string]struct {
		floor
		// shownPercent of the cheats end with a concern.
		shownPercent float64
	}{
		"freeleech-site":   {floor{honestCredited: 99.8}, 0},
		"spoofers-known":   {floor{honestCredited: 99.5, fakeCreditedMax: 10}, 25},
		"ring-known":       {floor{honestCredited: 99.5, fakeCreditedMax: 10}, 50},
		"ring-known-hasty": {floor{honestCredited: 99.5, fakeCreditedMax: 12}, 50},
		"surge-free":       {floor{honestCredited: 99.5}, 0},
		"surge-spoofed":    {floor{honestCredited: 99.5, fakeCreditedMax: 20}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario, err := simulate.Find(name)
			if err != nil {
				t.Fatal(err)
			}
			scenario.Members, scenario.DurationMs, scenario.QuietMs = 400, 3*model.DayMs, 8*hourMs
			if name == "spoofers-known" {
				scenario.Members = 1000 // since only one in fifty cheats
			}
			runs := []*Run{c.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})}
			honest, liars := honestOf(runs), liarsOf(runs)
			if honest.suspect+honest.concerns+liars.convicted > 0 || 100*float64(liars.concerns) < c.shownPercent*float64(liars.members) {
				t.Errorf("of the honest members %d are suspect and %d have a concern; of %d cheats %d are convicted and %d have one",
					honest.suspect, honest.concerns, liars.members, liars.convicted, liars.concerns)
			}
			if taken := witnessShare(runs); taken.percent() > 1 {
				t.Errorf("witnesses took %v of the bytes", taken)
			}
		})
	}
}

// The claimant has the data and a real download, and the gap that the invented one leaves does not say whose claim is false.
func TestKnownBugRealDownloadersArePaidForTheirAccomplicesInventions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("ring-known-split")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 400, 3*model.DayMs
	run := floor{honestCredited: 98, fakeCreditedMax: 100}.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})
	paid := liarsOf([]*Run{run}).fake.percent()
	knownbug.Expect(t, paid, knownbug.Bound[float64]{Right: 10, Worst: 85}, "%.1f%% of the fake bytes are paid", paid)
}

// Up to a sixth of them leave before a witness has had their first piece.
func TestKnownBugAFreeStormOfNewcomersIsShorted(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	scenario, err := simulate.Find("storm-free")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 6000, model.DayMs/4
	paid := honestOf([]*Run{floor{}.check(t, Job{Scenario: scenario, Seed: 1, Audits: true})}).real.percent()
	knownbug.Expect(t, paid, knownbug.Bound[float64]{Right: 98, Worst: 75}, "%.1f%% of the honest bytes are credited", paid)
}

// Level 6 misses one limit of each by far.
func TestTheTrackersOwnFaultsNeitherShortHonestMembersNorPayInventions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, limits := range map[string]floor{
		"spent-budget":            {honestCredited: 90},
		"witness-firewall":        {honestCredited: 96},
		"slow-planner+ring-known": {honestCredited: 99, fakeCreditedMax: 25},
		"deletions+ring-known":    {honestCredited: 99, fakeCreditedMax: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runs := unaskedRuns(t, name, 3)
			honest, liars := honestOf(runs), liarsOf(runs)
			if t.Logf("honest bytes %v, fake bytes %v", honest.real, liars.fake); honest.convicted+honest.suspect > 0 ||
				honest.real.percent() < limits.honestCredited || liars.fake.percent() > limits.fakeCreditedMax {
				t.Errorf("%d honest members are suspect and %d convicted, and the limits are %+v", honest.suspect, honest.convicted, limits)
			}
		})
	}
}

// Believing every unasked member's own upload pays these rings about a tenth, and over half in some communities.
func TestARingGainsLittleWhileNobodyAsksIt(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, name := range []string{"spent-budget+ring-known", "witness-firewall+ring-known"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runs := unaskedRuns(t, name, 6)
			if paid := liarsOf(runs).fake.percent(); paid > 10 {
				t.Errorf("%.1f%% of the fake bytes are paid", paid)
			}
			for _, run := range runs {
				floor{fakeCreditedMax: 20}.checkRun(t, run)
			}
		})
	}
}

func unaskedRuns(t *testing.T, name string, seeds uint64) []*Run {
	t.Helper()
	scenario, err := simulate.Find(name)
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 400, 2*model.DayMs
	runs, err := NewSuite(Seeds{First: 1, Count: seeds}.Jobs(Job{Scenario: scenario, Audits: true})).Run(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	return runs
}
