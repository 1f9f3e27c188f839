package faultsim

import (
	"fmt"
	"testing"
)

// A quarter of TestSeeds' runs begin at level 1. These are as many that begin at level 2.
func TestSeedsThroughASwitchFromLevel2(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/4); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if counts, err := run(seed, true, Options{}); err != nil || counts["levels_raised"] == 0 {
				t.Errorf("%d nodes raised their level: %v", counts["levels_raised"], err)
			}
		})
	}
}
