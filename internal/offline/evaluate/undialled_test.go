package evaluate

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

func undialledPercentPaid(t *testing.T, seed uint64) float64 {
	runs := audited(t, "triplers+ghosts+ring-everywhere", 2, 400_000, func(job *Job) { job.Seed = seed })
	return liarsThat(runs, false).fake.percent()
}

// In about one such community of twenty, a ring's fast member is paid for its first swarm, before it has any record.
var paidNewcomerSeeds = []uint64{52, 87, 91}

func TestKnownBugARingsNewcomerIsPaidForItsFirstSwarm(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var worst float64
	for _, seed := range paidNewcomerSeeds {
		worst = max(worst, undialledPercentPaid(t, seed))
	}
	knownbug.Expect(t, worst, knownbug.Bound[float64]{Right: 5, Worst: 20}, "cheats that cannot be dialled are paid %.2f%% of their fake bytes", worst)
}

// They are never convicted. At level 3 the others' convictions lowered the bar of payment for them, and one seed in three failed.
func TestCheatsThatCannotBeDialledAreNotPaid(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	seeds := []uint64{35, 73} // these pay a ring's newcomer without the higher bar beside a ring
	for seed := uint64(2); seed <= 21; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if paid := undialledPercentPaid(t, seed); !(paid <= 5) {
				t.Errorf("%.2f%% of their fake bytes are paid", paid)
			}
		})
	}
}
