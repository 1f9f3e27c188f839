package reprice

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// From feature level 6, verdicts and bills name the revision of their multipliers, and the directory says what was meant at that.

type mistakes map[directory.PairRevision]directory.Mistakes

// readMistakes leaves out the prices from outside the blunder.
func (r *repricing) readMistakes(prices []directory.PairRevision) (mistakes, error) {
	found := mistakes{}
	prices = slices.DeleteFunc(prices, func(price directory.PairRevision) bool {
		if _, listed := found[price]; listed || !r.revisions.Named.Has(price.Revision) {
			return true
		}
		found[price] = directory.Mistakes{}
		return false
	})
	for page := range slices.Chunk(prices, directory.SubjectsPageMax) {
		list, err := directory.ReadMistakes.Call(r.Caller, fsm.Directory, &directory.MeantRequest{Blunder: r.mistaken, Prices: page})
		if err != nil {
			return nil, err
		}
		for i := range list {
			found[page[i]] = list[i]
		}
	}
	return found, nil
}

func priceOf(member model.MemberID, hash model.InfoHash, revision model.PriceRevision) directory.PairRevision {
	return directory.PairRevision{Pair: directory.Pair{Member: member, InfoHash: hash}, Revision: revision}
}

// correctNamed adds to due the corrections for what has been paid of the claims, and notes in the plan what has not.
func (r *repricing) correctNamed(plan *memberPlan, claims repricedClaims, holds ledger.Holds, due *ledger.Corrected) error {
	var prices []directory.PairRevision
	for hash := range claims {
		for _, c := range claims[hash] {
			for _, part := range c.prices {
				prices = append(prices, priceOf(plan.Member, hash, part.Revision))
			}
		}
	}
	found, err := r.readMistakes(prices)
	if err != nil {
		return err
	}
	claims.matchHolds(holds)
	unpaidOn := map[model.InfoHash]bool{}
	for hash := range claims {
		for _, c := range claims[hash] {
			var lacking ledger.Corrected
			for _, part := range c.prices {
				lacking.Add(&ledger.Correction{Upload: underpaid(part, found[priceOf(plan.Member, hash, part.Revision)].Up)})
			}
			whole := lacking.UploadAdded - lacking.UploadRemoved
			if due.Add(&ledger.Correction{Upload: signedShare(whole, c.Bytes-c.unpaid, c.Bytes)}); whole != 0 && c.unpaid > 0 {
				plan.withheld, unpaidOn[hash] = model.Add(plan.withheld, c.unpaid), true
			}
		}
	}
	for _, h := range holds {
		if unpaidOn[h.InfoHash] {
			plan.left.Windows = model.Period{FromMs: r.around.FromMs, ToMs: max(plan.left.Windows.ToMs, h.WindowMs)}
		}
	}
	if len(unpaidOn) > 0 {
		plan.left.Withheld = holds.BytesIn(plan.left.Windows)
	}
	return nil
}

// underpaid leaves alone a price that the directory does not know, such as one that a restore has lost.
func underpaid(part evidence.PricedUpload, m directory.Mistake) int64 {
	if part.Percent != m.Given {
		return 0
	}
	return m.Meant.Of(part.Bytes) - m.Given.Of(part.Bytes)
}

// signedShare is model.Scale for an amount of either sign.
func signedShare(amount, part, whole int64) int64 {
	if amount < 0 {
		return -model.Scale(-amount, part, whole)
	}
	return model.Scale(amount, part, whole)
}

// refundNamed adds what is due for the bills that name a revision.
func (r *repricing) refundNamed(due refunds, bills []ledger.Bill) error {
	var prices []directory.PairRevision
	for _, b := range bills {
		prices = append(prices, priceOf(b.Member, b.InfoHash, b.Revision))
	}
	found, err := r.readMistakes(prices)
	for _, b := range bills {
		if m := found[priceOf(b.Member, b.InfoHash, b.Revision)].Down; m.Given != m.Meant {
			due[b.Member] = model.Add(due[b.Member], max(0, b.Worth-m.Meant.Of(b.Bytes)))
		}
	}
	return err
}
