package score

import (
	"cmp"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

// namePrices tells the findings which revisions their claims name. No score depends on that.
func namePrices(claims []evidence.Claim, findings []evidence.Finding) {
	for i := range claims {
		if claim := &claims[i]; claim.NamesUpload() {
			if at, found := sort.Find(len(findings), func(j int) int { return cmp.Compare(claim.Member, findings[j].Member) }); found {
				findings[at].Prices.Add(claim)
			}
		}
	}
}
