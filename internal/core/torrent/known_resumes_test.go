package torrent_test

import "testing"

// The stopped has failed, and libtorrent is not heard at the backup again.
func TestKnownBugAResumeThatOnlyABackupURLHearsLosesARun(t *testing.T) {
	expectMiscount(t, 400<<20, stepsOf(t, libtorrent, "0 a started 0, 1800 a - 100, 1830 b started 0, 3630 a started 200, 4000 a stopped 300"))
}
