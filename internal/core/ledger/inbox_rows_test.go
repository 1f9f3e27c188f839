package ledger

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

const tinyInbox = 64

func startWithInbox(t *testing.T, findings int) *fixture {
	f := start(t)
	f.Leader.(*Shard).inboxMax, f.Follower.(*Shard).inboxMax = findings, findings
	return f
}

// enqueueShuffled delivers the claims of three windows in any order. Half are excused, so their pay depends on their place.
func (f *fixture) enqueueShuffled(random *rand.Rand, members model.MemberID, between func()) {
	var findings []evidence.Finding
	startMs := f.finding(1, 1, 1).WindowStartMs
	for i := range 24 * int64(members) {
		claimed := (1 + random.Int64N(100)) * mebibyte
		finding := f.finding(1+model.MemberID(i)%members, claimed, claimed*random.Int64N(2))
		finding.Excused, finding.WindowStartMs = claimed-finding.Backed, startMs-random.Int64N(3)*windowMs
		finding.InfoHash = model.InfoHash{byte(random.IntN(256)), byte(i), byte(i >> 8)}
		findings = append(findings, finding)
	}
	for some := range slices.Chunk(findings, 20) {
		f.enqueue(some...)
		between()
	}
}

func (f *fixture) inboxRows() (count int) {
	_ = f.Archive.Scan([]byte{inboxPrefix}, []byte{inboxPrefix + 1}, func(_, _ []byte) bool { count++; return true })
	return count
}

func TestAFullInboxJudgesAsOneWithRoomDoes(t *testing.T) {
	const members = 15
	for seed := range uint64(4) {
		judged := func(inboxMax int) (accounts []byte, rows int) {
			f, random := startWithInbox(t, inboxMax), rand.New(rand.NewPCG(seed, 1))
			f.enqueueShuffled(random, members, func() {
				if seed%2 == 1 && random.IntN(3) == 0 && call(f, NextTurn, codec.Empty{}).Patience.Partial != nil {
					f.judgeWithoutAShard()
				}
				if turn := call(f, NextTurn, codec.Empty{}); turn.Full {
					t.Fatalf("seed %d: a turn would wait for no shard", seed)
				}
			})
			inMemory := f.Leader.(*Shard).inbox.len() - len(f.Leader.(*Shard).inbox.standIns())
			if inMemory > inboxMax+inboxMax/putOffShare {
				t.Errorf("seed %d: %d findings are in memory", seed, inMemory)
			}
			f.judgeAll()
			f.checkHistory()
			for member := range model.MemberID(members) {
				accounts = codec.Append(accounts, new(call(f, GetMember, 1+member)))
				for _, step := range call(f, History, HistoryRequest{Member: 1 + member}).Steps {
					accounts = codec.Append(accounts, &step.Finding)
				}
			}
			return accounts, f.inboxRows()
		}
		want, _ := judged(inboxFindingsMax)
		if got, rows := judged(4 * tinyInbox); !bytes.Equal(got, want) || rows == 0 {
			t.Errorf("seed %d: with %d rows, the verdicts are the same: %t", seed, rows, bytes.Equal(got, want))
		}
	}
}

func TestStoredFindingsAreSeenByRestoresAndExpireAfterTheirTurn(t *testing.T) {
	const members = 6
	f, two := startWithInbox(t, tinyInbox), fsm.Layout{TorrentShards: 1, MemberShards: 2}
	f.enqueueShuffled(rand.New(rand.NewPCG(1, 1)), members, func() {})
	if f.Leader.(*Shard).Inventory().Lacks() == nil {
		t.Error("a backup would pass without the rows")
	}
	seen := 0
	for _, part := range two.MemberGroups() {
		shard := New(group, layout, f.policy, f.Archive)
		if err := shard.Restore(f.Leader.Snapshot(nil)); err != nil {
			t.Fatal(err)
		}
		shard.Divide(part, two)
		if err := shard.EachFinding(f.Archive, func(*evidence.Finding) { seen++ }); err != nil {
			t.Fatal(err)
		}
	}
	if seen != 24*members {
		t.Errorf("the divided shards have %d findings", seen)
	}
	weeksPass := func() int {
		for range 2 {
			f.NowMs += outbox.SpillKeptMs
			f.enqueue(f.finding(1, 1, 1))
		}
		return f.inboxRows()
	}
	if stored := f.inboxRows(); weeksPass() < stored {
		t.Error("rows were deleted before their turn")
	}
	if f.judgeAll(); weeksPass() > 0 {
		t.Error("rows stay for good")
	}
}

func TestJudgingGoesOnPastRowsThatARestoreHasLost(t *testing.T) {
	f := startWithInbox(t, tinyInbox)
	f.enqueueShuffled(rand.New(rand.NewPCG(1, 1)), 6, func() {})
	f.Leader.(*Shard).archive.DeleteRange(inboxRowKey(1), inboxRowKey(2))
	f.Follower.(*Shard).archive.DeleteRange(inboxRowKey(1), inboxRowKey(2))
	f.judgeAll()
	if verdicts := f.Leader.(*Shard).verdicts; verdicts != 24*6-2 {
		t.Errorf("there are %d verdicts", verdicts)
	}
}
