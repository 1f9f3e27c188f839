package evaluate

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// These scenarios were written against the scorer's source.
var (
	// exploits are after credit.
	exploits = []string{
		"ring-leeching", "ring-unfinished", "decoys", "chaff", "fakers-restless", "fakers-resetting", "proxies-splitting", "proxies-hasty",
		"ring-turncoat", "ring-rotating",
		"skimmers", "gleaners", "fakers-excused", "fakers-excused-known", "minters-free", "minters-paid", "minters-quiet", "vouched",
	}
	// nuisances hold up everyone's credit, and framings are out to convict their victims.
	nuisances = []string{"spoilers", "deniers"}
	framings  = []string{
		"besieged", "besieged-new", "censored", "stolen", "stolen-proxy", "stolen-neighbour", "impostor", "guessed", "queued",
		"split-route", "stalled", "stalked", "probed", "slandered", "slandered-2",
	}
	attacks = slices.Concat(framings, exploits, nuisances, []string{flaky})
)

// flaky has cheats being convicted while reports go missing, which no storm has.
const flaky = "flaky+hard+fakers+ring"

// framingMs gives an enemy the time to build a case.
const framingMs = 7 * model.DayMs

// bothWays adds a row of figures for each scenario, without audits and with them.
func (s *sheet) bothWays(names []string, figures func([]*Run) []any) {
	for _, name := range names {
		passive, audited := s.simulated(false, name), s.simulated(true, name)
		if len(passive) == 0 || len(audited) == 0 {
			continue
		}
		row, with := []any{name}, figures(audited)
		for i, without := range figures(passive) {
			row = append(row, fmt.Sprint(without, " / ", with[i]))
		}
		s.row(row...)
	}
}

// gains says what the cheats that have no target, or none with audits, still get.
func (s *sheet) gains() {
	s.table = table{{"scenario", "liars flagged", "convicted", "convicted in time", "fake credited", "GB a liar a day", "honest credited"}}
	s.bothWays(slices.Concat(wiseRings, otherCheats, exploits, []string{flaky}), func(runs []*Run) []any {
		liars := liarsOf(runs)
		liarDays := float64(liars.members*runs[0].Period.LengthMs()) / model.DayMs
		return []any{
			liars.flagged, share{float64(liars.convicted), float64(liars.members)}, liars.inTime,
			liars.fake, fmt.Sprintf("%.2f", liars.fake.part/1e9/liarDays), honestOf(runs).real,
		}
	})
}

// harms says what enemies can do to their victims, or to everyone where they have none.
func (s *sheet) harms() {
	s.table = table{{"scenario", "members", "convicted", "suspect", "credited"}}
	s.bothWays(slices.Concat(nuisances, framings), func(runs []*Run) []any {
		victims := honestOf(runs)
		if name := runs[0].Scenario.Name; slices.Contains(framings, name) {
			victims = tallyOf(runs, Product, func(m *Member) bool { return m.Case == name })
		}
		return []any{victims.members, victims.convicted, victims.suspect, victims.real}
	})
}
