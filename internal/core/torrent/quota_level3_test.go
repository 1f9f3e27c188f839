package torrent_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// Up to feature level 3, peers past their member's quota take turns with one record.

func TestListedPeersKeepToTheQuota(t *testing.T) {
	const share, torrents = 1000, 100
	r := newQuotaRigAt(t, model.Level3, share)
	for client := range 40 {
		for n := range torrents {
			a := seeder(n, 1)
			a.PeerID, a.Addr = model.PeerID(hashOf(client)), addrOf(client)
			r.mustAnnounce(a)
		}
	}
	if stats := call(r, torrent.ReadStats, codec.Empty{}); stats.PeerRecords != torrents+share || stats.Seeders != torrents+share {
		t.Errorf("%d records, of which %d are listed", stats.PeerRecords, stats.Seeders)
	}
}

// Each client has far more peer ids than the swarm holds, and at the smaller share than its quota too.
func TestThousandsOfPeerIDsAreCountedOnce(t *testing.T) {
	const ids = 2000
	for name, life := range map[string]func(a model.Announce, i int) []model.Announce{
		"restarts on new ports": func(a model.Announce, i int) []model.Announce {
			a.Addr, a.Key = addrOf(i), uint64(2*i+1)
			stop := a
			stop.Event, stop.Uploaded = model.EventStopped, 1000
			return []model.Announce{a, stop}
		},
		"a new id for each announce": func(a model.Announce, i int) []model.Announce {
			started := a
			a.Event, a.Uploaded = model.EventNone, int64(i+1)*1000
			if i == 0 {
				return []model.Announce{started, a}
			}
			return []model.Announce{a}
		},
	} {
		for _, share := range []int{500, 40_000} {
			t.Run(name, func(t *testing.T) {
				r := newQuotaRigAt(t, model.Level3, share)
				var sent []model.Announce
				for i := range ids {
					a := seeder(1, 1)
					a.PeerID = model.PeerID(hashOf(i))
					r.pass(1000)
					for _, a := range life(*a, i) {
						sent = append(sent, a)
						r.mustAnnounce(&a)
					}
				}
				first := r.totals().uploaded
				r.restart()
				for i := range 2 * len(sent) {
					r.nowMs++
					r.mustAnnounce(&sent[i%len(sent)])
				}
				if again := r.totals().uploaded; first != 1000*ids || again != 0 {
					t.Errorf("with a share of %d, counted %d bytes and %d of replays, want %d and none", share, first, again, 1000*ids)
				}
				if inSwarm := int64(r.shard.RecordsInSwarm(hashOf(1), 1)); inSwarm > 2*(r.policy.PeersPerMember+torrent.UnlistedPerMemberMax) {
					t.Errorf("%d records in the swarm", inSwarm)
				}
				r.restart()
			})
		}
	}
}

// The longer runs overflow the histories of the records that the clients take turns with.
func TestManyClientsThatTakeTurnsWithRecordsAreCountedOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, c := range map[string]struct {
		clients, ids, share int
		seq                 uint64
	}{
		"twelve": {12, 6000, 4000, 0}, "numbered": {12, 3000, 1000, 1}, "more than are listed": {100, 3000, 1000, 0},
		"with a spent quota": {12, 2000, 8, 0}, "for long": {12, 40_000, 1000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r, random := newQuotaRigAt(t, model.Level3, c.share), rand.New(rand.NewPCG(1, 1))
			clients := make([]*model.Announce, c.clients)
			var sent []model.Announce
			var want, got int64
			for ids := 0; ids < c.ids; r.nowMs += 5 {
				i := random.IntN(len(clients))
				if a := clients[i]; a == nil || a.Event == model.EventStopped {
					ids++
					a = seeder(1, 1)
					a.PeerID, a.Addr, a.Key, a.Seq = model.PeerID(hashOf(ids)), addrOf(i), uint64(2*ids+1), c.seq
					clients[i] = a
				} else {
					rise := 1 + random.Int64N(1<<20)
					a.Uploaded, a.Seq, want = a.Uploaded+rise, a.Seq+c.seq, want+rise
					a.Event = []model.Event{model.EventNone, model.EventStopped}[random.IntN(2)]
				}
				sent = append(sent, *clients[i])
				r.mustAnnounce(new(*clients[i]))
				if random.IntN(4) == 0 {
					r.mustAnnounce(new(sent[max(0, len(sent)-1-random.IntN(2000))]))
				}
				got += r.totals().uploaded
			}
			if got != want {
				t.Errorf("counted %d bytes, want %d", got, want)
			}
		})
	}
}

