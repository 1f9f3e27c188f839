package backup

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// verdictsOnceFinal lets a member's windows become final, and counts its verdicts.
func (b *busy) verdictsOnceFinal(member model.MemberID) uint32 {
	shard := shardOf(int(member))
	for range 300 {
		b.last.AtMs += 1000
		_, err := torrent.Tick.Call(b, shard, new(torrent.TickRequest))
		must(b.t, err)
		must(b.t, (&pipeline.Finalizer{Caller: b, Layout: layout, Shard: shard}).Run())
	}
	b.deliver(shard)
	account, err := ledger.GetMember.Call(b, layout.MemberGroup(member), &member)
	must(b.t, err)
	return account.Last.Verdicts()
}

// The torrent shard's copy ends while two members' windows are open, and only the first's shard has gone on to a verdict.
func TestSalvageJudgesEachWindowOnce(t *testing.T) {
	for name, losesHistory := range map[string]bool{"with its history": false, "without": true} {
		t.Run(name, func(t *testing.T) { salvageBesideAVerdict(t, losesHistory) })
	}
}

func salvageBesideAVerdict(t *testing.T, losesHistory bool) {
	store, err := archive.Open(vfs.NewMem(), "a", slog.New(slog.DiscardHandler), archive.Serving)
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	b, s := newBusy(t, 0), &salvage{layout: layout, copies: map[fsm.Group]*groupCopy{}}
	for _, group := range groupsInOrder(layout) {
		history, err := store.Group(group)
		must(t, err)
		if group.Kind() == fsm.KindMember {
			history.Enter(1)
			b.stateMachines[group] = ledger.New(group, layout, model.DefaultPolicy(60_000, 60_000), history)
		}
		s.copies[group] = &groupCopy{group: group, log: new(replica.Kept), stateMachine: b.stateMachines[group], stored: history, recent: history}
	}
	shard, other := shardOf(1), 2
	for shardOf(other) != shard || layout.MemberGroup(model.MemberID(other)) == layout.MemberGroup(1) {
		other++
	}
	for _, rise := range []int64{0, 1 << 30} {
		b.announce(1, rise)
		b.announce(other, rise)
	}
	behind := map[fsm.Group][]byte{}
	for _, group := range []fsm.Group{shard, layout.MemberGroup(model.MemberID(other))} {
		behind[group] = b.stateMachines[group].Snapshot(nil)
	}
	for range 40 { // so that the first verdict is in the archive
		b.verdictsOnceFinal(1)
		b.announce(1, 1<<20)
	}
	want := map[model.MemberID]uint32{1: b.verdictsOnceFinal(1), model.MemberID(other): b.verdictsOnceFinal(model.MemberID(other))}
	for group, snapshot := range behind {
		must(t, b.stateMachines[group].Restore(snapshot))
	}
	if c := s.copies[layout.MemberGroup(1)]; losesHistory {
		must(t, c.stored.Clear())
		c.lacks, c.log.Snapshot = fsm.ErrDamaged, b.last
	}
	_, err = s.replay()
	must(t, err)
	must(t, b.stateMachines[shard].Restore(b.stateMachines[shard].Snapshot(nil)))
	for member, before := range want {
		if after := b.verdictsOnceFinal(member); after != before || before == 0 {
			t.Errorf("member %d had %d verdicts, and has %d for the same upload", member, before, after)
		}
	}
}
