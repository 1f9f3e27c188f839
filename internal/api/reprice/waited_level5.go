package reprice

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Upload that waits to be counted keeps its multiplier, and is judged in a later window. Nothing in the verdict but its worth tells of that.
// So a later claim is corrected by its worth only if one multiplier was meant, from long before the blunder until the claim's verdict was due.
// Any other may be a promotion's, or that of a second blunder, whose repricing corrects the whole claim.

// waitedMsMax is the shortest horizon. It follows no setting, so that a repeat looks at the same windows.
const waitedMsMax = 3 * model.DayMs

// laterWindows returns the starts of the windows that follow those around the blunder.
func (r *repricing) laterWindows() model.Period {
	return model.Period{FromMs: r.around.ToMs + 1, ToMs: r.around.ToMs + waitedMsMax}
}

// pricedByMs returns the time by which all upload of a window has its multiplier.
func (r *repricing) pricedByMs(windowMs int64) int64 {
	return windowMs + r.around.ToMs - r.mistaken.ToMs
}

// dropEarlier takes out the claims that were priced before their pair had any mistaken multiplier, as those of too wide a period are.
// If their worth is odd, they have waited from an earlier promotion, or from a blunder whose own repricing corrects them.
func (r *repricing) dropEarlier(member model.MemberID, judged repricedClaims) error {
	byWindow := map[int64][]directory.Pair{}
	for hash, claims := range judged {
		for _, c := range claims {
			if r.pricedByMs(c.windowMs) < r.mistaken.ToMs {
				byWindow[c.windowMs] = append(byWindow[c.windowMs], directory.Pair{Member: member, InfoHash: hash})
			}
		}
	}
	for windowMs, pairs := range byWindow {
		prices, err := r.prices(pairs, model.Period{FromMs: r.around.FromMs, ToMs: r.pricedByMs(windowMs)})
		if err != nil {
			return err
		}
		for i, pair := range pairs {
			if prices[i].Up == directory.AnyPrice {
				judged[pair.InfoHash] = slices.DeleteFunc(judged[pair.InfoHash], func(c repricedClaim) bool { return c.windowMs == windowMs })
			}
		}
	}
	return nil
}

// correctWaited adds to due the corrections for what has been paid of the claims of laterWindows.
func (r *repricing) correctWaited(member model.MemberID, later repricedClaims, due *ledger.Corrected) error {
	var pairs []directory.Pair
	for hash := range later {
		pairs = append(pairs, directory.Pair{Member: member, InfoHash: hash})
	}
	correction := func(paid ledger.Priced, meant directory.PriceRange) int64 {
		if meant.Least != meant.Most {
			return 0
		}
		return shortfall(paid, meant)
	}
	fromMs := r.around.FromMs - waitedMsMax
	prices, err := r.prices(pairs, model.Period{FromMs: fromMs, ToMs: r.around.ToMs})
	for i := range prices {
		claims := later[pairs[i].InfoHash]
		slices.SortStableFunc(claims, func(a, b repricedClaim) int { return cmp.Compare(a.windowMs, b.windowMs) })
		for _, c := range claims {
			paid := c.part(c.Bytes - c.unpaid)
			if correction(paid, prices[i].Up) == 0 {
				continue // a range only widens with time
			}
			then, err := r.prices(pairs[i:i+1], model.Period{FromMs: fromMs, ToMs: r.pricedByMs(c.windowMs)})
			if err != nil {
				return err
			}
			prices[i] = then[0]
			due.Add(&ledger.Correction{Upload: correction(paid, prices[i].Up)})
		}
	}
	return err
}
