package torrent_test

import "testing"

// After each restart the client is told 1,980 s, and announces after the plain 1,800.
func TestKnownBugARestartedClientThatKeepsThePlainIntervalLosesARun(t *testing.T) {
	for _, prefix := range []string{"-lt0D80-", "-UT3550-"} {
		expectLoss(t, 1300, 900, requestsOf(prefix, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 400, 0, 0},
			said{2000, 1, start, 0, 0, 0}, said{3800, 1, periodic, 900, 0, 0}))
	}
	expectUpload(t, usualIntervalMs, 2200, 1200, requestsOf(libtorrent,
		said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 500, 0, 0}, said{3600, 2, periodic, 1000, 0, 0},
		said{5000, 3, start, 0, 0, 0}, said{6800, 4, periodic, 100, 0, 0}, said{8600, 5, periodic, 1100, 0, 0}, said{9000, 6, stop, 1200, 0, 0}))
}
