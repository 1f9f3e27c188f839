package check

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// siteChecks need a run with a bridge.
var siteChecks = []check{{"B the site ends level with the ledger", (*run).siteEndsLevel}}

// siteEndsLevel also compares with the totals that other checks have judged. The workload sets no multiplier.
func (x *run) siteEndsLevel(result *Result) {
	payments := groupBy(x.Payments, func(p record.Payment) int32 { return p.Member })
	uploaders, paid := 0, 0
	for member, claims := range x.claims {
		read, _ := x.lastRead(member, record.Final)
		p := append(payments[member], record.Payment{})[0]
		result.expect(p.Read && p.Site == p.Ledger && p.Site.Charged == read.Downloaded && p.Site.Awarded >= read.Credited, func() string {
			return fmt.Sprintf("%+v, against %s", p, describeRead(read))
		})
		if slices.ContainsFunc(claims, func(c record.Claim) bool { return c.Uploaded > 0 }) {
			uploaders++
		}
		if p.Site.Awarded > 0 {
			paid++
		}
	}
	// Balances that stay at zero are level too. Most of the workload's uploaders are honest and backed.
	result.expect(paid > 0 && 2*paid >= uploaders, func() string { return fmt.Sprintf("the site paid %d of %d uploaders", paid, uploaders) })
}
