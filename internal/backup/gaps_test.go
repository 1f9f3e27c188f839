package backup

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

func (m machines) pairsOf(t *testing.T, l fsm.Layout, member model.MemberID) (sinceMs, claimed int64) {
	page, err := ledger.ListPairs.Call(m, l.MemberGroup(member), &ledger.Pair{Member: member})
	must(t, err)
	for _, sum := range page.Sums {
		claimed += sum.Totals.Claimed
	}
	return page.SinceMs, claimed
}

func TestTotalsByTorrentBeginAnewOnlyWhereARestoreHasLostTheirRows(t *testing.T) {
	t.Parallel()
	a, damaged := aged{newSplitting(t, 1)}, layout.MemberGroups()[0]
	a.idle = true
	must(t, directory.ChangeRules.Do(a, a.act(), &directory.RulesChange{Level2Rules: directory.Level2Rules{TransferFeed: new(true)}}))
	for _, shard := range shardsInOrder(layout) {
		must(t, pipeline.SetPolicy(a, shard, new(a.directory().Policy())))
	}
	for range 2 { // before the base, and after it
		for member := 1; member <= members; member++ {
			a.upload(member, 100)
			must(t, a.groups[shardOf(member)].courier.Drain())
		}
		must(t, a.follow(4))
	}
	reader, lost := a.sound(), a.machines()
	must(t, a.store.Delete(t.Context(), reader.Bases[0].Copy(damaged).History[0].Name))
	point, err := Find(t.Context(), reader, Moment{})
	must(t, err)
	defer point.Close()
	a.nowMs += 60_000
	for _, to := range []fsm.Layout{layout, {TorrentShards: 6, MemberShards: 4}} {
		m, counters := a.founded(&point.Manifest, point, to), a.counters
		for range 2 {
			for member := range counters {
				counters[member] += 30
			}
			m.uploadAll(t, to, &counters)
			m.atMs += 1000
		}
		for member := model.MemberID(1); member <= members; member++ {
			wantSinceMs, want := lost.pairsOf(t, layout, member)
			if layout.MemberGroup(member) == damaged {
				wantSinceMs, want = a.nowMs, 0 // later than all that a reader can have from the lost cluster
			}
			if sinceMs, claimed := m.pairsOf(t, to, member); sinceMs != wantSinceMs || claimed != want+60 {
				t.Errorf("with %+v, member %d has %d bytes since %d, in place of %d since %d", to, member, claimed, sinceMs, want+60, wantSinceMs)
			}
		}
	}
}
