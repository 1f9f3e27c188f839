package ledger

import (
	"math"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestTotalsByTorrentBeginWithTheBytesThatAreHeld(t *testing.T) {
	for name, c := range map[string]struct {
		founding func(windowMs, intervalMs int64) model.Policy
		fed      bool
	}{
		"the feed is first turned on":       {model.DefaultPolicy, false},
		"it is turned on again":             {model.DefaultPolicy, true},
		"level 3 has not kept the torrents": {model.ThirdLevelPolicy, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWith(t, c.founding(windowMs, windowMs))
			check := func(when string) {
				var sum int64
				pairs := []Pair{{Member: 1}, {1, model.InfoHash{1}}, {1, model.InfoHash{2}}}
				for _, pair := range call(f, ReadPairs, PairsRequest{math.MaxUint64, pairs}).Sums {
					if sum += pair.Totals.JudgedHeld; pair.Totals.JudgedHeld < 0 {
						t.Errorf("%s, a torrent has %+v", when, pair)
					}
				}
				if account := call(f, GetMember, 1); sum != account.JudgedHeld() {
					t.Errorf("%s, the torrents have %d held bytes of %d", when, sum, account.JudgedHeld())
				}
			}
			f.revise(func(p *model.Policy) { p.TransferFeed = c.fed })
			f.holdOn(1, 1000, 1)
			f.revise(func(p *model.Policy) { p.TransferFeed = false })
			f.holdOn(2, 3000, 2)
			f.holdOn(2, 2000, 2)
			f.revise(func(p *model.Policy) { p.Level, p.TransferFeed = model.Level5, true })
			check("at first")
			f.releaseOn(2, 500, 2)
			check("after a release")
			f.pardon()
			check("after a pardon")
		})
	}
}

func TestLateBackingNamesTheTorrentOfBytesThatLevel3HeldWithoutOne(t *testing.T) {
	f := startWith(t, model.ThirdLevelPolicy(windowMs, windowMs))
	f.holdOn(1, 1000, 2)
	f.holdOn(2, 3000, 2)
	f.revise(func(p *model.Policy) { p.Level, p.TransferFeed = model.Level5, true })
	for _, release := range []struct {
		torrent    byte
		bytes, sum int64
	}{{2, 500, 500}, {1, 1000, 1000}, {2, 2500, 3000}} {
		f.releaseOn(release.torrent, release.bytes, 2)
		want := PairTotals{Amounts: Amounts{Credited: release.sum, Awarded: 2 * release.sum}}
		if got := f.listPairs(1)[Pair{1, model.InfoHash{release.torrent}}]; got != want {
			t.Errorf("torrent %d has %+v, want %+v", release.torrent, got, want)
		}
	}
	unnamed := call(f, ReadPairs, PairsRequest{math.MaxUint64, []Pair{{Member: 1}}}).Sums[0].Totals
	if account := call(f, GetMember, 1); unnamed != (PairTotals{}) || account.Awarded != 8000 {
		t.Errorf("%+v is left without a torrent, of %d awarded", unnamed, account.Awarded)
	}
}
