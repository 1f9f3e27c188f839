package torrent_test

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// The first counter looked such announces up in a Bloom filter, and lost some. Each run has a new key.
func TestALongLivedPeerLosesNoByte(t *testing.T) {
	const peers, runs, announces = 20, 100, 20
	r, random := newRig(t, usualIntervalMs), rand.New(rand.NewPCG(1, 7))
	var want int64
	for member := 1; member <= peers; member++ {
		a := seeder(1, member)
		for run := range runs {
			a.Key, a.Event, a.Uploaded = uint64(2*run+1), model.EventStarted, 0
			for range announces {
				r.nowMs += patienceMs + 10_000
				r.follow(a)
				a.Event, a.Uploaded = model.EventNone, a.Uploaded+1+random.Int64N(1<<20)
			}
			r.follow(a)
			want += a.Uploaded
		}
	}
	if got := r.totals().uploaded; got != want {
		t.Errorf("counted %d, want %d", got, want)
	}
}

func TestASnatchNeedsADownload(t *testing.T) {
	type step struct {
		peer             byte
		event            model.Event
		downloaded, left int64
	}
	const started, completed = model.EventStarted, model.EventCompleted
	size := terms.Size
	for name, test := range map[string]struct {
		want  int64
		steps []step
	}{
		"completed at each start":  {0, []step{{1, completed, 0, 0}, {2, started, 0, size}, {2, completed, 0, 0}, {3, started, 0, 0}, {3, completed, 0, 0}}},
		"completed with most left": {0, []step{{1, started, 0, size}, {1, completed, size / 1000, size - size/1000}}},
		"no event":                 {1, []step{{1, started, 0, size}, {1, model.EventNone, size, 0}}},
		"finished before a crash":  {1, []step{{1, started, 0, size}, {1, model.EventNone, size - 9, 9}, {2, started, 0, 0}}},
		"first heard at the end":   {1, []step{{1, completed, size, 0}}},
		"on two machines":          {2, []step{{1, started, 0, size}, {1, completed, size, 0}, {2, started, 0, 9}, {2, completed, 9, 0}}},
		"again after a recheck":    {1, []step{{1, started, 0, size}, {1, completed, size, 0}, {1, started, 0, 9}, {1, completed, 9, 0}}},
	} {
		r, a := newRig(t, usualIntervalMs), seeder(1, 1)
		for _, s := range test.steps {
			r.pass(usualIntervalMs)
			a.PeerID[19], a.Key, a.Event, a.Downloaded, a.Left = s.peer, uint64(s.peer), s.event, s.downloaded, s.left
			r.mustAnnounce(a)
		}
		if got := r.totals().snatches; got != test.want {
			t.Errorf("%s: %d snatches, want %d", name, got, test.want)
		}
	}
}

// shownTo returns the peers that a new leecher at addr is given.
func (r *rig) shownTo(addr netip.AddrPort) ([]netip.AddrPort, model.Counts) {
	a := seeder(1, 1000)
	a.Addr, a.Left = addr, 1
	reply := r.mustAnnounce(a)
	a.Event = model.EventStopped
	r.mustAnnounce(a)
	return slices.SortedFunc(slices.Values(listed(&reply)), netip.AddrPort.Compare), reply.Counts
}

func TestARestartedClientIsListedOnce(t *testing.T) {
	r, a := newRig(t, usualIntervalMs), seeder(1, 1)
	for id := range 5 {
		a.PeerID[19] = byte(id)
		r.mustAnnounce(a)
	}
	if shown, counts := r.shownTo(addrOf(9)); len(shown) != 1 || counts.Seeders != 1 {
		t.Errorf("listed as %v, with %d seeders", shown, counts.Seeders)
	}
}

func TestAPeerIsListedOnlyToThoseThatCanReachIt(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	for member, addr := range []string{"127.0.0.1:1", "[::1]:1", "192.168.0.1:1", "[fd00::1]:1", "100.64.0.1:1", "203.0.113.1:1", "[2001:db8::1]:1"} {
		a := seeder(1, member+1)
		a.Addr = netip.MustParseAddrPort(addr)
		r.mustAnnounce(a)
	}
	for asker, want := range map[string]int{"127.0.0.2:1": 7, "10.0.0.1:1": 5, "198.51.100.1:1": 2, "[2001:db8::2]:1": 2} {
		if shown, _ := r.shownTo(netip.MustParseAddrPort(asker)); len(shown) != want {
			t.Errorf("%s is shown %v", asker, shown)
		}
	}
}

func TestAnOldPasskeyCannotSpeakForAPeerThatHasMovedOn(t *testing.T) {
	r, a := newRig(t, usualIntervalMs), seeder(1, 1)
	r.mustAnnounce(a)
	unlisting := model.Unlistings{{Number: 1, Member: 1}}
	call(r, torrent.Unlist, unlisting)
	old := *a
	old.Event, old.Uploaded, old.CountOnly, old.OldPasskey = model.EventNone, 10, true, true
	r.mustAnnounce(&old)
	a.Event, a.Uploaded = model.EventNone, 15
	r.mustAnnounce(a)
	call(r, torrent.Unlist, unlisting)
	old.Addr, old.Downloaded = addrOf(66), 1<<30
	r.mustAnnounce(&old)
	old.PeerID[19]++
	r.mustAnnounce(&old)
	if shown, _ := r.shownTo(addrOf(9)); !slices.Equal(shown, []netip.AddrPort{a.Addr}) {
		t.Errorf("listed as %v", shown)
	}
	if got := r.totals(); got != (totals{uploaded: 15}) {
		t.Errorf("counted %+v", got)
	}
}

