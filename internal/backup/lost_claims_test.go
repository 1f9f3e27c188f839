package backup

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// serve runs a restored cluster's workers for some steps of time.
func (m *machines) serve(t *testing.T, l fsm.Layout, steps int, stepMs int64) {
	for range steps {
		m.atMs += stepMs
		for _, shard := range l.TorrentGroups() {
			_, err := torrent.Tick.Call(m, shard, &torrent.TickRequest{Served: true})
			must(t, err)
			must(t, (&pipeline.Finalizer{Caller: m, Layout: l, Shard: shard}).Run())
			must(t, (&pipeline.Courier{Caller: m, Shard: shard}).Drain())
		}
		for _, shard := range l.MemberGroups() {
			must(t, pipeline.Housekeeper{Caller: m, Layout: l.Fixed()}.Tend(shard))
		}
	}
}

// In one history the torrent shards' disk stops early, and in the other it has usage that it has yet to deliver.
func TestASalvageLeavesNoUploadPendingAndJudgesNoneTwice(t *testing.T) {
	t.Parallel()
	for _, lost := range []int64{0, 500} {
		s := newSplitting(t, 1)
		uploadAll := func(bytes int64, deliver bool) instant {
			for member := 1; member <= members; member++ {
				if s.upload(member, bytes); deliver {
					must(t, s.groups[shardOf(member)].courier.Drain())
				}
			}
			return s.instant()
		}
		uploadAll(1000, true)
		stopped := uploadAll(70, false)
		end := stopped
		if lost > 0 {
			end = uploadAll(lost, true)
		}
		file := s.salvagedFrom(stopped, end, end)
		source, err := file.movingIn()
		must(t, err)
		for _, to := range []fsm.Layout{layout, {TorrentShards: 6, MemberShards: 4}} {
			m, counters := aged{s}.founded(&file.Manifest, source, to), s.counters
			m.atMs += 600_000
			for range 2 { // The clients run on, before anything is delivered or judged.
				m.uploadAll(t, to, &counters)
				for member := range counters {
					counters[member] += 3
				}
			}
			m.serve(t, to, 10, 60_000)
			m.serve(t, to, 40, new(model.DefaultPolicy(60_000, 60_000)).HorizonMs()/10)
			for member := model.MemberID(1); member <= members; member++ {
				account, err := ledger.GetMember.Call(m, to.MemberGroup(member), &member)
				must(t, err)
				history, err := ledger.History.Call(m, to.MemberGroup(member), &ledger.HistoryRequest{Member: member})
				must(t, err)
				var salvaged int64
				for _, step := range history.Steps {
					if step.Kind == ledger.StepSalvaged {
						salvaged += step.Finding.Claimed
					}
				}
				if account.Claimed != 1073+lost || account.Pending() != 0 || salvaged != lost {
					t.Errorf("with %d lost and %+v, member %d has claimed %d, of which %d are pending and %d were held as lost",
						lost, to, member, account.Claimed, account.Pending(), salvaged)
				}
			}
		}
	}
}
