package ledger

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func (f *fixture) listPairs(member model.MemberID) map[Pair]PairTotals {
	listed := map[Pair]PairTotals{}
	for after := (Pair{Member: member}); ; {
		page := call(f, ListPairs, after)
		if len(page.Sums) == 0 {
			return listed
		}
		for _, sum := range page.Sums {
			listed[sum.Pair], after = sum.Totals, sum.Pair
		}
	}
}

func TestPairTotalsEqualTheirUsageAtEveryCursor(t *testing.T) {
	f, random := startWithTransfers(t), rand.New(rand.NewPCG(1, 1))
	want := map[Pair]PairTotals{}
	past := map[TransferCursor]map[Pair]PairTotals{}
	var cursor TransferCursor
	for range 300 {
		var batch outbox.Batch
		for range 1 + random.IntN(8) {
			u := outbox.Usage{
				Member: model.MemberID(1 + random.IntN(2)), InfoHash: model.InfoHash{0xff, byte(random.IntN(1 + random.IntN(150)))}, DownPercent: 100,
				Uploaded: 1 + random.Int64N(1000), Downloaded: random.Int64N(1000), Snatches: random.Int64N(3), SeededMs: random.Int64N(1000),
			}
			totals := want[Pair{u.Member, u.InfoHash}]
			totals.add(PairTotals{Amounts: Amounts{Claimed: u.Uploaded, Downloaded: u.Downloaded, Charged: u.Downloaded, SeededMs: u.SeededMs}, Snatches: u.Snatches}, 1)
			want[Pair{u.Member, u.InfoHash}], batch.Usage = totals, append(batch.Usage, u)
		}
		f.deliver(batch)
		cursor = call(f, ReadTransfers, cursor).Next
		past[cursor] = maps.Clone(want)
		if random.IntN(40) == 0 {
			call(f, WriteSubtotals, call(f, ListPairs, Pair{Member: 1}))
		}
	}
	for through, then := range past {
		request := PairsRequest{Through: through, Pairs: []Pair{{1, model.InfoHash{0xff}}, {1, model.InfoHash{0xff, 20}}, {2, model.InfoHash{0xff, 1}}}}
		for _, sum := range call(f, ReadPairs, request).Sums {
			if sum.Totals != then[sum.Pair] {
				t.Fatalf("through %d: got %+v, want %+v", through, sum, then[sum.Pair])
			}
		}
	}
	listed := f.listPairs(1)
	if maps.Copy(listed, f.listPairs(2)); !maps.Equal(listed, want) {
		t.Errorf("listed %v, want %v", listed, want)
	}
}

func TestASubtotalEndsALongRead(t *testing.T) {
	f, pair := startWithTransfers(t), Pair{1, model.InfoHash{1}}
	for range subtotalAfterRows + 1 {
		f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 1, InfoHash: pair.InfoHash, SeededMs: 1}}})
	}
	request := PairsRequest{Through: call(f, ListPairs, pair).Through, Pairs: []Pair{pair}}
	long := call(f, ReadPairs, request)
	call(f, WriteSubtotals, long)
	if short := call(f, ReadPairs, request).Sums[0]; !long.Sums[0].Long || short.Long || short.Totals != long.Sums[0].Totals {
		t.Errorf("read %+v, and then %+v", long, short)
	}
}

func TestPairTotalsBeginAtTheSwitch(t *testing.T) {
	policy := model.DefaultPolicy(windowMs, windowMs)
	policy.Level, policy.TransferFeed = model.Level3, true
	f, pair := startWith(t, policy), Pair{1, model.InfoHash{1}}
	use := func(bytes int64) {
		f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 1, InfoHash: pair.InfoHash, Uploaded: bytes}}})
	}
	use(100)
	switchedMs := f.NowMs
	f.revise(func(p *model.Policy) { p.Level = model.Level4 })
	use(7)
	before := call(f, ReadTransfers, 0)
	after := call(f, ReadTransfers, before.Next)
	if before.HasTotals || !before.More || len(before.Transfers) != 1 || !after.HasTotals || len(after.Transfers) != 1 {
		t.Fatalf("the pages are %+v and %+v", before, after)
	}
	if read := call(f, ReadPairs, PairsRequest{after.Next, []Pair{pair}}); read.Sums[0].Totals.Claimed != 7 || read.SinceMs != switchedMs {
		t.Errorf("got %+v", read)
	}
	f.revise(func(p *model.Policy) { p.TransferFeed = false })
	use(50)
	f.revise(func(p *model.Policy) { p.TransferFeed = true })
	use(3)
	if listed := f.listPairs(1); listed[pair].Claimed != 3 {
		t.Errorf("after the feed was off: %+v", listed)
	}
}

func TestAnInventoryMissesARowOfEitherTable(t *testing.T) {
	f := startWithTransfers(t)
	f.deliver(f.freeBatch(100, 2, mebibyte))
	for _, lost := range []byte{0, pairPrefix, freePrefix} {
		inventory, dropped := f.Leader.(*Shard).Inventory(), false
		_ = f.Archive.Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
			if key[0] != lost || dropped {
				inventory.Found(key)
			}
			dropped = dropped || key[0] == lost
			return true
		})
		if err := inventory.Lacks(); (err != nil) != (lost != 0) {
			t.Errorf("without a row under %q: %v", lost, err)
		}
	}
}
