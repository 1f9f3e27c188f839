package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// The overload is within the seeder's first claim, and its leechers are due again within the third.
func TestClaimsBlameNobodyUntilAnOverloadsClientsAreDueAgain(t *testing.T) {
	r, a := newRig(t, usualIntervalMs), seeder(1, 1)
	r.mustAnnounce(a)
	fromMs := r.nowMs
	r.pass(usualIntervalMs / 2)
	for _, toMs := range []int64{r.nowMs + 100*usualIntervalMs, fromMs + 1, fromMs - 1} { // from a wrong clock, late, and empty
		r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, torrent.NoteOverload.Encode(&model.Period{FromMs: fromMs, ToMs: toMs}), false)
		r.restart()
	}
	a.Uploaded += 1 << 30
	r.mustAnnounce(a)
	if explained := r.claimUnbacked(t, a, 8, 0); slices.Index(explained, false) != 3 || slices.Contains(explained[3:], true) {
		t.Errorf("of its held claims these are explained: %v, want the first 3", explained)
	}
}
