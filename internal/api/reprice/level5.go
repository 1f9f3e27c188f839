package reprice

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// Bytes that were priced below feature level 6 name no revision. Their worth is brought within the range of the
// multipliers that were meant around their time. Only a period that began below that level has any to correct.

// roundingBytes is a difference that may come from rounding alone.
const roundingBytes = 16

// hasUnnamed reports whether such bytes can have had a period's multipliers.
func (r *repricing) hasUnnamed(period model.Period) bool {
	return period.FromMs <= r.revisions.UnnamedToMs
}

// correctUnnamed adds to due the corrections for such upload, in the windows around the blunder and later.
func (r *repricing) correctUnnamed(plan *memberPlan, member *ledger.Active, judged, later repricedClaims, due *ledger.Corrected) error {
	judged.boundByHolds(member.Withheld)
	judged.dropNamed()
	later.dropNamed()
	if err := r.correctBesideChanges(plan, judged, later, due); err != nil {
		return err
	}
	if err := r.dropEarlier(member.Member, judged); err != nil {
		return err
	}
	// The last window goes on after the period around the blunder, so a later multiplier may have priced it, and no other.
	lastMs := r.around.ToMs - r.around.ToMs%r.windowMs
	for _, windows := range []model.Period{{FromMs: r.around.FromMs, ToMs: lastMs}, {FromMs: lastMs, ToMs: lastMs + r.windowMs}} {
		withheld, err := r.correctWindows(member.Member, judged, windows, due)
		if err != nil {
			return err
		}
		plan.withheld = model.Add(plan.withheld, withheld)
	}
	plan.withholdsUnnamed = plan.withheld > 0
	return r.correctWaited(member.Member, later, due)
}

// dropNamed leaves of each claim the bytes that name no revision.
func (all repricedClaims) dropNamed() {
	for hash, claims := range all {
		for i := range claims {
			c, whole := &claims[i], claims[i].Bytes
			for _, part := range c.prices {
				c.Bytes, c.Worth = c.Bytes-part.Bytes, max(0, c.Worth-part.Percent.Of(part.Bytes))
			}
			c.unpaid = model.Scale(c.unpaid, max(0, c.Bytes), whole)
		}
		all[hash] = slices.DeleteFunc(claims, func(c repricedClaim) bool { return c.Bytes <= 0 })
	}
}

// part returns so many of the claim's bytes, at its price.
func (c *repricedClaim) part(bytes int64) ledger.Priced {
	return ledger.Priced{InfoHash: c.InfoHash, Bytes: bytes, Worth: model.Scale(c.Worth, bytes, c.Bytes)}
}

// shortfall returns what must be added to the worth of some bytes to bring it within a range.
func shortfall(p ledger.Priced, price directory.PriceRange) int64 {
	right := min(max(p.Worth, model.Scale(p.Bytes, price.Least, model.Million)), model.Scale(p.Bytes, price.Most, model.Million))
	if p.Bytes <= 0 || max(right-p.Worth, p.Worth-right) <= roundingBytes {
		return 0
	}
	return right - p.Worth
}

// prices is for bytes that were priced in a period.
func (r *repricing) prices(pairs []directory.Pair, around model.Period) (all []directory.Prices, _ error) {
	for page := range slices.Chunk(pairs, directory.SubjectsPageMax) {
		prices, err := directory.ReadPrices.Call(r.Caller, fsm.Directory, &directory.PriceRequest{Blunder: r.mistaken, Around: around, Pairs: page})
		if err != nil {
			return nil, err
		}
		all = append(all, prices...)
	}
	return all, nil
}

// correctWindows adds to due the corrections for the claims of some windows. It returns their unpaid bytes with a mistaken price.
func (r *repricing) correctWindows(member model.MemberID, judged repricedClaims, windows model.Period, due *ledger.Corrected) (withheld int64, _ error) {
	paid, unpaid := byTorrent{}, byTorrent{}
	var pairs []directory.Pair
	for hash, claims := range judged {
		for _, c := range claims {
			if c.windowMs >= windows.FromMs && c.windowMs < windows.ToMs {
				paid.add(c.part(c.Bytes - c.unpaid))
				unpaid.add(c.part(c.unpaid))
			}
		}
		if _, claimed := paid[hash]; claimed {
			pairs = append(pairs, directory.Pair{Member: member, InfoHash: hash})
		}
	}
	prices, err := r.prices(pairs, model.Period{FromMs: r.around.FromMs, ToMs: windows.ToMs})
	for i, price := range prices {
		hash := pairs[i].InfoHash
		if due.Add(&ledger.Correction{Upload: shortfall(paid[hash], price.Up)}); shortfall(unpaid[hash], price.Up) != 0 {
			withheld = model.Add(withheld, unpaid[hash].Bytes)
		}
	}
	return withheld, err
}

type byTorrent map[model.InfoHash]ledger.Priced

func (b byTorrent) add(p ledger.Priced) {
	b[p.InfoHash] = ledger.Priced{Bytes: model.Add(b[p.InfoHash].Bytes, p.Bytes), Worth: model.Add(b[p.InfoHash].Worth, max(0, p.Worth))}
}

func (r *repricing) refundTransfers(due refunds, shard fsm.Group, period model.Period) error {
	for cursor, more := ledger.TransfersFrom(period.FromMs), true; more; {
		page, err := ledger.ReadTransfers.Call(r.Caller, shard, &cursor)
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
		if err := r.refundUnnamed(due, bills, r.around); err != nil {
			return err
		}
	}
	return nil
}

// pricedIn returns the time whose multipliers the bills of a date are compared with. It begins before the blunder.
func (r *repricing) pricedIn(dateMs int64, policy *model.Policy) model.Period {
	return model.Period{FromMs: max(r.around.FromMs, min(dateMs, r.mistaken.FromMs)-termsAgeMs), ToMs: dateMs + outbox.PriceDateStepMs(policy)}
}

// refundUnnamed adds what is due for some bills that were priced in a period.
func (r *repricing) refundUnnamed(due refunds, bills []ledger.Bill, priced model.Period) error {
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
