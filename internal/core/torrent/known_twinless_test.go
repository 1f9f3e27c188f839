package torrent_test

import "testing"

// This has no twin. A second tier that had missed the first pause would say 250 or more in the last request.
func TestKnownBugACopiedStartCostsADeafTransmissionTheEndOfALaterRun(t *testing.T) {
	expectLoss(t, 260, 250, requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{1, 1, start, 0, 0, 0}, said{1600, 1, stop, 100, 0, 0},
		said{3600, 2, start, 0, 0, 0}, said{5400, 2, periodic, 150, 0, 0}, said{6200, 2, stop, 160, 0, 0}))
}
