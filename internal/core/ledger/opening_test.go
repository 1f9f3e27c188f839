package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// wholeHistory returns member 1's as one page.
func (f *fixture) wholeHistory() (all HistoryPage) {
	for request := (HistoryRequest{Member: 1}); ; request.After = all.Steps[len(all.Steps)-1].Position {
		page := call(f, History, request)
		if all.Steps = append(all.Steps, page.Steps...); len(page.Steps) == 0 {
			all.Policies = f.Leader.(*Shard).policies
			return all
		}
	}
}

// replayFindsAWrongPrice has the allowance pay some bytes, and overprices them in a history that agrees with itself.
func (f *fixture) replayFindsAWrongPrice() bool {
	f.Helper()
	f.excuseOn(3, 10*mebibyte, 3)
	f.deliverFinding(f.finding(1, 500*mebibyte, 500*mebibyte))
	page := f.wholeHistory()
	last := &page.Steps[len(page.Steps)-1]
	if differences := new(Replayer).Check(&page); last.Price == nil || len(differences) > 0 {
		f.Fatalf("the advance has the price %v, and replay finds %v", last.Price, differences)
	}
	last.Price.Paid, last.Price.Held, last.Outcome.Later.Awarded = last.Price.Paid+1, last.Price.Held-1, last.Outcome.Later.Awarded+1
	var earlier Replayer
	earlier.Check(&HistoryPage{Steps: page.Steps[:len(page.Steps)-1], Policies: page.Policies})
	earlier.holds = nil // so that it believes the price
	earlier.Check(&HistoryPage{Steps: page.Steps[len(page.Steps)-1:], Policies: page.Policies})
	last.Digest = digestOf(earlier.scratch, &f.policy)
	return len(new(Replayer).Check(&page)) > 0
}

func TestReplayRecomputesPricesHoweverManyHoldsAMemberHadAtTheSwitch(t *testing.T) {
	for _, count := range []int{3, 1500} {
		f := startWith(t, model.FourthLevelPolicy(windowMs, windowMs))
		var batch outbox.Batch
		for i := range count {
			finding := f.finding(1, 1000, 0)
			finding.InfoHash = model.InfoHash{9, byte(i), byte(i >> 8)}
			batch.Usage = append(batch.Usage, outbox.Usage{Member: 1, InfoHash: finding.InfoHash, Uploaded: finding.Claimed})
			batch.Findings = append(batch.Findings, finding)
		}
		f.deliver(batch)
		f.revise(func(p *model.Policy) { p.Level = model.Level5 })
		f.holdOn(1, mebibyte, 1)
		if waiting := len(f.Leader.(*Shard).accounts.get(1).latest); waiting > 0 {
			t.Errorf("with %d holds, %d bytes of history wait in the account", count, waiting)
		}
		if !f.replayFindsAWrongPrice() {
			t.Errorf("with %d holds, replay believes a wrong price", count)
		}
	}
}
