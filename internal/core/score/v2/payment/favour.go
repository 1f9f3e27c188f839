package payment

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// All of these are fitted.
const (
	// No claim is favoured below likelyOdds. One has a good record from trustedOdds, which is above a newcomer's.
	likelyOdds, trustedOdds = 1.5, 12
	// A gap is shared up to this part of what was received.
	sharedGapMax = 0.25
	// smallShare of what was received goes to the smallest claims first.
	smallShare = 0.02
)

// rank returns a function that moves a claim's layers up or down the order of payment.
//
// Paying strictly the likeliest first puts every shortfall on the members of whom least is
// known, who have the least allowance too. So a modest gap with an innocent cause is shared
// by all who are known to be real. And the smallest claims, which no totals can confirm, do
// not wait: a cheat can gain no more from that than from the slack.
//
// An accomplice can feign that cause, and help a faker to a record. So where witnesses know
// most of the senders, one that has never sent them a good piece gets only what the others leave.
func (in *Input) rank() func(i int, l *layers) {
	shared, small := in.SharesGap(), in.smallClaim()
	return func(i int, l *layers) {
		c, odds := &in.Claims[i], l[belief.Honest].odds
		isReal := in.Payees[i].HoldsData || !in.Witnessed && odds >= trustedOdds
		for level := range l {
			if odds >= likelyOdds && (shared && isReal || c.Most-c.Least <= small) {
				l[level].odds = sureOdds
			} else if shared && in.Witnessed && !isReal {
				l[level].odds = min(l[level].odds, sureOdds/softness)
			}
		}
	}
}

// SharesGap reports whether the gap is modest, and has an innocent cause.
func (in *Input) SharesGap() bool {
	gap := in.Gap
	return gap.Bytes <= min(gap.Excuse+gap.Tolerance()+gap.Timing, sharedGapMax*gap.Received)
}

// smallClaim returns the size up to which all claims together are within smallShare.
func (in *Input) smallClaim() (limit float64) {
	sizes := make([]float64, len(in.Claims))
	for i := range sizes {
		sizes[i] = in.Claims[i].Most - in.Claims[i].Least
	}
	slices.Sort(sizes)
	rest := float64(smallShare * in.Gap.Received)
	for i, size := range sizes {
		rest -= size
		if rest >= 0 && (i+1 == len(sizes) || sizes[i+1] > size) {
			limit = size
		}
	}
	return limit
}
