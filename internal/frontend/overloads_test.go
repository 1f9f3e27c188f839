package frontend

import (
	"maps"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAShortageNamesEachTorrentOfItsSpellUntilThatIsNoted(t *testing.T) {
	var s shortage
	for _, step := range []struct {
		atSec, notedSec int64
		refused         byte
		want            []byte
	}{
		{50, 0, 1, nil}, // which does not last
		{100, 0, 2, nil},
		{105, 0, 3, nil},
		{110, 0, 3, []byte{2, 3}},
		{111, 0, 4, []byte{2, 3, 4}},
		{112, 110, 5, []byte{4, 5}},
		{113, 112, 2, []byte{2}},
	} {
		s.overload.notedMs.Store(1000 * step.notedSec)
		s.add(model.InfoHash{step.refused}, 1)
		var want []torrent.Bucket
		for _, n := range step.want {
			want = append(want, torrent.BucketOf(model.InfoHash{n}))
		}
		slices.Sort(want)
		if note, due := s.look(true, 1000*step.atSec, 10_000); due != (want != nil) || !slices.Equal(slices.Sorted(maps.Keys(note.Refused)), want) {
			t.Errorf("%+v: got %+v and %v, want %v", step, note, due, want)
		}
	}
}

func TestAShortageNamesATorrentsOnlyRefusedMember(t *testing.T) {
	var s shortage
	one, together, inTurn := model.InfoHash{1}, model.InfoHash{2}, model.InfoHash{3}
	s.add(one, 7)
	s.add(inTurn, 8)
	s.look(true, 100_000, 2000)
	s.add(together, 8)
	for _, hash := range []model.InfoHash{one, together, together, inTurn} {
		s.add(hash, 7)
	}
	want := map[torrent.Bucket]model.MemberID{torrent.BucketOf(one): 7, torrent.BucketOf(together): 0, torrent.BucketOf(inTurn): 0}
	if note, _ := s.look(true, 101_000, 2000); !maps.Equal(note.Refused, want) {
		t.Errorf("got %v, want %v", note.Refused, want)
	}
}

func TestOnlyLastingRefusalsAreAnOverloadAndItIsKeptUntilItIsNoted(t *testing.T) {
	var o overload
	for _, step := range []struct {
		atSec, notedSec int64
		refused         bool
		wantFromSec     int64 // or zero if nothing is due
	}{
		{100, 0, true, 0},
		{105, 0, true, 0},
		{115, 0, true, 0},
		{120, 0, true, 0},
		{125, 0, true, 114},
		{150, 0, false, 114},
		{151, 0, true, 114},
		{152, 151, false, 0},
		{153, 151, true, 114},
		{170, 153, true, 0},
	} {
		o.notedMs.Store(1000 * step.notedSec)
		if spell, due := o.look(step.refused, 1000*step.atSec, 10_000); due != (step.wantFromSec != 0) || due && spell.FromMs != 1000*step.wantFromSec {
			t.Errorf("%+v: got %+v and %v", step, spell, due)
		}
	}
}

func TestRefusalsOfAFewMembersExcuseOnlyTheirTorrents(t *testing.T) {
	var s shortage
	for look := range int64(3) {
		for n := range 1000 {
			if member := model.MemberID(100*look) + model.MemberID(1+n%(overloadMembersMin-1)); s.addOther(model.InfoHash{1}, member) {
				t.Fatalf("refusal %d is an overload", n)
			}
		}
		if note, due := s.look(true, 100_000+1000*look, 2000); look == 2 && (!due || len(note.Refused) != 1) {
			t.Errorf("the shard is told %+v: %t", note, due)
		}
	}
	widespread := false
	for member := range model.MemberID(overloadMembersMin) {
		widespread = s.addOther(model.InfoHash{1}, 1+member)
	}
	if !widespread {
		t.Error("refusals of many members are no overload")
	}
}
