package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The lost cluster acknowledged the download as free, under a rule that began and ended after the backup, and that the
// site does not repeat. A download that was never free leaves the same backup and the same announce.
func TestKnownBugADownloadUnderARuleThatIsNeverRepeatedIsCharged(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	r.play(requestsOf("", said{0, 1, start, 0, 0, 1000}), -1)
	r.restore(100, usualIntervalMs)
	r.mustAnnounce(new(said{0, 1, periodic, 0, 1000, 0}.request("").Announce))
	charged := r.charged()
	knownbug.Expect(t, charged, knownbug.Bound[int64]{Right: 0, Worst: 1000}, "%d bytes are charged", charged)
}
