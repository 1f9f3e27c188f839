package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	harvester = 60_000
	// A shard of 64 has this share of a budget, which pays for so many swarms of 50 seeders.
	budgetShards  = 64
	swarmsInShare = torrent.SeedersShownMax/budgetShards/50 + 1
)

// seededSite returns one shard of a site, and twice as many of its torrents as a budget pays for. Each has 50 seeders.
func seededSite(t *testing.T) (r *rig, torrents []int) {
	site := fsm.Layout{TorrentShards: budgetShards, MemberShards: layout.MemberShards}
	r = newRig(t, usualIntervalMs)
	r.shard = torrent.New(group, site, r.policy, &r.archive)
	r.pass(0)
	for n := 1; len(torrents) < 2*swarmsInShare; n++ {
		if site.TorrentGroup(hashOf(n)) != group {
			continue
		}
		for member := 1; member <= 50; member++ {
			r.mustAnnounce(seeder(n, 50*len(torrents)+member))
		}
		torrents = append(torrents, n)
	}
	return r, torrents
}

func leech(r *rig, torrentNumber, member int, event model.Event) []netip.AddrPort {
	a := seeder(torrentNumber, member)
	a.Left, a.Event = 1, event
	return listed(new(r.mustAnnounce(a)))
}

func TestAskingOnceForEachTorrentShowsNoMoreSeedersThanTheBudget(t *testing.T) {
	r, torrents := seededSite(t)
	seen := map[netip.AddrPort]bool{}
	for range 3 {
		for _, n := range torrents {
			for _, addr := range slices.Concat(leech(r, n, harvester, model.EventStarted), leech(r, n, harvester, model.EventStopped)) {
				seen[addr] = true
			}
		}
		snapshot := r.shard.Snapshot(nil)
		if err := r.shard.Restore(snapshot); err != nil {
			t.Fatal(err)
		}
	}
	if len(seen) != 50*swarmsInShare {
		t.Errorf("it has seen %d seeders, and not %d", len(seen), 50*swarmsInShare)
	}
}

func TestASpentBudgetOfSeedersHarmsNoDownload(t *testing.T) {
	r, torrents := seededSite(t)
	for _, n := range torrents {
		leech(r, n, harvester, model.EventStarted)
	}
	first, last := torrents[0], torrents[len(torrents)-1]
	if shown := leech(r, first, harvester, model.EventNone); len(shown) != 50 {
		t.Errorf("a download that had begun is shown %d seeders", len(shown))
	}
	if shown := leech(r, last, harvester+1, model.EventStarted); len(shown) != 50 {
		t.Errorf("another member is shown %d peers", len(shown))
	}
	if shown := leech(r, last, harvester, model.EventNone); !slices.Equal(shown, []netip.AddrPort{addrOf(harvester + 1)}) {
		t.Errorf("a further download is shown %v, and not the other leecher", shown)
	}
	if shown := listed(new(r.mustAnnounce(seeder(last, 1)))); !slices.Contains(shown, addrOf(harvester)) {
		t.Errorf("a seeder is shown only %v", shown)
	}
	r.pass(torrent.SeedersShownRefillMs / (swarmsInShare - 1))
	r.mustAnnounce(seeder(last, 1))
	if shown := leech(r, last, harvester, model.EventNone); !slices.Contains(shown, addrOf(1)) {
		t.Errorf("once the budget has gained a list, the download is shown %v", shown)
	}
}

func TestASeedboxThatRestartsSpendsNoBudget(t *testing.T) {
	r, torrents := seededSite(t)
	for launch := range 3 {
		for _, n := range torrents {
			a := seeder(n, harvester)
			a.PeerID[0], a.Key = byte(launch), a.Key+1
			r.mustAnnounce(a)
			a.Event = model.EventStopped
			r.mustAnnounce(a)
		}
	}
	for _, n := range torrents[:swarmsInShare] {
		if shown := leech(r, n, harvester, model.EventStarted); len(shown) != 50 {
			t.Fatalf("its download is shown %d seeders", len(shown))
		}
	}
}

func TestALeecherThatRestartsPaysForItsSwarmsOnce(t *testing.T) {
	for _, stops := range []bool{true, false} {
		r, torrents := seededSite(t)
		for launch := range 3 * torrent.UnlistedPerMemberMax {
			a := seeder(torrents[0], harvester)
			a.PeerID[0], a.Key, a.Left, a.NumWant = byte(launch), a.Key+1, 1, 0
			r.mustAnnounce(a)
			a.Event, a.NumWant = model.EventNone, 50
			if shown := listed(new(r.mustAnnounce(a))); len(shown) == 0 {
				t.Fatalf("after %d restarts it is shown no peer", launch)
			}
			if a.Event = model.EventStopped; stops {
				r.mustAnnounce(a)
			}
			r.nowMs += 1000
		}
	}
}

// starvedAfter spends a budget on downloads, whose client is then away while its member spends what has come back.
// It returns how many of them get no seeders when that client returns under a new peer id.
func starvedAfter(t *testing.T, awayMs int64) (starved int) {
	r, torrents := seededSite(t)
	downloads, others := torrents[:swarmsInShare], torrents[swarmsInShare:]
	for _, n := range downloads {
		leech(r, n, harvester, model.EventStarted)
		leech(r, n, harvester, model.EventStopped)
	}
	const stepMs = model.DayMs / 8
	for range awayMs / stepMs {
		r.pass(stepMs)
	}
	for i, n := range torrents {
		for member := 1; member <= 50; member++ {
			a := seeder(n, 50*i+member)
			a.PeerID[0]++
			r.mustAnnounce(a)
		}
	}
	for _, n := range others {
		leech(r, n, harvester, model.EventStarted)
	}
	for _, n := range downloads {
		a := seeder(n, harvester)
		a.PeerID[0], a.Key, a.Left = a.PeerID[0]+1, a.Key+1, 1
		if len(listed(new(r.mustAnnounce(a)))) == 0 {
			starved++
		}
	}
	return starved
}

func TestALeecherThatIsAwayForUnderThreeDaysPaysForItsSwarmsOnce(t *testing.T) {
	for _, awayMs := range []int64{model.DayMs / 4, 23 * model.DayMs / 8} {
		if starved := starvedAfter(t, awayMs); starved > 0 {
			t.Errorf("after %d ms, %d downloads get no seeders", awayMs, starved)
		}
	}
}
