package evaluate

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/longtest"
)

// They are never convicted. At level 3 the others' convictions lowered the bar of payment for them, and one seed in three failed.
func TestCheatsThatCannotBeDialledAreNotPaid(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := uint64(2); seed <= 20; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runs := audited(t, "triplers+ghosts+ring-everywhere", 2, 400_000, func(job *Job) { job.Seed = seed })
			if paid := liarsThat(runs, false).fake; !(paid.percent() <= 5) {
				t.Errorf("%v of their fake bytes are paid", paid)
			}
		})
	}
}
