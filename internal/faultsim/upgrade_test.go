package faultsim

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// A quarter of TestSeeds' runs go from level 1 to the newest. These are as many for each other switch.
func TestSeedsThroughEachSwitchOfLevel(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, upgrades := range []levelSwitch{{model.Level2, model.LevelMax}, {model.Level3, model.LevelMax}, {model.Level4, model.LevelMax}, {model.Level5, model.LevelMax}, {model.Level6, model.LevelMax}} {
		for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/4); seed++ {
			t.Run(fmt.Sprintf("from %d to %d, seed %d", upgrades.from, upgrades.to, seed), func(t *testing.T) {
				t.Parallel()
				if counts, err := run(seed, upgrades, Options{}); err != nil || counts["levels_raised"] == 0 || counts["rules_switched"] == 0 {
					t.Errorf("%d nodes raised their level, and %d switched the rules: %v", counts["levels_raised"], counts["rules_switched"], err)
				}
			})
		}
	}
}
