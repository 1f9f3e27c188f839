package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// claimsAfterAShortage says which of a faker's held claims on the first torrent are explained, after some members' peers of a torrent were refused.
func claimsAfterAShortage(t *testing.T, refused model.InfoHash, members ...model.MemberID) (explained []bool) {
	t.Helper()
	r, faker := newRig(t, usualIntervalMs), seeder(1, 1)
	r.mustAnnounce(faker)
	fromMs := r.nowMs
	note := func(hash model.InfoHash, member model.MemberID) {
		shortage := torrent.Shortage{
			Period: model.Period{FromMs: fromMs, ToMs: r.nowMs}, Refused: map[torrent.Bucket]model.MemberID{torrent.BucketOf(hash): member},
		}
		r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, torrent.NoteShortage.Encode(&shortage), false)
		r.restart()
	}
	r.pass(usualIntervalMs / 4)
	for _, member := range members {
		note(refused, member)
	}
	r.pass(usualIntervalMs / 4)
	note(seeder(3, 1).InfoHash, 2)
	faker.Uploaded += 1 << 30
	r.mustAnnounce(faker)
	return r.claimUnbacked(t, faker, 8, 0)
}

func TestAShortageOfMemoryExcusesOnlyTheRefusedTorrents(t *testing.T) {
	for refused, want := range map[model.InfoHash]int{seeder(1, 1).InfoHash: 3, seeder(2, 1).InfoHash: 0} {
		if explained := claimsAfterAShortage(t, refused, 2); slices.Index(explained, false) != want || slices.Contains(explained[want:], true) {
			t.Errorf("of its held claims these are explained: %v, want the first %d", explained, want)
		}
	}
}

func TestAFakersOwnRefusedPeerDoesNotExcuseIt(t *testing.T) {
	if explained := claimsAfterAShortage(t, hashOf(1), 1, 1); len(explained) == 0 || slices.Contains(explained, true) {
		t.Errorf("of its held claims these are explained: %v", explained)
	}
	if explained := claimsAfterAShortage(t, hashOf(1), 1, 2, 1); slices.Index(explained, false) != 3 {
		t.Errorf("with another member refused too, these are explained: %v, want the first 3", explained)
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
