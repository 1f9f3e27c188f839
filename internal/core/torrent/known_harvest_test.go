package torrent_test

import (
	"net/netip"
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

// A member that moves no bytes should learn no more addresses from many swarms than it may from one.
// The budget of seeders is larger than this site.
func TestKnownBugAskingOnceForEachTorrentHarvestsASmallSite(t *testing.T) {
	const torrents, seeders = 40, 50
	r, seen := newRig(t, usualIntervalMs), map[netip.AddrPort]bool{}
	for n := range torrents {
		for member := 1; member <= seeders; member++ {
			r.mustAnnounce(seeder(1+n, n*seeders+member))
		}
		a := seeder(1+n, 5000)
		a.Left = 1
		for _, addr := range listed(new(r.mustAnnounce(a))) {
			seen[addr] = true
		}
	}
	knownbug.Expect(t, len(seen), knownbug.Bound[int]{Right: 8*50 + 10, Worst: torrents * seeders}, "one member has seen %d peers at once", len(seen))
}

// Its records are gone by then, and with them what it has paid.
func TestKnownBugALeecherThatIsAwayForDaysPaysForItsSwarmsAgain(t *testing.T) {
	starved := starvedAfter(t, 7*model.DayMs/2)
	knownbug.Expect(t, starved, knownbug.Bound[int]{Right: 0, Worst: swarmsInShare}, "%d downloads get no seeders", starved)
}
