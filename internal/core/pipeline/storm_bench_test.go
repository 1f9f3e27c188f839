package pipeline

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// replicated also applies the torrent shard's commands to a follower, and counts what that takes.
type replicated struct {
	*community
	follower fsm.StateMachine
	followed time.Duration
	logged   int
}

func (r *replicated) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if began := time.Now(); group.Kind() == fsm.KindTorrent {
		r.follower.Apply(fsm.Stamp{AtMs: r.nowMs}, command, false)
		r.followed, r.logged = r.followed+time.Since(began), r.logged+len(command)
	}
	return r.community.Propose(group, command)
}

func newReplicated(tb testing.TB, followers fsm.Archive) *replicated {
	p := newCommunity(tb, 0)
	policy := model.DefaultPolicy(communityPeriodMs, communityPeriodMs)
	r := &replicated{community: p, follower: torrent.New(p.courier.Shard, communityLayout, policy, followers)}
	p.courier.Caller = r
	return r
}

// round lets a period pass, and has so many peers announce.
func (r *replicated) round(peers int, announce func(peer int) model.Announce) {
	r.nowMs += communityPeriodMs
	if _, err := torrent.Tick.Call(r, r.courier.Shard, &torrent.TickRequest{Served: true}); err != nil {
		r.Fatal(err)
	}
	for peer := range peers {
		_, _ = r.Propose(r.courier.Shard, torrent.AppendAnnounce(nil, new(announce(peer)))) // it cannot fail in memory
	}
}

// BenchmarkStormWindow reports what it costs a leader and a follower to finalize a window of 200,000 members that have records.
func BenchmarkStormWindow(b *testing.B) {
	for b.Loop() {
		r := newReplicated(b, new(fsm.MemoryArchive))
		for round := range int64(5) {
			r.round(200_000, func(peer int) model.Announce {
				a := model.Announce{Member: model.MemberID(1 + peer), Uploaded: round << 28, Downloaded: round << 28, Left: (9 - round) << 28}
				a.Terms.Size, a.Terms.UpPercent, a.Terms.DownPercent = 9<<28, 100, 100
				return a
			})
			began := time.Now()
			r.followed, r.logged = 0, 0
			if err := (&Finalizer{Caller: r, Layout: communityLayout, Shard: r.courier.Shard}).Run(); err != nil {
				b.Fatal(err)
			}
			b.ReportMetric((time.Since(began)-r.followed).Seconds()*1000, "leader-ms")
			b.ReportMetric(r.followed.Seconds()*1000, "follower-ms")
			b.ReportMetric(float64(r.logged)/1e6, "logged-MB")
			r.finalizeWith(r)
		}
	}
}

// BenchmarkGaugesOfDueWindows is what a scrape of the metrics costs a shard that has 50,000 windows due.
func BenchmarkGaugesOfDueWindows(b *testing.B) {
	r := newReplicated(b, new(fsm.MemoryArchive))
	for round := range int64(4) {
		r.round(50_000, func(peer int) model.Announce {
			return model.Announce{Member: 1 + model.MemberID(peer), InfoHash: model.InfoHash{byte(peer), byte(peer >> 8)}, Uploaded: round << 20}
		})
	}
	for b.Loop() {
		if gauges, err := torrent.ReadGauges.Call(r, r.courier.Shard, &codec.Empty{}); err != nil || gauges.FinalizationLagMs == 0 {
			b.Fatalf("%+v, %v", gauges, err)
		}
	}
}