func TestAPeerThatLostItsRecordIsKnownUnderAnyKeyOrNumber(t *testing.T) {
	const started, none, stopped = model.EventStarted, model.EventNone, model.EventStopped
	type step struct {
		key, seq uint64
		event    model.Event
		uploaded int64
	}
	for name, c := range map[string]struct {
		steps []step
		want  int64
	}{
		"two keys":                   {[]step{{7, 0, started, 0}, {9, 0, started, 0}, {7, 0, none, 10}, {9, 0, none, 10}, {7, 0, none, 20}, {9, 0, none, 20}}, 20},
		"a replay of an earlier run": {[]step{{7, 1, started, 0}, {7, 2, stopped, 1000}, {7, 3, started, 0}, {7, 4, none, 10}, {7, 2, stopped, 1000}}, 1010},
	} {
		r, ids := newQuotaRigAt(t, model.Level3, 8), 1
		send := func(id int, s step) {
			a := seeder(1, 1)
			a.PeerID, a.Addr, a.Key, a.Seq, a.Event, a.Uploaded = model.PeerID(hashOf(id)), addrOf(id), s.key, s.seq, s.event, s.uploaded
			r.nowMs += 1000
			r.mustAnnounce(a)
		}
		for _, s := range c.steps {
			for range 20 {
				ids++
				send(ids, step{key: uint64(2*ids + 1), event: started})
			}
			send(1, s)
		}
		if got := r.totals().uploaded; got != c.want {
			t.Errorf("%s: counted %d bytes, want %d", name, got, c.want)
		}
	}
}

func TestAnEarlierRunsStragglerCountsNothingAfterTheRecordWasLost(t *testing.T) {
	r := newQuotaRigAt(t, model.Level3, 8)
	send := func(id int, key uint64, event model.Event, uploaded int64) {
		a := seeder(1, 1)
		a.PeerID, a.Addr, a.Key, a.Event, a.Uploaded = model.PeerID(hashOf(id)), addrOf(id), key, event, uploaded
		r.nowMs += 1000
		r.mustAnnounce(a)
	}
	others := func(first int) {
		for id := first; id < first+20; id++ {
			send(id, uint64(2*id+1), model.EventStarted, 0)
		}
	}
	others(100)
	send(1, 7, model.EventStarted, 0)
	send(1, 7, model.EventStopped, 1000)
	send(1, 9, model.EventStarted, 0)
	send(1, 9, model.EventNone, 10)
	others(200)
	send(1, 7, model.EventNone, 500)
	r.nowMs += usualIntervalMs
	send(1, 7, model.EventNone, 500)
	send(1, 9, model.EventNone, 20)
	if got := r.totals().uploaded; got != 1020 {
		t.Errorf("counted %d bytes, want 1020", got)
	}
}

func TestAPeerThatLostItsRecordCanRestart(t *testing.T) {
	type step struct {
		key      uint64
		event    model.Event
		uploaded int64
	}
	for name, steps := range map[string][]step{
		"under its key":   {{7, start, 0}, {7, stop, 1000}, {7, start, 0}, {7, periodic, 400}, {7, stop, 500}, {7, stop, 1000}, {7, start, 0}},
		"under a new key": {{7, start, 0}, {7, stop, 1000}, {9, start, 0}, {9, stop, 500}, {7, stop, 1000}, {9, stop, 500}},
	} {
		r, ids := newQuotaRigAt(t, model.Level3, 8), 1
		send := func(id int, s step) {
			a := seeder(1, 1)
			a.PeerID, a.Addr, a.Key, a.Event, a.Uploaded = model.PeerID(hashOf(id)), addrOf(id), s.key, s.event, s.uploaded
			r.nowMs += 1000
			r.mustAnnounce(a)
		}
		for _, s := range steps {
			for range 20 {
				ids++
				send(ids, step{key: uint64(2*ids + 1), event: start})
			}
			send(1, s)
		}
		if got := r.totals().uploaded; got != 1500 {
			t.Errorf("%s: counted %d bytes of 1500", name, got)
		}
	}
}

// The note of the first id's seq has the same 31-bit key as that of the second one's marks.
func TestNotesOfTwoPeerIDsDoNotCollidePastTheQuota(t *testing.T) {
	count := func(second int) int64 {
		r := newQuotaRigAt(t, model.Level3, 8)
		say := func(id int, seq uint64, event model.Event, uploaded int64) {
			a := seeder(1, 1)
			copy(a.PeerID[:], fmt.Sprintf("-qB4520-%012d", id))
			a.Key, a.Seq, a.Event, a.Uploaded = uint64(id), seq, event, uploaded
			r.nowMs += 1000
			r.mustAnnounce(a)
		}
		for id := range 20 {
			say(id+1, 0, start, 0)
		}
		for _, id := range []int{44312, second, 50000} {
			say(id, 1, start, 0)
			say(id, 2, periodic, 30)
			say(id, 3, stop, 100)
		}
		say(44312, 2, periodic, 30)
		return r.totals().uploaded
	}
	for _, second := range []int{46823, 46824} {
		if got := count(second); got != 300 {
			t.Errorf("counted %d of 300 beside id %d", got, second)
		}
	}
}
