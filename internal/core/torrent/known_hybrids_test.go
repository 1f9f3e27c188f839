package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The reply that each client reads last is of another hash.
func TestKnownBugAnUnpairedHybridsUploadAndDownloadCanCountUnderDifferentHashes(t *testing.T) {
	r := newUnpairedRig(t)
	r.sayAtOnce(started(peerOf(1, 1)), false)
	r.sayAtOnce(saying(peerOf(1, 1), periodic, 100, 0, 0), false)
	clear(r.echoes)
	r.sayAtOnce(saying(peerOf(2, 1), start, 0, 0, 1000), true)
	r.sayAtOnce(saying(peerOf(2, 1), periodic, 0, 100, 900), true)
	unbacked := map[model.InfoHash]int64{}
	for _, batch := range r.deliver() {
		for _, usage := range batch.Usage {
			unbacked[usage.InfoHash] += usage.Uploaded - usage.Downloaded
		}
	}
	got := max(unbacked[r.first], unbacked[r.second])
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 0, Worst: 100}, "%d bytes have no download in their swarm", got)
}

// With an id for each hash, a client sends what it would for two torrents. With two URLs, libtorrent can hold one of each swarm's.
func TestKnownBugAnUnpairedHybridCountsTwiceWithTwoTrackerIDs(t *testing.T) {
	r := newUnpairedRig(t)
	r.sharesID = false
	r.report(0, r.first, r.second)
	r.report(100, r.first, r.second)
	got := r.totals().uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 100, Worst: 200}, "%d bytes count for 100", got)
}
