package torrent_test

import "testing"

func TestKnownBugANewPeerIDUnderTheSameKeyLosesARise(t *testing.T) {
	expectLoss(t, 200, 100, requestsOf("-qB4520-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 100, 0, 0}, said{3600, 2, stop, 200, 0, 0}))
}
