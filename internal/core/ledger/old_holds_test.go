package ledger

import (
	"math"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestBytesThatLevel3HeldArePaidUnderTheirTorrents(t *testing.T) {
	paid := func(bytes, multiplier int64) Amounts { return Amounts{Credited: bytes, Awarded: multiplier * bytes} }
	nothing, release := func(*fixture) {}, func(f *fixture) { f.releaseOn(2, 1000, 2) }
	for name, c := range map[string]struct {
		before, after func(*fixture)
		want          [2]Amounts
	}{
		"held":                 {nothing, nothing, [2]Amounts{paid(1000, 2), paid(3000, 2)}},
		"backed in part first": {release, nothing, [2]Amounts{paid(1000, 2), paid(2000, 2)}},
		"backed in part later": {nothing, release, [2]Amounts{paid(1000, 2), paid(3000, 2)}},
		"forfeited first":      {(*fixture).expireAll, nothing, [2]Amounts{{Awarded: 2000}, {Awarded: 6000}}},
		"forfeited later":      {nothing, (*fixture).expireAll, [2]Amounts{{Awarded: 2000}, {Awarded: 6000}}},
	} {
		f := startWith(t, model.ThirdLevelPolicy(windowMs, windowMs))
		f.holdOn(3, 500, 1)
		f.pardon()
		f.holdOn(1, 1000, 2)
		f.holdOn(2, 3000, 2)
		c.before(f)
		f.revise(func(p *model.Policy) { p.Level, p.TransferFeed = model.LevelMax, true })
		f.tend()
		c.after(f)
		f.holdOn(4, 700, 1)
		f.pardon()
		pairs, unnamed := f.listPairs(1), call(f, ReadPairs, PairsRequest{math.MaxUint64, []Pair{{Member: 1}}}).Sums[0].Totals
		got := [2]Amounts{pairs[Pair{1, model.InfoHash{1}}].Amounts, pairs[Pair{1, model.InfoHash{2}}].Amounts}
		if got != c.want || unnamed != (PairTotals{}) || pairs[Pair{1, model.InfoHash{4}}].Credited != 700 {
			t.Errorf("%s: the torrents have %+v, and %+v has none", name, pairs, unnamed)
		}
		f.checkHistory()
	}
}

func TestEachTorrentOfLevel3sHeldBytesGetsItsOwnWorth(t *testing.T) {
	f := startWith(t, model.ThirdLevelPolicy(windowMs, windowMs))
	for torrent := range byte(3) {
		f.holdOn(1+torrent, 1000, int64(torrent))
	}
	f.revise(func(p *model.Policy) { p.Level, p.TransferFeed = model.LevelMax, true })
	f.tend()
	f.pardon()
	for torrent := range byte(3) {
		if got := f.listPairs(1)[Pair{1, model.InfoHash{1 + torrent}}].Amounts; got != (Amounts{Credited: 1000, Awarded: 1000 * int64(torrent)}) {
			t.Errorf("1,000 bytes at %d00%% are paid as %+v", torrent, got)
		}
	}
}

// A command cannot read the history, and housekeeping has yet to.
func TestKnownBugAPardonRightAfterTheSwitchPaysLevel3sBytesWithoutATorrent(t *testing.T) {
	f := startWith(t, model.ThirdLevelPolicy(windowMs, windowMs))
	f.holdOn(1, 1000, 1)
	f.revise(func(p *model.Policy) { p.Level, p.TransferFeed = model.LevelMax, true })
	f.pardon()
	credited := f.listPairs(1)[Pair{1, model.InfoHash{1}}].Credited
	knownbug.Expect(t, credited, knownbug.Bound[int64]{Right: 1000, Worst: 0}, "the torrent is credited %d of the 1,000 bytes", credited)
}
