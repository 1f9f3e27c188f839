package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// This has no twin. A second tier that had missed the first pause would say 250 or more in the last request.
func TestKnownBugACopiedStartCostsADeafTransmissionTheEndOfALaterRun(t *testing.T) {
	expectLoss(t, 260, 250, requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{1, 1, start, 0, 0, 0}, said{1600, 1, stop, 100, 0, 0},
		said{3600, 2, start, 0, 0, 0}, said{5400, 2, periodic, 150, 0, 0}, said{6200, 2, stop, 160, 0, 0}))
}

// TestGeneratedHistoriesWithoutFaultsAreExactOrHaveATwin leaves these out.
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
	knownbug.Expect(t, len(low), knownbug.Bound[int]{Worst: 3}, "these seeds are too low: %v", low)
}
