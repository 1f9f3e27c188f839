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
)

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

// Each of a dozen clients restarts again and again, and any earlier request may be replayed.
func TestRestartsFarPastTheQuotaCountOnce(t *testing.T) {
	for name, c := range map[string]struct {
		ids, share      int
		echoes, numbers bool
		exact           bool
	}{
		"deaf":                           {ids: 3000, share: 100, exact: true},
		"numbered":                       {ids: 3000, share: 100, numbers: true, exact: true},
		"echoing, past the swarm's tags": {ids: 6000, share: 100, echoes: true, exact: true},
		"deaf, past the swarm's tags":    {ids: 6000, share: 100},
	} {
		t.Run(name, func(t *testing.T) {
			r, random := newQuotaRig(t, c.share), rand.New(rand.NewPCG(1, 1))
			clients := make([]*model.Announce, 12)
			var sent []model.Announce
			var want, got int64
			for ids := 0; ids < c.ids; r.nowMs += 5 {
				i := random.IntN(len(clients))
				a := clients[i]
				if a == nil || a.Event == model.EventStopped {
					ids++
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
					if _, err := r.announce(&sent[max(0, len(sent)-1-random.IntN(2000))]); err != nil && !(c.numbers && isRefusal(err, fsm.Invalid)) {
						t.Fatal(err)
					}
				}
				if got += r.totals().uploaded; len(sent)%1000 == 0 {
					r.reload()
				}
			}
			if got > want || c.exact && got != want {
				t.Errorf("counted %d bytes of %d", got, want)
			}
			if records := call(r, torrent.ReadStats, codec.Empty{}).PeerRecords; records > int64(1+c.share) {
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
	r.mustAnnounce(launch(1, 1, 2))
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
	if got := r.totals().uploaded; got != 1200 {
		t.Errorf("counted %d bytes, want all but the 100 before its return", got)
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
