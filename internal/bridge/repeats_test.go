package bridge

import "testing"

func TestSeedingTimeThatARestoreLostIsNotWrittenTwice(t *testing.T) {
	seeding := func(atMs, seededMs, totalMs int64) Transfer {
		return Transfer{Member: 1, SiteID: 7, AtMs: atMs, SeededMs: seededMs, MemberTotals: Totals{SeededMs: totalMs}}
	}
	kept, lost := seeding(100, 5, 5), seeding(200, 60, 65)
	b := books{advances: map[uint64]*rise{}, log: []written{entryOf(&kept), entryOf(&lost)}}
	again := seeding(300, 69, 74)
	if undone := b.take(&again); len(undone) != 1 || again.SeededMs != 9 {
		t.Errorf("%d entries are undone, and %d ms are new", len(undone), again.SeededMs)
	}
}
