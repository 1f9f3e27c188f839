package ledger

import (
	"maps"
	"math"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// billed sums the charges of some windows, by window.
func billed(t *testing.T, s *Shard, windows model.Period) map[int64]int64 {
	sums := map[int64]int64{}
	for request := (BillsRequest{Dates: windows}); ; {
		page, err := ReadBills.Decode(s.Query(ReadBills.Encode(&request)))
		if err != nil {
			t.Fatal(err)
		}
		if request = page.Next; len(page.Bills) == 0 {
			return sums
		}
		for _, b := range page.Bills {
			sums[request.Dates.FromMs] += b.Worth
		}
	}
}

func TestBillsAreReadOnceByWindowAlsoAfterADivision(t *testing.T) {
	const members, deliveries = 1800, 3
	f := start(t)
	var early []byte
	for range deliveries {
		var batch outbox.Batch
		for m := range model.MemberID(members) {
			batch.Usage = append(batch.Usage, outbox.Usage{Member: m + 1, Downloaded: 10, DownPercent: 200, PricedAtMs: windowMs * (1 + int64(m)%3)})
		}
		early = f.Leader.Snapshot(nil)
		f.deliver(batch)
	}
	const each = members / 3 * 20
	want := func(what string, got map[int64]int64, worth int64) {
		if !maps.Equal(got, map[int64]int64{2 * windowMs: worth, 3 * windowMs: worth}) {
			t.Errorf("%s: got %v, want %d in each of two windows", what, got, worth)
		}
	}
	restore := func(snapshot []byte, archive fsm.Archive) *Shard {
		s := New(group, layout, f.policy, archive)
		if err := s.Restore(snapshot); err != nil {
			t.Fatal(err)
		}
		return s
	}
	windows := model.Period{FromMs: 2 * windowMs, ToMs: math.MaxInt64}
	want("the shard", billed(t, f.Leader.(*Shard), windows), deliveries*each)
	want("a shard that is behind its archive", billed(t, restore(early, f.Archive), windows), (deliveries-1)*each)

	larger, sums := fsm.Layout{TorrentShards: 1, MemberShards: 2}, map[int64]int64{}
	for _, part := range larger.MemberGroups() {
		archive := new(fsm.MemoryArchive)
		s := restore(f.Leader.Snapshot(nil), archive)
		s.Divide(part, larger)
		err := f.Archive.Scan(fsm.Key(billPrefix), fsm.Key(billPrefix+1), func(key, value []byte) bool { return s.KeepRow(key, value, archive) == nil })
		if err != nil {
			t.Fatal(err)
		}
		for windowMs, worth := range billed(t, s, windows) {
			sums[windowMs] += worth
		}
	}
	want("its parts", sums, deliveries*each)
}
