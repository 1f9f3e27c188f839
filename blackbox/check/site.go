package check

import (
	"fmt"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// siteChecks need a run with a bridge.
var siteChecks = []check{{"B the site ends level with the ledger", (*run).siteEndsLevel}}

// siteEndsLevel also compares with the totals that other checks have judged. The workload sets no multiplier.
func (x *run) siteEndsLevel(result *Result) {
	payments := groupBy(x.Payments, func(p record.Payment) int32 { return p.Member })
	paid := false
	for member := range x.claims {
		read, _ := x.lastRead(member, record.Final)
		p := append(payments[member], record.Payment{})[0]
		result.expect(p.Read && p.Site == p.Ledger && p.Site.Charged == read.Downloaded && p.Site.Awarded >= read.Credited, func() string {
			return fmt.Sprintf("%+v, against %s", p, describeRead(read))
		})
		paid = paid || p.Site.Awarded > 0
	}
	result.expect(paid, func() string { return "the site paid nobody" })
}