// The switch comes at a random point of a history with replays, also of what came before it.
func TestTheSwitchToLevel2KeepsTotalsExact(t *testing.T) {
	// These are the clients that the first counter gets right.
	names := []string{"Transmission 3", "Transmission 4", "rTorrent", "aria2", "a key that rotates", "one id, a key for each run", "seq"}
	for seed := range uint64(1400) {
		random := rand.New(rand.NewPCG(seed, 19))
		h := clients[slices.IndexFunc(clients, func(h habits) bool { return h.name == names[seed%uint64(len(names))] })]
		sent, _ := h.history(random, 40, usualIntervalMs, true)
		arrived := networks[1].deliver(random, sent, usualIntervalMs)
		cut := 1 + random.IntN(len(sent))
		r := newFirstLevelRig(t)
		first := r.play(arrived[:cut], -1)
		r.policy.Revision, r.policy.Level = 2, model.Level2
		call(r, torrent.SetPolicy, r.policy)
		got, want := first.plus(r.play(arrived[cut:], 0)), reported(arrived)
		// What the first counter has got wrong stays wrong.
		if before := reported(arrived[:cut]); before.exceeds(first) || first.exceeds(before) {
			continue
		}
		if got.exceeds(want) || want.exceeds(got) {
			t.Errorf("seed %d, %s: counted %v, want %v", seed, h.name, got, want)
		}
	}
}

type countedPages struct{ kept int }

func (c *countedPages) Keep(bytes []byte) fsm.Page {
	c.kept++
	return fsm.MemoryPages{}.Keep(bytes)
}

// Ended peers leave the heap, hold no address or peer id, and still know their replays.
func TestRetiredRecordsKeepCountingExact(t *testing.T) {
	const members, restarts = 300, 12
	r, pages := newRig(t, usualIntervalMs), new(countedPages)
	r.shard.UsePages(pages)
	var sent []model.Announce
	for restart := range restarts {
		r.pass(usualIntervalMs)
		for member := 1; member <= members; member++ {
			a := seeder(member%3, member)
			copy(a.PeerID[:], "ended")
			a.PeerID[19], a.Addr = byte(restart), addrOf(member+1000*(restart/2))
			sent = append(sent, *a)
			r.mustAnnounce(a)
			a.Event, a.Uploaded = []model.Event{model.EventNone, model.EventStopped}[member%2], 1000
			sent = append(sent, *a)
			r.mustAnnounce(a)
		}
	}
	r.pass(8 * usualIntervalMs)
	records := call(r, torrent.ReadStats, codec.Empty{}).PeerRecords
	if named := bytes.Contains(r.shard.Snapshot(nil), []byte("ended")); pages.kept == 0 || records != members*restarts || named {
		t.Errorf("%d records in %d pages, of which some have a peer id: %t", records, pages.kept, named)
	}
	r.restart()
	for i := range sent {
		r.mustAnnounce(&sent[i])
	}
	last := sent[len(sent)-1]
	last.Uploaded++
	r.mustAnnounce(&last)
	if got, want := r.totals().uploaded, int64(1000*members*restarts+1); got != want {
		t.Errorf("counted %d, want %d", got, want)
	}
	r.pass(8 * usualIntervalMs)
	r.pass(r.policy.HorizonMs() + 1)
	if records := call(r, torrent.ReadStats, codec.Empty{}).PeerRecords; records != 0 {
		t.Errorf("%d records outlast the horizon", records)
	}
}

// A restored shard has no copies of contacts, so its replies show any that went stale.
func TestACrowdedSwarmsListsFollowEveryChange(t *testing.T) {
	const members = 4500
	for _, plain := range []bool{false, true} {
		r, random := newRig(t, usualIntervalMs), rand.New(rand.NewPCG(1, 12))
		r.shard.AssumePlainLists(plain)
		next := func(member int) *model.Announce {
			a := seeder(1, member)
			a.PeerID[19], a.Event, a.Left = byte(random.IntN(2)), model.Event(random.IntN(4)), int64(random.IntN(4))<<30
			a.Addr = addrOf(member + members*random.IntN(2))
			if random.IntN(20) == 0 {
				a.Addr = netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 15: byte(member)}), uint16(random.IntN(2)))
			}
			return a
		}
		for member := 1; member <= members; member++ {
			r.mustAnnounce(next(member))
		}
		for round := range 6 {
			for range 3000 {
				r.mustAnnounce(next(1 + random.IntN(members)))
			}
			r.pass(usualIntervalMs)
			call(r, torrent.Unlist, model.Unlistings{{Number: model.UnlistingNumber(round + 1), Member: model.MemberID(round + 1)}})
			twin := *r
			twin.restart()
			twin.shard.AssumePlainLists(plain)
			for range 300 {
				a := next(1 + random.IntN(members))
				if got, want := r.mustAnnounce(a), twin.mustAnnounce(a); !slices.Equal(listed(&got), listed(&want)) {
					t.Fatalf("plain %t, round %d: shown %v, want %v", plain, round, listed(&got), listed(&want))
				}
			}
		}
	}
}

func TestAPeerImportedWithoutAPortCountsFromItsImportedTotals(t *testing.T) {
	for _, imported := range []int64{0, 5000} {
		r, a := newRig(t, usualIntervalMs), seeder(1, 1)
		r.pass(1000)
		a.Event, a.Uploaded = model.EventNone, imported
		row := *a
		row.Addr, row.Key = netip.AddrPortFrom(a.Addr.Addr(), 0), 0
		call(r, torrent.ImportPeers, torrent.Announces{row})
		for _, rise := range []int64{1, 10} {
			r.pass(1000)
			a.Uploaded += rise
			r.mustAnnounce(a)
			if got := r.totals().uploaded; got != rise {
				t.Errorf("imported at %d, a rise of %d counts %d", imported, rise, got)
			}
		}
	}
}
