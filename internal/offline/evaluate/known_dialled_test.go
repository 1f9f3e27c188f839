package evaluate

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The limit holds on the seed of TestProxiesAreConvictedAtTheBarOfALargeSite, and on about two of three others.
// So this looks for the first on which it does not.
func TestKnownBugCheatsThatCannotBeDialledArePaid(t *testing.T) {
	t.Parallel()
	const percentMax = 5
	var paid share
	seed := uint64(1)
	for paid.part <= paid.whole*percentMax/100 && seed < 20 {
		seed++
		runs := audited(t, "triplers+ghosts+ring-everywhere", 2, 400_000, func(job *Job) { job.Seed = seed })
		if paid = liarsThat(runs, false).fake; paid.whole == 0 {
			t.Fatalf("on seed %d every liar can be dialled", seed)
		}
	}
	knownbug.ExpectWithin(t, paid.percent(), knownbug.Bound[float64]{Right: percentMax, Worst: 35}, "on seed %d, %v of their fake bytes are paid", seed, paid)
}
