package torrent_test

import "testing"

// The client has no tracker id, and its last requests come from a new address. The first of those may be a base.
func TestADeafClientThatResumedAndMovedSinceABackupCounts(t *testing.T) {
	backedUp := []said{{0, 1, start, 0, 0, 0}, {900, 1, periodic, 30, 0, 0}, {1300, 1, periodic, 600, 0, 0}, {1800, 1, periodic, 1000, 0, 0}}
	for want, steps := range map[int64][]said{
		920: {{9000, 1, periodic, 20, 0, 0}, {10800, 1, periodic, 100, 0, 0}, {12600, 1, periodic, 900, 0, 0}, {13500, 1, stop, 920, 0, 0}},
		0:   {{9000, 1, periodic, 30, 0, 0}, {10800, 1, periodic, 600, 0, 0}}, // a scanner's replays
	} {
		for _, prefix := range []string{libtorrent, "-lt0D80-", ""} {
			r, later := newHistoryRig(t), requestsOf(prefix, steps...)
			r.play(requestsOf(prefix, backedUp...), -1)
			r.isDownUntil(9000, true)
			for i := range later {
				later[i].Addr = addrOf(7)
			}
			if got := r.play(later, 1).uploaded; got > want || got < want-20 {
				t.Errorf("%q: counted %d of %d", prefix, got, want)
			}
		}
	}
}
