package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// TestGeneratedHistoriesWithoutFaultsAreExactOrHaveATwin leaves these out. The low ones are partial seeds, which say paused for every event but stopped.
func TestKnownBugADeafTransmissionLosesBytesInGeneratedHistories(t *testing.T) {
	t.Parallel()
	all := echoingAs(never, clients...)
	var low []uint64
	for seed := range uint64(400) {
		if h := all[seed%uint64(len(all))]; h.isDeafTransmission() {
			if p := playHistory(t, h, networks[0], seed, 150); !p.ambiguous && p.want.exceeds(p.got) {
				low = append(low, seed)
			}
		}
	}
	knownbug.Expect(t, len(low), knownbug.Bound[int]{Worst: 2}, "these seeds are too low: %v", low)
}
