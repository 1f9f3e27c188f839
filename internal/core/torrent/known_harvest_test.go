package torrent_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A member that moves no bytes should learn no more addresses from many swarms than it may from one.
func TestKnownBugAskingOnceForEachTorrentHarvestsAddresses(t *testing.T) {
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

// A collector adds many old torrents at once, and can download nothing until it is told each one's only seeder.
// A harvester sends the same starts. So a rule that bounds the harvest leaves the collector without peers.
func TestAHarvesterStartsAsACollectorDoes(t *testing.T) {
	const torrents, member = 500, 5000
	play := func(downloads bool) (state []byte, seen int, sum totals) {
		r := newRig(t, usualIntervalMs)
		var reachable []*model.Announce
		for n := 1; n <= torrents; n++ {
			r.mustAnnounce(seeder(n, n))
			a := seeder(n, member)
			a.Left = a.Terms.Size
			if slices.Contains(listed(new(r.mustAnnounce(a))), addrOf(n)) {
				reachable = append(reachable, a)
			}
		}
		state = r.shard.Snapshot(nil)
		r.pass(usualIntervalMs)
		for _, a := range reachable {
			if a.Event = model.EventStopped; downloads {
				a.Event, a.Downloaded, a.Left = model.EventCompleted, a.Left, 0
			}
			r.mustAnnounce(a)
		}
		return state, len(reachable), r.totals()
	}
	collector, _, collected := play(true)
	harvester, seen, harvested := play(false)
	if !bytes.Equal(collector, harvester) || collected.snatches != torrents || seen != torrents || harvested.downloaded != 0 {
		t.Errorf("the states are alike: %t, the collector has %+v, and the harvester %+v and %d addresses",
			bytes.Equal(collector, harvester), collected, harvested, seen)
	}
}
