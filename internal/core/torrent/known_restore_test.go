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
