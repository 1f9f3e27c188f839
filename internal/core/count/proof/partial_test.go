package proof_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/oracle"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A completed that said paused behind a failed stopped once passed for a further run.
func TestAModelOfAPartialSeedIsNeverCountedTooHigh(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4 * *oracleHistories) {
		d, w := runDaemon(seed, seed%4 < 2)
		requests, partialFrom := d.history.Requests, 0
		if seed%3 == 0 {
			partialFrom = slices.IndexFunc(requests, func(q oracle.Request) bool { return q.Event == model.EventCompleted })
		}
		for i := range requests {
			if i >= partialFrom && requests[i].Event != model.EventStopped {
				requests[i].Event = model.EventPaused
			}
			if deaf := seed%8 < 4; deaf {
				requests[i].Echoes = -1
			}
		}
		if counted := play(t, &d.history, d.awaited); d.waitedForEachRead() && counted > w.Moved() {
			t.Errorf("seed %d: counted %d of %+v:\n%s", seed, counted, requests, d.history.Tell(w))
		}
	}
}
