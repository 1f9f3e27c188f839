package reprice

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// refunds is what each member of a shard was charged too much. Nobody is charged afterwards for a download that was offered cheaply.
type refunds map[model.MemberID]int64

// termsAgeMs is chosen, far above the time that a new multiplier takes to reach every node, and the difference of two shards' clocks.
const termsAgeMs = 60_000

// readRefunds goes by the shard's bills of the wanted members. Of what it charged before it kept those, only its transfers tell.
func (r *repricing) readRefunds(shard fsm.Group, wanted func(model.MemberID) bool) (refunds, error) {
	due, fromMs, billsAfterMs := refunds{}, max(r.blunder.FromMs, r.around.FromMs), int64(math.MaxInt64)
	policy := r.Directory.Policy()
	request := ledger.BillsRequest{Dates: model.Period{FromMs: outbox.PriceDate(fromMs-termsAgeMs, &policy), ToMs: r.around.ToMs}}
	for more := policy.Follows(model.DatedBills); more; {
		page, err := ledger.ReadBills.Call(r.Caller, shard, &request)
		request, more, billsAfterMs = page.Next, len(page.Bills) > 0, page.AfterMs
		bills := slices.DeleteFunc(page.Bills, func(b ledger.Bill) bool { return !wanted(b.Member) })
		if err := cmp.Or(err, r.refundNamed(due, bills)); err != nil {
			return nil, err
		}
		if dateMs := request.Dates.FromMs; r.hasUnnamed(r.blunder) && dateMs >= outbox.PriceDate(fromMs, &policy) {
			unnamed := slices.DeleteFunc(bills, func(b ledger.Bill) bool { return b.Revision != 0 })
			if err := r.refundUnnamed(due, unnamed, r.pricedIn(dateMs, &policy)); err != nil {
				return nil, err
			}
		}
	}
	switch {
	case fromMs > billsAfterMs, !r.hasUnnamed(r.blunder):
		return due, nil
	case !policy.TransferFeed || r.blunder.FromMs <= r.NowMs()-ledger.TransfersKeptMs:
		r.lacksCharges = true
		return due, nil
	}
	return due, r.refundTransfers(due, shard, model.Period{FromMs: fromMs, ToMs: min(r.around.ToMs, billsAfterMs)})
}
