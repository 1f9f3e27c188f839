package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The lost cluster acknowledged the download as free, under a rule that began and ended after the backup.
func TestKnownBugADownloadUnderALostRuleIsCharged(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	r.play(requestsOf("", said{0, 1, start, 0, 0, 1000}), -1)
	r.restore(100, usualIntervalMs)
	r.mustAnnounce(new(said{0, 1, periodic, 0, 1000, 0}.request("").Announce))
	charged := r.charged()
	knownbug.Expect(t, charged == 0, "%d bytes are charged", charged)
}

// The added tier's counters lack most of the download, and its announce is the one that crosses the restore.
func TestKnownBugAnAddedURLTakesTheBackupsFreeleechFromTheFirst(t *testing.T) {
	for _, added := range []bool{false, true} {
		r := newHistoryRig(t)
		requests := requestsOf(transmission4, said{0, 1, start, 0, 0, 1000}, said{1500, 1, start, 0, 0, 100}, said{1501, 1, stop, 0, 900, 100})
		requests[0].URL, requests[1].URL, requests[2].URL = 1, 2, 1
		r.play(requests[:1], -1)
		if r.restore(0, 1_499_000); added {
			r.play(requests[1:2], -1)
		}
		r.mustAnnounce(&requests[2].Announce)
		if charged := r.charged(); added {
			knownbug.Expect(t, charged == 0, "%d bytes are charged", charged)
		} else if charged != 0 {
			t.Errorf("without the added URL %d bytes are charged", charged)
		}
	}
}
