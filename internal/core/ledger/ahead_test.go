package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func (f *fixture) takeAhead(usage ...outbox.Usage) {
	for _, m := range []fsm.StateMachine{f.Leader, f.Follower} {
		if err := m.(*Shard).TakeAhead(fsm.Stamp{AtMs: f.NowMs}, &outbox.Batch{Usage: usage}, false); err != nil {
			f.Fatal(err)
		}
	}
}

func TestSalvagedUsageIsNotCountedOrChargedAgain(t *testing.T) {
	f, hash, other := startWithTransfers(t), model.InfoHash{1}, model.InfoHash{2}
	f.takeAhead(outbox.Usage{Member: 1, InfoHash: hash, Uploaded: 100, Downloaded: 50, DownPercent: 100, Snatches: 1, SeededMs: 9})
	f.deliver(outbox.Batch{Usage: []outbox.Usage{
		{Member: 1, InfoHash: other, Uploaded: 5},
		{Member: 1, InfoHash: hash, Uploaded: 130, Downloaded: 70, Snatches: 1, SeededMs: 10},
		{Member: 1, InfoHash: hash, Recharged: 70, DownPercent: 100},
	}})
	want := PairTotals{Amounts: Amounts{Claimed: 130, Downloaded: 70, Charged: 70, SeededMs: 10}, Snatches: 1}
	if listed := f.listPairs(1); listed[Pair{1, hash}] != want || listed[Pair{1, other}].Claimed != 5 || len(f.Leader.(*Shard).ahead.pairs) > 0 {
		t.Errorf("got %+v", listed)
	}
}

func TestSalvagedUploadThatNobodyReportsAgainIsHeldUntilAPardon(t *testing.T) {
	f, hash := startWithTransfers(t), model.InfoHash{1}
	f.takeAhead(outbox.Usage{Member: 1, InfoHash: hash, Uploaded: 100, UpPercent: 300})
	f.NowMs += 30 * model.DayMs // until the restore
	for _, waitMs := range []int64{0, f.policy.HorizonMs()} {
		f.NowMs += waitMs
		if f.claim(1, 1000, 1000); f.listPairs(1)[Pair{1, hash}].JudgedHeld != 0 {
			t.Fatal("the upload was held while its client could report it again")
		}
	}
	f.NowMs += f.policy.HorizonMs()
	f.claim(1, 1000, 1000)
	if account := call(f, GetMember, 1); account.Pending() != 0 || account.JudgedHeld() != 100 || account.Credited != 3000 {
		t.Errorf("got %+v", account.Balance)
	}
	if f.pardon(); f.byTorrent()[hash].Awarded != 300 {
		t.Errorf("after a pardon: %+v", f.byTorrent()[hash])
	}
	f.wantReplay()
}
