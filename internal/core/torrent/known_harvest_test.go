package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A seedbox that has those torrents sends the same requests, and needs the same lists.
func TestKnownBugPosingAsASeederShowsEachTorrentsLeechers(t *testing.T) {
	r, torrents := seededSite(t)
	seen := 0
	for i, n := range torrents {
		leech(r, n, harvester+1+i, model.EventStarted)
		seen += len(listed(new(r.mustAnnounce(seeder(n, harvester)))))
	}
	knownbug.Expect(t, seen, knownbug.Bound[int]{Right: 0, Worst: len(torrents)}, "a member without the data has seen %d leechers", seen)
}
