package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

func (c *comparison) addSeed(t *testing.T, group []habits, n network, seed uint64, longest int) {
	h := group[seed%uint64(len(group))]
	g := generate(h, n, seed, longest)
	c.add(t, g.arrived, h.echo == firstOnly, g.want, g.most)
}

func TestTheseGeneratedHistoriesWithLateRequestsAreNotTooHigh(t *testing.T) {
	var all comparison
	delays, losses := networks[2], networks[3]
	all.addSeed(t, echoingAs(latest, stockClients()...), delays, 16852, *historyLongest)
	for seed, n := range map[uint64]network{8963: delays, 15203: delays, 5912: losses, 14448: losses, 14598: losses} {
		all.addSeed(t, allButTransmission(), n, seed, *historyLongest)
	}
	if all.high[1] > 0 {
		t.Error(&all)
	}
}

// TestBothCountersOnGeneratedHistories fails on these seeds.
func TestKnownBugAFewGeneratedHistoriesWithLateRequestsCountTooMuch(t *testing.T) {
	var all comparison
	delays, losses := networks[2], networks[3]
	for seed, n := range map[uint64]network{9400: delays, 13347: delays, 5402: losses} {
		all.addSeed(t, allButTransmission(), n, seed, *historyLongest)
	}
	knownbug.Expect(t, all.high[1], knownbug.Bound[int]{Right: 0, Worst: all.histories}, "%v", &all)
}

func TestShortHistoriesWithLostRequestsMeetTheirTarget(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const announcesMax = 60
	var all comparison
	stock, losses := echoingAs(latest, stockClients()...), networks[3]
	for seed := range uint64(2000) {
		all.addSeed(t, stock, losses, seed, announcesMax)
	}
	if all.percent(all.lost[1][0], 0) > 2 || all.high[1] > 0 {
		t.Error(&all)
	}
}
