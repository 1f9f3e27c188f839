package pipeline_test

import (
	"errors"
	"math"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

// soleShard reaches one member shard, whatever group is named.
type soleShard struct{ *ledger.Shard }

func (s soleShard) Propose(_ fsm.Group, command []byte) ([]byte, error) {
	return s.Apply(fsm.Stamp{AtMs: 1}, command, true), nil
}

func (s soleShard) Query(_ fsm.Group, query []byte) ([]byte, error) { return s.Shard.Query(query), nil }

func TestABacklogDoesNotOvertakeThePolicy(t *testing.T) {
	layout, policy := fsm.Layout{TorrentShards: 1, MemberShards: 1}, model.DefaultPolicy(60_000, 60_000)
	group := layout.MemberGroups()[0]
	policy.Enforcement = model.EnforceObserve
	shard := soleShard{ledger.New(group, layout, policy, new(fsm.MemoryArchive))}
	// The shard was down when this changed.
	policy.Enforcement, policy.Revision = model.EnforceHold, policy.Revision+1
	courier := pipeline.Courier{Caller: shard, Shard: layout.TorrentGroups()[0]}
	courier.BringPolicy(layout, func() model.Policy { return policy })
	_, err := courier.Deliver(&outbox.Delivery{Destination: group, Batch: outbox.Batch{
		Source: courier.Shard, Seq: 1, Usage: []outbox.Usage{{Member: 1, Uploaded: 1 << 30}},
		Findings: []evidence.Finding{{Version: evidence.Version2, Member: 1, Claimed: 1 << 30, Weighted: 1 << 30}},
	}})
	err = errors.Join(err, (&pipeline.Sequencer{Caller: shard, Shard: group}).Run(math.MaxInt64))
	account, _ := ledger.GetMember.Call(shard, group, new(model.MemberID(1)))
	if err != nil || account.JudgedHeld() != 1<<30 {
		t.Errorf("of an invented GiB, %d bytes are credited and %d held (%v)", account.Credited, account.JudgedHeld(), err)
	}
}
