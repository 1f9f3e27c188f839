package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// claimsAfterAShortage says which of a faker's held claims on the first torrent are explained, after a peer of some torrent was refused.
func claimsAfterAShortage(t *testing.T, refused model.InfoHash) (explained []bool) {
	t.Helper()
	r, faker := newRig(t, usualIntervalMs), seeder(1, 1)
	r.mustAnnounce(faker)
	fromMs := r.nowMs
	for _, hash := range []model.InfoHash{refused, seeder(3, 1).InfoHash} {
		r.pass(usualIntervalMs / 4)
		note := torrent.Shortage{Period: model.Period{FromMs: fromMs, ToMs: r.nowMs}, Refused: []torrent.Bucket{torrent.BucketOf(hash)}}
		r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, torrent.NoteShortage.Encode(&note), false)
		r.restart()
	}
	faker.Uploaded += 1 << 30
	r.mustAnnounce(faker)
	return r.claimUnbacked(t, faker, 8, 0)
}

func TestAShortageOfMemoryExcusesOnlyTheRefusedTorrents(t *testing.T) {
	for refused, want := range map[model.InfoHash]int{seeder(1, 1).InfoHash: 3, seeder(2, 1).InfoHash: 0} {
		if explained := claimsAfterAShortage(t, refused); slices.Index(explained, false) != want || slices.Contains(explained[want:], true) {
			t.Errorf("of its held claims these are explained: %v, want the first %d", explained, want)
		}
	}
}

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
