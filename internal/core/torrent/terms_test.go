package torrent_test

import (
	"maps"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func (r *siteRig) grantToken() {
	decree(r, directory.SetFreeleechToken, directory.FreeleechToken{Member: 1, InfoHash: hashOf(1), EndsAtSnatch: true})
}

// tokens lets the shard's leader do its work, and counts the tokens that are left.
func (r *siteRig) tokens() int {
	if r.pass(1000).SpentTokens {
		r.must(pipeline.EndSpentTokens(r, group))
	}
	if r.pass(1000).SpentTokens {
		r.Error("spent tokens are still waiting")
	}
	return len(r.directory.TokensAfter(new(directory.FreeleechToken), 10))
}

// expectDownloads compares the bytes at each multiplier, in millionths, in the ledger's usage and in the windows' claims.
func (r *siteRig) expectDownloads(want map[int64]int64) {
	r.Helper()
	used, claimed := map[int64]int64{}, map[int64]int64{}
	r.pass(4 * usualIntervalMs)
	for _, inputs := range r.finalize() {
		for _, claim := range inputs.Claims {
			claimed[claim.DownPercent.Millionths()] += claim.Downloaded
		}
	}
	for _, batch := range r.deliver() {
		for _, usage := range batch.Usage {
			used[usage.DownPercent.Millionths()] += usage.Downloaded
		}
	}
	for _, got := range []map[int64]int64{used, claimed} {
		if maps.DeleteFunc(got, func(_, bytes int64) bool { return bytes == 0 }); !maps.Equal(got, want) {
			r.Errorf("the bytes by multiplier are %v, and not %v", got, want)
		}
	}
}

func TestATokenEndsWithTheFirstSnatchUnderIt(t *testing.T) {
	r, seedbox, home, laptop := newSiteRig(t), peerOf(1, 1), peerOf(1, 2), peerOf(1, 3)
	r.send(saying(seedbox, model.EventStarted, 0, 0, 1000), 0)
	r.send(saying(seedbox, model.EventCompleted, 0, 1000, 0), 0)
	r.grantToken()
	r.send(saying(seedbox, model.EventNone, 0, 1000, 0), 0)
	if r.tokens() != 1 {
		t.Fatal("a seeder's routine announce has ended it")
	}
	r.send(saying(home, model.EventStarted, 0, 0, 1000), 0)
	r.send(saying(laptop, model.EventStarted, 0, 0, 1000), 0)
	r.send(saying(home, model.EventCompleted, 0, 1000, 0), 0)
	r.send(saying(laptop, model.EventNone, 0, 30, 970), 0) // the directory still has the token
	if r.tokens() != 0 {
		t.Error("it has outlived its snatch")
	}
	r.expectDownloads(map[int64]int64{0: 1000, model.Million: 1030})
}

func TestASnatchAtARestartEndsAToken(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.grantToken()
	r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
	r.send(saying(a, model.EventNone, 0, 500, 500), 0)
	a.PeerID[19], a.Key = 'x', 3
	r.send(started(a), 0)
	if snatches, tokens := r.totals().snatches, r.tokens(); snatches != 1 || tokens != 0 {
		t.Errorf("there are %d snatches and %d tokens", snatches, tokens)
	}
}

func TestARestartThatOvertakesItsCompletedMakesOneSnatch(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
	r.send(saying(a, model.EventNone, 0, 500, 500), 0)
	restarted := a
	restarted.PeerID[19], restarted.Key = 'x', 3
	r.send(started(restarted), 0)
	r.send(saying(a, model.EventCompleted, 0, 1000, 0), 0)
	if got := r.totals(); got != (totals{downloaded: 1000, snatches: 1}) {
		t.Errorf("counted %v", got)
	}
}

func TestBytesThatTheirSnatchHasOvertakenStayFree(t *testing.T) {
	for _, lateMs := range []int64{1000, usualGraceMs + 1, 10 * usualIntervalMs} {
		r, a := newSiteRig(t), peerOf(1, 1)
		r.grantToken()
		r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
		r.send(saying(a, model.EventNone, 0, 500, 500), 0)
		late := saying(a, model.EventStopped, 0, 1000, 0)
		a.PeerID[19], a.Key = 'x', 3
		r.send(started(a), 0)
		r.tokens()
		r.pass(lateMs)
		r.send(late, 0)
		r.expectDownloads(map[int64]int64{0: 1000})
	}
}

// A stale start or announce comes between the snatch and a late stopped, so the peer seems to be downloading again.
func TestAStaleStartGetsNoOvertakenBytesCharged(t *testing.T) {
	for name, c := range map[string]struct {
		replay replay
		seed   uint64
	}{
		"libtorrent-leecher-two-addresses":     {replays[2], 9},
		"libtorrent-leecher-disabled-for-good": {replays[2], 33},
		"aria2-leecher-short-runs":             {replays[5], 9},
		"rtorrent-leecher-disabled":            {replays[5], 31},
	} {
		r := readRecording(t, name)
		if got := c.replay.disturbed(t, &r, c.seed); got.charged != 0 {
			t.Errorf("%s: %s", name, r.describe(overcharged, &got))
		}
	}
}

func TestARepairRightAfterTheSnatchIsCharged(t *testing.T) {
	for _, last := range []model.Event{model.EventNone, model.EventStopped} {
		repairAfterTheSnatch(t, last, true).expectDownloads(map[int64]int64{0: 1000, model.Million: 200})
	}
}

// repairAfterTheSnatch downloads 1,000 bytes under a token, and 200 more after a recheck.
func repairAfterTheSnatch(t *testing.T, last model.Event, echoes bool) *siteRig {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.grantToken()
	for _, next := range []model.Announce{
		saying(a, model.EventStarted, 0, 0, 1000), saying(a, model.EventCompleted, 0, 1000, 0), saying(a, model.EventStopped, 0, 1000, 0),
		saying(a, model.EventStarted, 0, 0, 300), saying(a, last, 0, 200, 100),
	} {
		r.pass(1000)
		next.Echo = a.Echo
		if reply := r.follow(r.admit(next, 0)); echoes {
			a.Echo = reply.Receipt
		}
	}
	return r
}

func TestATokenEndsWithTheDownloadOfAPeerThatHasSnatchedBefore(t *testing.T) {
	for name, c := range map[string]struct {
		play   func(r *siteRig, a model.Announce)
		tokens int
		want   map[int64]int64
	}{
		"in a new run": {func(r *siteRig, a model.Announce) {
			r.send(saying(a, model.EventStopped, 0, 1000, 0), 0)
			r.pass(usualIntervalMs)
			a.Key = 3
			r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
			r.send(saying(a, model.EventCompleted, 0, 1000, 0), 0)
		}, 0, map[int64]int64{0: 1000, model.Million: 1030}},
		"in the same run": {func(r *siteRig, a model.Announce) {
			r.send(saying(a, model.EventNone, 0, 1000, 1000), 0)
			r.send(saying(a, model.EventNone, 0, 2000, 0), 0)
		}, 0, map[int64]int64{0: 1000, model.Million: 1030}},
		"at a restart": {func(r *siteRig, a model.Announce) {
			r.send(saying(a, model.EventNone, 0, 1500, 500), 0)
			a.PeerID[19], a.Key = 'x', 3
			r.send(started(a), 0)
		}, 0, map[int64]int64{0: 500, model.Million: 1030}},
		"whose last byte is reported early": {func(r *siteRig, a model.Announce) {
			r.send(saying(a, model.EventNone, 0, 2000, 10), 0)
			r.send(saying(a, model.EventNone, 0, 2000, 0), 0)
		}, 0, map[int64]int64{0: 1000, model.Million: 1030}},
		"but not with a restart during its recheck": {func(r *siteRig, a model.Announce) {
			r.send(saying(a, model.EventNone, 0, 1000, 1000), 0)
			a.PeerID[19], a.Key = 'x', 3
			r.send(started(a), 0)
		}, 1, map[int64]int64{0: 30, model.Million: 1000}},
		"but not with its recheck": {func(r *siteRig, a model.Announce) {
			r.send(saying(a, model.EventNone, 0, 1000, 1000), 0)
			r.pass(usualIntervalMs)
			r.send(saying(a, model.EventNone, 0, 1000, 0), 0)
		}, 1, map[int64]int64{0: 30, model.Million: 1000}},
	} {
		t.Run(name, func(t *testing.T) {
			r, a, laptop := newSiteRig(t), peerOf(1, 1), peerOf(1, 2)
			r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
			r.send(saying(a, model.EventCompleted, 0, 1000, 0), 0)
			r.pass(usualIntervalMs)
			r.grantToken()
			c.play(r, a)
			r.send(saying(laptop, model.EventStarted, 0, 0, 1000), 0)
			r.send(saying(laptop, model.EventNone, 0, 30, 970), 0)
			if tokens := r.tokens(); tokens != c.tokens {
				t.Errorf("there are %d tokens", tokens)
			}
			r.expectDownloads(c.want)
			if snatches := call(r.rig, torrent.Peers, torrent.PeersRequest{InfoHash: new(hashOf(1))}).Counts.Snatches; snatches != 1 {
				t.Errorf("there are %d snatches", snatches)
			}
		})
	}
}

func TestASnatchSparesATokenThatIsGrantedAfterIt(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.grantToken()
	r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
	r.send(saying(a, model.EventCompleted, 0, 1000, 0), 0)
	r.grantToken()
	if r.tokens() != 1 {
		t.Error("the second token is gone")
	}
	r.send(saying(peerOf(1, 2), model.EventStarted, 0, 0, 1000), 0)
	r.send(saying(peerOf(1, 2), model.EventNone, 0, 10, 990), 0)
	r.expectDownloads(map[int64]int64{0: 1010})
}

func (r *siteRig) setDownPercent(percent uint16) {
	decree(r, directory.ChangeTorrent, directory.TorrentChange{InfoHash: hashOf(1), MultiplierChange: directory.MultiplierChange{DownPercent: &percent}})
}

func TestHeldBytesKeepTheMultipliersUnderWhichTheyWereAnnounced(t *testing.T) {
	const mb = 1 << 20
	r, a := newSiteRig(t), peerOf(1, 1)
	r.setDownPercent(0)
	r.send(saying(a, model.EventStarted, 0, 0, 1000*mb), 0)
	r.pass(usualIntervalMs)
	r.send(saying(a, model.EventNone, 0, 100*mb, 900*mb), 0)
	r.pass(usualIntervalMs / 2)
	// A new port without started may be a second client's, until the first has missed its turn.
	a.Addr = netip.AddrPortFrom(a.Addr.Addr(), 7000)
	r.send(saying(a, model.EventNone, 0, 400*mb, 600*mb), 0)
	r.setDownPercent(50)
	r.pass(usualIntervalMs / 2)
	r.send(saying(a, model.EventNone, 0, 420*mb, 580*mb), 0)
	r.setDownPercent(100)
	r.nowMs += usualIntervalMs / 2 // with no tick, so that it is the announce which releases them
	r.send(saying(a, model.EventNone, 0, 421*mb, 579*mb), 0)
	r.expectDownloads(map[int64]int64{0: 400 * mb, model.Million / 2: 20 * mb, model.Million: mb})
}

func TestAResentStartKeepsItsMultipliers(t *testing.T) {
	const mb = 1 << 20
	r, a := newSiteRig(t), peerOf(1, 1)
	r.setDownPercent(0)
	r.send(saying(a, model.EventStarted, 0, 0, 1000*mb), 0)
	r.pass(usualIntervalMs)
	r.send(saying(a, model.EventNone, 0, 800*mb, 200*mb), 0)
	r.pass(usualIntervalMs)
	// Its stopped and its first started were lost.
	r.send(saying(a, model.EventStarted, 0, 100*mb, 100*mb), 0)
	r.setDownPercent(100)
	r.pass(usualIntervalMs)
	r.send(saying(a, model.EventCompleted, 0, 200*mb, 0), 0)
	r.expectDownloads(map[int64]int64{0: 900 * mb, model.Million: 100 * mb})
}

func TestASlotIsATorrent(t *testing.T) {
	r := newSiteRig(t)
	expect := func(want int64) {
		t.Helper()
		for range 2 {
			if got := call(r.rig, torrent.ReadLeeching, torrent.LeechingRequest{Member: 1, InfoHash: hashOf(1)}); got != (torrent.Leeching{Torrents: want, Already: want > 0}) {
				t.Fatalf("got %+v, for %d torrents", got, want)
			}
			r.restart()
		}
	}
	for client := range 2 {
		r.mustAnnounce(new(saying(peerOf(1, client), model.EventStarted, 0, 0, 5)))
		expect(1)
	}
	r.mustAnnounce(new(saying(peerOf(1, 1), model.EventStopped, 0, 0, 5)))
	expect(1)
	r.mustAnnounce(new(saying(peerOf(1, 0), model.EventCompleted, 0, 5, 0)))
	expect(0)
}

func TestReservationsQueueInOrderAndExpire(t *testing.T) {
	r := newSiteRig(t)
	expect := func(member model.MemberID, id uint64, ahead int64) {
		t.Helper()
		if got := call(r.rig, torrent.ReserveSlot, torrent.Reservation{Member: member, ID: id}); got.Ahead != ahead {
			t.Fatalf("reservation %d has %d ahead of it, and not %d", id, got.Ahead, ahead)
		}
		r.restart()
	}
	expect(1, 1, 0)
	expect(2, 2, 0)
	expect(1, 3, 1)
	expect(1, 4, 2)
	expect(1, 1, 0)
	call(r.rig, torrent.ReleaseSlot, torrent.Reservation{Member: 1, ID: 1})
	r.pass(torrent.ReservationMs)
	expect(1, 4, 1)
	r.pass(1)
	expect(1, 4, 0)
}

func TestTheProductOfThreePercentagesReachesWindowsAndTheLedgerWhole(t *testing.T) {
	for _, percents := range [][3]uint16{{100, 50, 25}, {100, 5, 10}, {1, 1, 1}, {1000, 1000, 1000}} {
		r := newSiteRig(t)
		decree(r, directory.ChangeRules, directory.RulesChange{MultiplierChange: directory.MultiplierChange{DownPercent: &percents[0]}})
		r.changeMember(directory.MemberChange{ID: 1, MultiplierChange: directory.MultiplierChange{DownPercent: &percents[1]}})
		r.setDownPercent(percents[2])
		r.send(saying(peerOf(1, 1), model.EventStarted, 0, 0, 1000), 0)
		r.send(saying(peerOf(1, 1), model.EventNone, 0, 10, 990), 0)
		r.expectDownloads(map[int64]int64{int64(percents[0]) * int64(percents[1]) * int64(percents[2]): 10})
	}
}
