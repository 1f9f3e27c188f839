package ledger

import (
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// freeBatch has member 1 send one free copy to each of count downloaders, from first on.
func (f *fixture) freeBatch(first, count model.MemberID, bytes int64) (batch outbox.Batch) {
	for to := first; to < first+count; to++ {
		finding := f.finding(1, bytes, bytes)
		finding.Weighted, finding.Free = bytes, []evidence.Part{{Member: to, Bytes: bytes, CopyPPM: 1e6}}
		batch.Usage = append(batch.Usage, outbox.Usage{Member: 1, InfoHash: finding.InfoHash, Uploaded: bytes})
		batch.Findings = append(batch.Findings, finding)
	}
	return batch
}

// sendFree delivers a freeBatch, long enough after the last for the cache to be emptied in between.
func (f *fixture) sendFree(first, count model.MemberID, bytes int64) {
	f.NowMs += 2 * freeCachedMs
	f.deliver(f.freeBatch(1<<20+model.MemberID(f.seq), 1, 0))
	f.deliver(f.freeBatch(first, count, bytes))
}

func (f *fixture) wantBackedCopies(want int64) {
	f.Helper()
	// The allowance adds a tenth.
	if got := call(f, GetMember, 1).Credited; got < want*mebibyte || got > want*mebibyte*11/10 {
		f.Errorf("%.2f copies are credited, want %d", float64(got)/mebibyte, want)
	}
}

// The ordinary downloaders each take one copy of a small torrent, and leave room for three more.
func TestOrdinaryDownloadersLiftTheLimitOnFreeCopies(t *testing.T) {
	const ordinary, accomplices, gibibyte = 600, 80, 1 << 30
	f := start(t)
	f.sendFree(1000, ordinary, mebibyte)
	if account := call(f, GetMember, 1); account.Awarded != account.Claimed {
		t.Errorf("the ordinary downloaders back %d of %d bytes", account.Awarded, account.Claimed)
	}
	for range 12 {
		f.sendFree(100, accomplices, gibibyte)
	}
	if copies := float64(call(f, GetMember, 1).Credited) / gibibyte / accomplices; copies < 4 || copies > 4.5 {
		t.Errorf("each accomplice backs %.1f copies", copies)
	}
	if cached := len(f.Leader.(*Shard).free.cache); cached > 2*accomplices {
		t.Errorf("memory still holds %d pairs", cached)
	}
	f.wantReplay()
}

func TestFreeCopiesGoOnFromTheRecordAtTheSwitchAndStartAgainAtAPardon(t *testing.T) {
	policy := model.DefaultPolicy(windowMs, windowMs)
	policy.Level = model.Level3
	f := startWith(t, policy)
	for n := range 6 {
		if f.sendFree(100, 1, mebibyte); n == 2 {
			f.revise(func(p *model.Policy) { p.Level = model.Level4 })
		}
	}
	f.wantBackedCopies(4)
	f.pardon()
	for range 8 {
		f.sendFree(100, 1, mebibyte)
	}
	f.wantBackedCopies(6 + 4)
	f.wantReplay()
}

func TestABatchWaitsForItsRowsAndAStaleReadIsRefused(t *testing.T) {
	f := start(t)
	batch := f.freeBatch(100, 1, mebibyte)
	batch.Source, batch.Seq = source, 1
	if _, err := Deliver.Call(f.Twins, group, &batch); !errors.Is(err, fsm.ErrUnavailable) {
		t.Errorf("a batch without its rows gave %v", err)
	}
	stale := call(f, readFreeRows, freePairs{{1, 100}})
	f.sendFree(100, 1, mebibyte)
	call(f, loadFreeRows, stale) // the cache has the newer row
	for range 3 {
		f.deliver(f.freeBatch(100, 1, mebibyte))
	}
	f.sendFree(200, 1, 0)
	if _, err := loadFreeRows.Call(f.Twins, group, &stale); !errors.Is(err, fsm.ErrUnavailable) {
		t.Errorf("a read from before an evicted row gave %v", err)
	}
	f.sendFree(100, 1, mebibyte)
	f.wantBackedCopies(4)
}

type gappedArchive struct{ fsm.Archive }

func (gappedArchive) Scan([]byte, []byte, func(_, _ []byte) bool) error { return fsm.ErrUnavailable }

func TestRowsThatCannotBeReadAreWaitedForOrTakenToBeFull(t *testing.T) {
	f := start(t)
	f.sendFree(100, 1, mebibyte)
	f.sendFree(200, 1, 0)
	for _, m := range []fsm.StateMachine{f.Leader, f.Follower} {
		m.(*Shard).archive = gappedArchive{m.(*Shard).archive}
	}
	batch := f.freeBatch(100, 1, mebibyte)
	if err := Prepare(f.Twins, group, &batch, false); !errors.Is(err, ErrFreeCopiesUnreadable) {
		t.Fatalf("got %v", err)
	}
	if err := Prepare(f.Twins, group, &batch, true); err != nil {
		t.Fatal(err)
	}
	batch.Source, batch.Seq = source, f.seq+1
	call(f, Deliver, batch)
	if account := call(f, GetMember, 1); account.Judged != 2*mebibyte {
		t.Errorf("%d bytes are judged", account.Judged)
	}
	f.wantBackedCopies(1)
}
