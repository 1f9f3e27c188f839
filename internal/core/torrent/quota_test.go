package torrent_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// newQuotaRig hosts one shard of so many that a member's share of the quota is small.
func newQuotaRig(t *testing.T, share int) *rig { return newQuotaRigAt(t, model.LevelMax, share) }

func newQuotaRigAt(t *testing.T, level model.Level, share int) *rig {
	r := newRigAt(t, level, usualIntervalMs)
	r.shard = torrent.New(group, layout, r.policy, &r.archive)
	r.shard.ShareQuota(torrent.SpareRecordsMax / share)
	r.pass(0)
	return r
}

func TestOneMembersPeersAreBounded(t *testing.T) {
	const share = 4000
	r, a := newQuotaRig(t, share), seeder(1, 1)
	for i := range torrent.RecordsPerMemberMax + 100 {
		a.PeerID, a.Addr = model.PeerID(hashOf(i)), addrOf(i)
		r.nowMs++
		if reply := r.mustAnnounce(a); reply.Seeders != min(int64(i+1), r.policy.PeersPerMember) {
			t.Fatalf("%d seeders after %d peers", reply.Seeders, i+1)
		}
	}
	records, inSwarm := call(r, torrent.ReadStats, codec.Empty{}).PeerRecords, r.shard.RecordsInSwarm(a.InfoHash, a.Member)
	if records != 1+share*3/4 || int64(inSwarm) != r.policy.PeersPerMember+torrent.UnlistedPerMemberMax {
		t.Errorf("%d records, of which %d are in the swarm", records, inSwarm)
	}
	a.PeerID, a.Addr, a.Event, a.Uploaded = model.PeerID(hashOf(1000)), addrOf(1000), model.EventNone, 5
	r.mustAnnounce(a)
	if uploaded := r.totals().uploaded; uploaded != 5 {
		t.Errorf("an unlisted peer's claim came out as %d", uploaded)
	}
}

// Restarts cannot use up the part of the quota that a second client needs.
func TestTwoClientsPastTheQuotaLoseNoByte(t *testing.T) {
	const share, torrents, restarts, rounds = 1000, 125, 20, 3
	r := newQuotaRig(t, share)
	announceAll := func(id, client int, event model.Event, uploaded int64) {
		r.pass(60_000)
		for n := range torrents {
			a := seeder(n, 1)
			a.PeerID, a.Addr, a.Event, a.Uploaded = model.PeerID(hashOf(id)), addrOf(client), event, uploaded
			r.mustAnnounce(a)
		}
	}
	for id := range restarts + 1 {
		announceAll(id, 1, model.EventStarted, 0)
	}
	announceAll(-1, 2, model.EventStarted, 0)
	for round := range int64(rounds) {
		announceAll(restarts, 1, model.EventNone, round+1)
		announceAll(-1, 2, model.EventNone, round+1)
	}
	if uploaded := r.totals().uploaded; uploaded != 2*rounds*torrents {
		t.Errorf("counted %d bytes, want %d", uploaded, 2*rounds*torrents)
	}
}

func TestATorrentsTotalsOutlastItsSwarms(t *testing.T) {
	r, hash := newRig(t, usualIntervalMs), hashOf(1)
	for swarms := range int64(2) {
		a := seeder(1, 1)
		a.Left = 1
		r.mustAnnounce(a)
		a.Event, a.Left, a.Downloaded = model.EventCompleted, 0, 1
		r.mustAnnounce(a)
		r.pass(60_000)
		a.Event = model.EventStopped
		r.mustAnnounce(a)
		for range 10 {
			r.pass(model.DayMs)
			r.finalize()
		}
		r.restart()
		page := call(r, torrent.Peers, torrent.PeersRequest{InfoHash: &hash})
		if live := call(r, torrent.ReadStats, codec.Empty{}).Torrents; live != 0 || page.SeededMs != (swarms+1)*60_000 || page.Counts.Snatches != swarms+1 {
			t.Errorf("%d live swarms, and after %d: %+v", live, swarms+1, page)
		}
	}
	call(r, torrent.DeleteTorrent, hash)
	if page := call(r, torrent.Peers, torrent.PeersRequest{InfoHash: &hash}); page.SeededMs != 0 || page.Counts.Snatches != 0 {
		t.Errorf("a deleted torrent has %+v", page)
	}
}

