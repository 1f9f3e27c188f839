package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// downloadUnderAnotherID has a leecher report a whole download while it echoes the tracker id of another torrent. That is
// what libtorrent sends for the second hash of an unpaired hybrid. With hides it has no id, and reports no download.
func downloadUnderAnotherID(t *testing.T, hides bool) (downloaded, chargeable int64) {
	r, source, leecher := newRig(t, shortIntervalMs), privatePeer(1, 0), privatePeer(2, terms.Size)
	copy(leecher.PeerID[:], libtorrent)
	elsewhere := *leecher
	elsewhere.InfoHash, elsewhere.Left = model.InfoHash{8}, 0
	r.echo(&elsewhere)
	r.offerCanaries(3)
	r.mustAnnounce(source)
	r.mustAnnounce(leecher)
	r.pass(r.policy.IntervalMs / 2)
	source.Event, source.Uploaded = model.EventNone, terms.Size
	if leecher.Event, leecher.Left = model.EventCompleted, 0; !hides {
		leecher.Downloaded, leecher.Echo = terms.Size, elsewhere.Echo
	}
	for range 6 {
		r.mustAnnounce(source)
		r.mustAnnounce(leecher)
		leecher.Event = model.EventNone
		r.pass(r.policy.IntervalMs)
		r.scoreDue()
	}
	cases := call(r, torrent.HiddenDownloads, 0)
	if i := slices.IndexFunc(cases, func(k canary.Case) bool { return k.Member == leecher.Member }); i >= 0 {
		chargeable = cases[i].Open
	}
	return r.totals().downloaded, chargeable
}

func TestADownloadUnderAnotherTorrentsIDIsACaseLikeAHiddenOne(t *testing.T) {
	downloaded, chargeable := downloadUnderAnotherID(t, false)
	if _, ofHidden := downloadUnderAnotherID(t, true); ofHidden == 0 || downloaded+chargeable < ofHidden {
		t.Errorf("%d bytes count and staff can charge %d, where they can charge %d of a hidden download", downloaded, chargeable, ofHidden)
	}
}

func TestKnownBugAnotherTorrentsTrackerIDHidesADownload(t *testing.T) {
	downloaded, _ := downloadUnderAnotherID(t, false)
	knownbug.Expect(t, terms.Size-downloaded, knownbug.Bound[int64]{Right: 0, Worst: terms.Size}, "%d bytes of the download count", downloaded)
}
