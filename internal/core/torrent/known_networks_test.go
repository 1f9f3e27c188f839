package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// The right value is what feature level 3 loses of the same histories.
func TestKnownBugDeafClientsOnAFaultyNetworkLoseMoreThanAtLevel3(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const announcesMax = 40
	var all comparison
	deaf, losses := allButTransmission(), networks[3]
	for seed := range uint64(1000) {
		all.addSeed(t, deaf, losses, seed, announcesMax)
	}
	knownbug.Expect(t, all.percent(all.lost[1][0], 0), knownbug.Bound[float64]{Right: all.percent(all.lost[0][0], 0), Worst: 7}, "%v", &all)
}