func TestOneMemberCannotUseUpAnothersQuota(t *testing.T) {
	const share, neighbour, ids = 1000, 1 + 1<<14, 100
	r := newQuotaRig(t, share)
	restart := func(member, times int) {
		for id := range times {
			a := seeder(member, member)
			a.PeerID = model.PeerID(hashOf(id))
			r.mustAnnounce(a)
		}
		if err := r.shard.Restore(r.shard.Snapshot(nil)); err != nil {
			t.Fatal(err)
		}
	}
	restart(1, 2*share)
	restart(1, 3*share)
	before := call(r, torrent.ReadStats, codec.Empty{}).PeerRecords
	restart(neighbour, ids)
	if records := call(r, torrent.ReadStats, codec.Empty{}).PeerRecords - before; before > share || records != ids {
		t.Errorf("one member has %d records, and the other %d for %d peer ids", before, records, ids)
	}
}

func isRefusal(err error, kind fsm.RefusalKind) bool {
	refusal, refused := errors.AsType[*fsm.Refusal](err)
	return refused && refusal.Kind == kind
}

// reload is restart for a shard of any layout.
func (r *rig) reload() {
	if err := r.shard.Restore(r.shard.Snapshot(nil)); err != nil {
		r.Fatal(err)
	}
}

// launch returns the start of one of member 1's clients on a torrent, under a peer id.
func launch(torrentNumber, client, id int) *model.Announce {
	a := seeder(torrentNumber, 1)
	a.PeerID, a.Addr, a.Key = model.PeerID(fmt.Appendf(nil, "-qB4520-%012d", id)), addrOf(client), uint64(2*id+1)
	return a
}

func TestLiveClientsPastTheQuotaAreRefusedAndTheOthersLoseNothing(t *testing.T) {
	const share, torrents = 1000, 100
	r := newQuotaRig(t, share)
	var admitted []*model.Announce
	for client := range 40 {
		for n := range torrents {
			a := launch(n, client, client)
			if _, err := r.announce(a); err == nil {
				admitted = append(admitted, a)
			} else if !isRefusal(err, fsm.Forbidden) {
				t.Fatal(err)
			}
		}
	}
	if stats := call(r, torrent.ReadStats, codec.Empty{}); stats.PeerRecords != torrents+share || stats.Seeders != torrents+share {
		t.Errorf("%d records, of which %d are listed", stats.PeerRecords, stats.Seeders)
	}
	r.mustAnnounce(launch(torrents, 1, 1)) // the first on a torrent is outside the quota
	r.mustAnnounce(launch(1, 1, 99))       // and a restart takes the place of its earlier life
	for _, a := range admitted[:torrents] {
		a.Event, a.Uploaded = model.EventNone, 1
		r.mustAnnounce(a)
	}
	if got := r.totals().uploaded; got != torrents {
		t.Errorf("counted %d bytes of %d", got, torrents)
	}
}

