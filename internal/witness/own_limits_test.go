package witness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/witness/spool"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

func TestTasksUnderDifferentCapsShareTheMachinesOwnLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const own = 10 * wire.BlockBytes
		m := &Host{config: Config{BudgetBytesPerSec: own}}
		var last time.Duration
		for _, clusters := range []int64{0, own - 1, own - 2, 0} {
			m.followCap(clusters)
			for range 10 {
				last = m.budget.ReserveBlock()
			}
		}
		if last < 3800*time.Millisecond {
			t.Errorf("four seconds' worth may be taken in %v", last)
		}
	})
}

func TestTheRestOfAMonthIsNotRoundedUpToAPiece(t *testing.T) {
	counts, err := spool.Open(vfs.NewMem(), "spool")
	if err != nil {
		t.Fatal(err)
	}
	defer counts.Close()
	m := meter{spool: counts, clock: &clock{origin: time.Now()}, monthBytesMax: 250}
	for _, want := range []int64{100, 100, 0} {
		if got, err := m.reserve(100, 100); got != want || err != nil {
			t.Errorf("got %d and %v, want %d", got, err, want)
		}
	}
}
