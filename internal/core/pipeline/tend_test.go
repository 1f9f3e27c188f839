package pipeline

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

var layout = fsm.Layout{TorrentShards: 3, MemberShards: 1}

// keeper hosts one member shard, and notes what the torrent shards are told to keep.
type keeper struct {
	ledger fsm.StateMachine
	kept   map[model.InfoHash]fsm.Group
	calls  int
}

func (k *keeper) Query(_ fsm.Group, query []byte) ([]byte, error) {
	return k.ledger.Query(query), nil
}

func (k *keeper) Propose(group fsm.Group, command []byte) ([]byte, error) {
	k.calls++
	if group.Kind() == fsm.KindMember {
		return bytes.Clone(k.ledger.Apply(fsm.Stamp{AtMs: 1}, command, true)), nil
	}
	var ids torrent.WindowIDs
	err := codec.Decode(command[1:], &ids)
	for _, id := range ids {
		k.kept[id.InfoHash] = group
	}
	return []byte{fsm.ReplyOK}, err
}

// A node spreads the policy between calls of Tend. In a spike of convictions the
// pause switch must not wait until all their windows are kept.
func TestTendIsShortAfterAConviction(t *testing.T) {
	const windows, callsMax = 20_000, 50
	shard := layout.MemberGroups()[0]
	k := &keeper{
		ledger: ledger.New(shard, layout, model.FirstLevelPolicy(60_000, 60_000), new(fsm.MemoryArchive)),
		kept:   map[model.InfoHash]fsm.Group{},
	}
	batch := outbox.Batch{Seq: 1, Usage: []outbox.Usage{{Member: 1, Uploaded: windows << 23}}}
	for i := range windows {
		finding := evidence.Finding{Member: 1, Claimed: 1 << 23, Samples: []evidence.Sample{{
			Test: evidence.TestClosed, Adverse: true, Host: model.HostID(1 + i%2), Shown: true, ShownPercent: 25, Excess: 1 << 23,
		}}}
		binary.BigEndian.PutUint64(finding.InfoHash[:], uint64(i))
		batch.Findings = append(batch.Findings, finding)
	}
	_, err := ledger.Deliver.Call(k, shard, &batch)
	if account, _ := ledger.GetMember.Call(k, shard, new(model.MemberID(1))); err != nil || account.Standing != judge.Convicted {
		t.Fatalf("standing %v, error %v", account.Standing, err)
	}
	for k.calls > 0 {
		k.calls = 0
		if err := Tend(k, layout, shard); err != nil || k.calls > callsMax {
			t.Fatalf("one call made %d commands, error %v", k.calls, err)
		}
	}
	for _, finding := range batch.Findings {
		if k.kept[finding.InfoHash] != layout.TorrentGroup(finding.InfoHash) {
			t.Fatalf("the window of %v is not kept in its shard", finding.InfoHash)
		}
	}
}