// Each client restarts again and again, and any earlier request may be replayed.
func TestRestartsFarPastTheQuotaCountOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, c := range map[string]struct {
		clients, ids, share int
		echoes, numbers     bool
		switchAt            int // the id before which level 3 ends
	}{
		"deaf":                        {clients: 12, ids: 6000, share: 100},
		"numbered":                    {clients: 12, ids: 3000, share: 100, numbers: true},
		"echoing":                     {clients: 12, ids: 6000, share: 100, echoes: true},
		"more than are listed":        {clients: 100, ids: 3000, share: 1000},
		"for long":                    {clients: 12, ids: 40_000, share: 1000},
		"deaf, across the switch":     {clients: 12, ids: 3000, share: 100, switchAt: 2000},
		"numbered, across the switch": {clients: 12, ids: 3000, share: 100, switchAt: 2000, numbers: true},
		"echoing, across the switch":  {clients: 12, ids: 3000, share: 100, switchAt: 2000, echoes: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recordsMax := int64(1 + c.share)
			r, random := newQuotaRig(t, c.share), rand.New(rand.NewPCG(1, 1))
			if c.switchAt != 0 {
				r = newQuotaRigAt(t, model.Level3, c.share)
			}
			clients := make([]*model.Announce, c.clients)
			var sent []model.Announce
			var want, got int64
			for ids := 0; ids < c.ids; r.nowMs += 5 {
				i := random.IntN(len(clients))
				a := clients[i]
				if a == nil || a.Event == model.EventStopped {
					if ids++; ids == c.switchAt {
						recordsMax = call(r, torrent.ReadStats, codec.Empty{}).PeerRecords // level 3 has gone past the share
						r.policy.Raise(model.Level4)
						call(r, torrent.SetPolicy, r.policy)
					}
					a = launch(1, i, ids)
					clients[i] = a
				} else {
					rise := 1 + random.Int64N(1<<20)
					a.Uploaded, want = a.Uploaded+rise, want+rise
					a.Event = []model.Event{model.EventNone, model.EventStopped}[random.IntN(2)]
				}
				if c.numbers {
					a.Seq++
				}
				if sent = append(sent, *a); c.echoes {
					r.echo(a)
				} else {
					r.mustAnnounce(a)
				}
				if random.IntN(4) == 0 {
					if _, err := r.announce(&sent[max(0, len(sent)-1-random.IntN(2000))]); err != nil && (!c.numbers || !isRefusal(err, fsm.Invalid)) {
						t.Fatal(err)
					}
				}
				if got += r.totals().uploaded; len(sent)%1000 == 0 {
					r.reload()
					r.shard.ShareQuota(torrent.SpareRecordsMax / c.share) // which a snapshot of level 3 lacks
				}
			}
			if got != want {
				t.Errorf("counted %d bytes of %d", got, want)
			}
			if records := call(r, torrent.ReadStats, codec.Empty{}).PeerRecords; records > recordsMax {
				t.Errorf("there are %d records", records)
			}
		})
	}
}

// forgetful returns a shard that has forgotten the record of a client, after that had uploaded 1000 bytes.
func forgetful(t *testing.T) (*rig, *model.Announce) {
	r := newQuotaRig(t, 8)
	for id := 100; id < 120; id++ {
		r.mustAnnounce(launch(1, 1, id))
	}
	a := launch(1, 1, 1)
	r.echo(a)
	a.Event, a.Uploaded = model.EventNone, 1000
	r.echo(a)
	r.pass(usualIntervalMs)
	for id := 1000; id < 1500; id++ { // more than are parked
		r.mustAnnounce(launch(1, 1, id))
	}
	r.reload()
	return r, a
}

func TestAForgottenClientCountsFromItsNextReceipt(t *testing.T) {
	r, a := forgetful(t)
	for _, a.Uploaded = range []int64{1100, 1200, 1300} {
		r.pass(usualIntervalMs)
		r.mustAnnounce(launch(1, 1, 1)) // a replay of its start
		r.pass(usualIntervalMs / 2)
		r.echo(a)
	}
	if got := r.totals().uploaded; got != 1300 {
		t.Errorf("counted %d bytes of 1300", got)
	}
}

func TestAForgottenClientIsChargedForItsDownload(t *testing.T) {
	r, a := forgetful(t)
	for _, a.Downloaded = range []int64{100, 300, 600} {
		r.pass(usualIntervalMs)
		a.Left = 1000 - a.Downloaded
		r.echo(a)
	}
	if got := r.totals().downloaded; got != 600 {
		t.Errorf("counted %d bytes of 600", got)
	}
}

// Past its tags a swarm cannot tell a new client from a replay, so it counts only from a receipt.
func TestPastTheSwarmsTagsNoReplayCounts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const ids = 66_000
	r := newQuotaRig(t, 8)
	for id := range ids {
		a := launch(1, 1, id)
		r.nowMs++
		r.echo(a)
		a.Event, a.Uploaded = model.EventStopped, 10
		r.echo(a)
	}
	for id := 0; id < ids; id += 50 {
		a := launch(1, 1, id)
		r.mustAnnounce(a)
		a.Event, a.Uploaded = model.EventStopped, 10
		r.mustAnnounce(a)
	}
	if got := r.totals().uploaded; got != 10*ids {
		t.Errorf("counted %d bytes of %d", got, 10*ids)
	}
}

func TestWhatIsLeftOfForgottenClientsExpires(t *testing.T) {
	r, _ := forgetful(t)
	for range 8 {
		r.pass(model.DayMs)
		r.finalize()
	}
	if stats := call(r, torrent.ReadStats, codec.Empty{}); stats.Torrents != 0 || stats.PeerRecords != 0 {
		t.Errorf("%d swarms and %d records are left", stats.Torrents, stats.PeerRecords)
	}
}
