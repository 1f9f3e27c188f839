package pipeline

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// pair hosts a torrent shard and a member shard that can be down.
type pair struct {
	shards     map[fsm.Kind]fsm.StateMachine
	nowMs      int64
	ledgerDown bool
	// inRow counts the commands to the member shard since the torrent shard's last, and longestRow is the most.
	inRow, longestRow int
}

func (p *pair) Query(group fsm.Group, query []byte) ([]byte, error) {
	if p.ledgerDown && group.Kind() == fsm.KindMember {
		return nil, fsm.ErrUnavailable
	}
	return p.shards[group.Kind()].Query(query), nil
}

func (p *pair) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if p.ledgerDown && group.Kind() == fsm.KindMember {
		return nil, fsm.ErrUnavailable
	}
	if p.inRow++; group.Kind() != fsm.KindMember {
		p.inRow = 0
	}
	p.longestRow = max(p.longestRow, p.inRow)
	return bytes.Clone(p.shards[group.Kind()].Apply(fsm.Stamp{AtMs: p.nowMs}, command, true)), nil
}

func TestFindingsForAShardThatIsDownLeaveMemoryAndAllArrive(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if row := spillAndDeliver(t).longestRow; row < outbox.SpillFindingsMin/outbox.BatchFindingsMax {
		t.Errorf("at most %d spilled batches were delivered without a Cut between them", row)
	}
}

// spillAndDeliver has the member shard down twice, for 30 windows each time. Every round
// has a new courier and a restored torrent shard, as after a change of leader.
func spillAndDeliver(t *testing.T) *pair {
	const members, periodMs, rounds, trading = outbox.SpillFindingsMin / 3, 60_000, 74, 70
	source, destination := layout.TorrentGroup(model.InfoHash{}), layout.MemberGroups()[0]
	p := &pair{shards: map[fsm.Kind]fsm.StateMachine{}, nowMs: model.DayMs}
	for _, group := range []fsm.Group{source, destination} {
		p.shards[group.Kind()] = StateMachines(layout, model.DefaultPolicy(periodMs, periodMs))(group, new(fsm.MemoryArchive))
	}
	shard := p.shards[fsm.KindTorrent]
	for round := range int64(rounds) {
		p.nowMs, p.ledgerDown = p.nowMs+periodMs, round%35 >= 5
		_, err := torrent.Tick.Call(p, source, &torrent.TickRequest{Served: true})
		for member := model.MemberID(1); member <= members && round < trading; member++ {
			a := model.Announce{Member: member, Uploaded: round << 20, Downloaded: round << 20, Left: (rounds - round) << 20}
			shard.Apply(fsm.Stamp{AtMs: p.nowMs}, torrent.AppendAnnounce(nil, &a), false)
		}
		if err = errors.Join(err, shard.Restore(shard.Snapshot(nil))); err != nil {
			t.Fatal(err)
		}
		var waitedMs int64
		finalizer := Finalizer{Caller: p, Layout: layout, Shard: source, Outages: &Outages{NowMs: func() int64 { return waitedMs }}}
		for ; waitedMs <= priorsWaitMs; waitedMs += priorsWaitMs { // the second run goes on without the priors
			if err := finalizer.Run(); err != nil && (!p.ledgerDown || !errors.Is(err, fsm.ErrUnavailable)) {
				t.Fatal(err)
			}
		}
		if err := (&Courier{Caller: p, Shard: source}).Drain(); (err != nil) != p.ledgerDown {
			t.Fatalf("round %d: %v", round, err)
		}
		if gauges, err := torrent.ReadStats.Call(p, source, &codec.Empty{}); err != nil || gauges.OutboxItems > 2*outbox.SpillFindingsMin {
			t.Fatalf("round %d: %d items are in memory, %v", round, gauges.OutboxItems, err)
		}
	}
	for member := model.MemberID(1); member <= members; member++ {
		a, err := ledger.GetMember.Call(p, destination, &member)
		if want := int64(trading-1) << 20; err != nil || a.Claimed != want || a.Judged != want || a.Last.Verdicts() != trading-1 {
			t.Fatalf("member %d claimed %d, and has %d verdicts on %d, %v", member, a.Claimed, a.Last.Verdicts(), a.Judged, err)
		}
	}
	return p
}
