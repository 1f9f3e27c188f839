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
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// verdictsOnceFinal lets a member's windows become final, and counts its verdicts.
func (b *busy) verdictsOnceFinal(member model.MemberID) uint32 {
	shard := shardOf(int(member))
	for range 600 {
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

// The torrent shard's copy ends while a window is open, and the member shard's snapshot has its verdict.
func TestKnownBugSalvageJudgesAWindowTwice(t *testing.T) {
	store, err := archive.Open(vfs.NewMem(), "a", slog.New(slog.DiscardHandler), archive.Serving)
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	b, s := newBusy(t, 0), &salvage{layout: layout, copies: map[fsm.Group]*groupCopy{}}
	b.announce(1, 0)
	b.announce(1, 1<<30)
	open := b.stateMachines[shardOf(1)].Snapshot(nil)
	before := b.verdictsOnceFinal(1)
	if before == 0 {
		t.Fatal("no window was judged")
	}
	must(t, b.stateMachines[shardOf(1)].Restore(open))
	for group, m := range b.stateMachines {
		history, err := store.Group(group)
		must(t, err)
		s.copies[group] = &groupCopy{group: group, log: new(replica.Kept), stateMachine: m, stored: history, recent: history}
	}
	_, err = s.replay()
	must(t, err)
	after := b.verdictsOnceFinal(1)
	knownbug.Expect(t, after == before, "the member had %d verdicts, and has %d for the same upload", before, after)
}

// A torrent shard's copy ends long before a member shard's log, which has the later deliveries.
func TestKnownBugSalvageLeavesOutWhatOnlyAMemberShardHolds(t *testing.T) {
	claimed := func(s *salvage) (sum int64) {
		b := s.restored(t)
		for member := model.MemberID(1); member <= members; member++ {
			account, err := ledger.GetMember.Call(b, layout.MemberGroup(member), &member)
			must(t, err)
			sum += account.Claimed
		}
		return sum
	}
	onDisk, _, _ := unevenDisk(t, 1, between(0, 0), between(10, 10))
	for _, group := range layout.MemberGroups() {
		must(t, onDisk.copies[group].apply(func(fsm.Stamp, []byte) bool { return true }))
	}
	s, _, _ := unevenDisk(t, 1, between(0, 0), between(10, 10))
	for _, group := range layout.TorrentGroups() {
		behind := s.copies[group].log
		behind.Entries, behind.Committed = nil, behind.Snapshot.Index
	}
	_, err := s.replay()
	must(t, err)
	held, kept := claimed(onDisk), claimed(s)
	knownbug.Expect(t, kept >= held, "the member shards' logs hold %d bytes of upload, and the salvage %d", held, kept)
}
