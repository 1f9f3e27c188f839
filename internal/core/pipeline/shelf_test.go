package pipeline

import (
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// backlog is a pair whose outbox the test fills itself.
type backlog struct {
	pair
	*testing.T
	policy  model.Policy
	box     *outbox.Outbox
	courier Courier
}

func newBacklog(t *testing.T, findings int) *backlog {
	return newBacklogUnder(t, model.DefaultPolicy(60_000, 60_000), findings)
}

func newBacklogUnder(t *testing.T, policy model.Policy, findings int) *backlog {
	b := &backlog{T: t, pair: pair{shards: map[fsm.Kind]fsm.StateMachine{}, nowMs: model.DayMs}, policy: policy}
	for _, group := range []fsm.Group{layout.TorrentGroups()[0], layout.MemberGroups()[0]} {
		b.shards[group.Kind()] = StateMachines(layout, b.policy)(group, new(fsm.MemoryArchive))
	}
	b.box, b.courier = b.shards[fsm.KindTorrent].(*torrent.Shard).Outbox(), Courier{Caller: b, Shard: layout.TorrentGroups()[0]}
	b.courier.BringPolicy(layout, func() model.Policy { return b.policy })
	finding := &evidence.Finding{Member: 1}
	for range findings {
		b.box.AddFinding(finding)
	}
	return b
}

func (b *backlog) deliverOnce() error {
	deliveries, err := b.courier.Collect()
	if err != nil || len(deliveries) != 1 {
		b.Fatalf("%d deliveries, %v", len(deliveries), err)
	}
	cursor, err := b.courier.Deliver(&deliveries[0])
	if err == nil {
		b.courier.Confirm(cursor)
	}
	return err
}

func TestTotalsPassAnOutagesVerdicts(t *testing.T) {
	b := newBacklog(t, outbox.ShelveFindingsMin-1)
	b.ledgerDown = true
	if err := b.deliverOnce(); err == nil {
		t.Fatal("a shard that is down has taken a batch")
	}
	b.ledgerDown = false
	b.box.AddUsage(&outbox.Usage{Member: 2, Uploaded: 7})
	if err := errors.Join(b.deliverOnce(), b.deliverOnce()); err != nil {
		t.Fatal(err)
	}
	destination := layout.MemberGroups()[0]
	account, err := ledger.GetMember.Call(b, destination, new(model.MemberID(2)))
	cursor := b.shards[fsm.KindMember].(*ledger.Shard).Cursor(b.courier.Shard)
	if err != nil || account.Claimed != 7 || cursor > 9 {
		t.Errorf("after %d batches the total is %d, %v", cursor, account.Claimed, err)
	}
}

func TestAMemberShardHasNotHadAllWhileFindingsAreShelved(t *testing.T) {
	b := newBacklog(t, outbox.ShelveFindingsMin)
	shards := torrentShards{Housekeeper: Housekeeper{Caller: b, Layout: layout.Fixed()}}
	if err := b.deliverOnce(); err != nil {
		t.Fatal(err)
	}
	_, early := shards.HaveServed(0, 0, layout.MemberGroups()[0])
	err := b.courier.Drain()
	if _, late := shards.HaveServed(0, 0, layout.MemberGroups()[0]); early || !late || err != nil {
		t.Errorf("it is told %v before their delivery and %v after it, %v", early, late, err)
	}
}

func TestFindingsThatAreJudgedTooSlowlyLeaveMemory(t *testing.T) {
	const inboxFull, findings = 1 << 18, 1<<18 + 4*uncheckedMax
	b := newBacklog(t, findings)
	err := b.courier.Drain()
	turn, unread := ledger.NextTurn.Call(b, layout.MemberGroups()[0], new(codec.Empty))
	if err := errors.Join(err, unread); err != nil || turn.Full || turn.Patience.Findings > inboxFull || b.box.Items() > 0 {
		t.Errorf("the inbox has %d findings in memory, and the outbox %d items: %v", turn.Patience.Findings, b.box.Items(), err)
	}
}

func TestAtLevel6FindingsThatAreJudgedTooSlowlyStayOnTheirShelf(t *testing.T) {
	const inboxFull, findings = 1 << 18, 1<<18 + 4*uncheckedMax
	b := newBacklogUnder(t, model.SixthLevelPolicy(60_000, 60_000), findings)
	if err := b.courier.Drain(); !errors.Is(err, fsm.ErrUnavailable) {
		t.Fatalf("an inbox that is never judged has taken all, or the error is %v", err)
	}
	taken := b.shards[fsm.KindMember].(*ledger.Shard).Cursor(b.courier.Shard) * outbox.BatchFindingsMax
	if taken < inboxFull || taken > inboxFull+uncheckedMax || b.box.Items() > outbox.BatchFindingsMax {
		t.Errorf("the inbox has %d findings, and the outbox %d items", taken, b.box.Items())
	}
}
