package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The site's count comes with an edit of the torrent, and holds the snatch that the client then reports again.
func TestKnownBugAnEditJustAfterARestoreCountsALostSnatchTwice(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
	r.restore(100, 60_000)
	_, err := torrent.ImportSnatches.Call(r, group, &torrent.SwarmCountsList{{InfoHash: hashOf(1), Counts: model.Counts{Snatches: 1}}})
	r.must(err)
	r.send(saying(a, model.EventNone, 0, 1000, 0), 0)
	got := r.mustAnnounce(new(saying(peerOf(2, 1), model.EventStarted, 0, 0, 1000))).Snatches
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 1, Worst: 2}, "the torrent has %d snatches", got)
}
