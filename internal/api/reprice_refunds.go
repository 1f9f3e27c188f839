package api

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// refunds is what each member of a shard was charged too much. Nobody is charged afterwards for a download that was offered cheaply.
type refunds map[model.MemberID]int64

// readRefunds goes by the shard's bills. Of what it charged before it kept those, only its transfers tell.
func (r *repricing) readRefunds(shard fsm.Group) (refunds, error) {
	due, fromMs, billsAfterMs := refunds{}, max(r.blunder.FromMs, r.around.FromMs), int64(math.MaxInt64)
	policy := r.Directory.Policy()
	request := ledger.BillsRequest{Dates: model.Period{FromMs: outbox.PriceDate(fromMs, &policy), ToMs: r.around.ToMs}}
	for more := policy.Follows(model.DatedBills); more; {
		page, err := ledger.ReadBills.Call(r.Cluster, shard, &request)
		if err == nil {
			err = r.refund(due, page.Bills, r.pricedIn(page.Next.Dates.FromMs, &policy))
		}
		if err != nil {
			return nil, err
		}
		request, more, billsAfterMs = page.Next, len(page.Bills) > 0, page.AfterMs
	}
	switch {
	case fromMs > billsAfterMs:
		return due, nil
	case !policy.TransferFeed || r.blunder.FromMs <= r.NowMs()-ledger.TransfersKeptMs:
		r.lacksCharges = true
		return due, nil
	}
	return due, r.refundTransfers(due, shard, model.Period{FromMs: fromMs, ToMs: min(r.around.ToMs, billsAfterMs)})
}

func (r *repricing) refundTransfers(due refunds, shard fsm.Group, period model.Period) error {
	for cursor, more := ledger.TransfersFrom(period.FromMs), true; more; {
		page, err := ledger.ReadTransfers.Call(r.Cluster, shard, &cursor)
		if err != nil {
			return err
		}
		cursor, more = page.Next, page.More
		var bills []ledger.Bill
		for _, t := range page.Transfers {
			if t.AtMs > period.ToMs {
				more = false
			} else if t.Charged > 0 {
				bills = append(bills, ledger.Bill{Member: t.Member, Priced: ledger.Priced{InfoHash: t.InfoHash, Bytes: t.Downloaded, Worth: t.Charged}})
			}
		}
		if err := r.refund(due, bills, r.around); err != nil {
			return err
		}
	}
	return nil
}

// termsAgeMs is chosen, far above the time that a new multiplier takes to reach every node.
const termsAgeMs = 60_000

// pricedIn returns the time whose multipliers the bills of a date are compared with. It begins before the blunder.
func (r *repricing) pricedIn(dateMs int64, policy *model.Policy) model.Period {
	return model.Period{FromMs: max(r.around.FromMs, min(dateMs, r.mistaken.FromMs)-termsAgeMs), ToMs: dateMs + outbox.PriceDateStepMs(policy)}
}

// refund adds what is due for some bills that were priced in a period.
func (r *repricing) refund(due refunds, bills []ledger.Bill, priced model.Period) error {
	var pairs []directory.Pair
	for _, b := range bills {
		pairs = append(pairs, directory.Pair{Member: b.Member, InfoHash: b.InfoHash})
	}
	prices, err := r.prices(pairs, priced)
	for i, price := range prices {
		due[bills[i].Member] = model.Add(due[bills[i].Member], max(0, -shortfall(bills[i].Priced, price.Down)))
	}
	return err
}
