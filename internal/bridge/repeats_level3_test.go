package bridge

import (
	"errors"
	"testing"
)

func TestSeedingTimeThatARestoreLostIsNotWrittenTwice(t *testing.T) {
	seeding := func(atMs, seededMs, totalMs int64) Transfer {
		return Transfer{Member: 1, SiteID: 7, AtMs: atMs, SeededMs: seededMs, MemberTotals: Totals{SeededMs: totalMs}}
	}
	kept, lost := seeding(100, 5, 5), seeding(200, 60, 65)
	b := books{advances: map[uint64]rise{}, log: []written{entryOf(&kept), entryOf(&lost)}}
	again := seeding(300, 69, 74)
	if err := cut(&again, &b, nil); err != nil || len(b.undone) != 1 || again.SeededMs != 9 {
		t.Errorf("%d entries are undone, and %d ms are new (%v)", len(b.undone), again.SeededMs, err)
	}
}

func TestASnatchWithoutBytesThatARestoreLosesIsWrittenOnce(t *testing.T) {
	snatch := func(torrent uint64, atMs int64) Transfer {
		return Transfer{Member: 1, SiteID: torrent, AtMs: atMs, Snatched: true}
	}
	lost, other, again := snatch(7, 200), snatch(8, 300), snatch(7, 400)
	b := books{advances: map[uint64]rise{}, log: []written{entryOf(&lost)}}
	if err := errors.Join(cut(&other, &b, nil), cut(&again, &b, nil)); err != nil {
		t.Fatal(err)
	}
	if !other.Snatched || again.Snatched {
		t.Errorf("the new snatch is written: %t, and the lost one again: %t", other.Snatched, again.Snatched)
	}
}
