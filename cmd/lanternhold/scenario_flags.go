package main

import (
	"cmp"
	"time"

	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// scenarioFlags say how a scenario is played.
type scenarioFlags struct {
	Seed         uint64        `default:"1" help:"The same seed gives the same trace."`
	Members      int           `help:"Size of the community, if not the scenario's own."`
	Duration     time.Duration `help:"Time to simulate, if not the scenario's own."`
	WitnessHosts int           `help:"Number of witness machines, if not the scenario's own."`
	Audits       bool          `help:"Let the audit planner place the witnesses, and not chance."`
}

func (f *scenarioFlags) find(name string) (simulate.Scenario, error) {
	scenario, err := simulate.Find(name)
	scenario.Members = cmp.Or(f.Members, scenario.Members)
	scenario.WitnessHosts = f.WitnessHosts
	scenario.DurationMs = cmp.Or(f.Duration.Milliseconds(), scenario.DurationMs)
	return scenario, cmp.Or(err, scenario.Check())
}
