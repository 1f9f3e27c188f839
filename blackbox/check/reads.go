package check

import (
	"fmt"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

func (x *run) totalsOnlyGrow(result *Result) {
	for _, reads := range x.reads {
		var shown record.Totals
		sweep(reads, func(r record.Read) record.Time { return r.To }, func(r record.Read) { shown = highest(shown, r.Totals) },
			reads, func(r record.Read) record.Time { return r.From }, func(read record.Read) {
				result.expect(highest(shown, read.Totals) == read.Totals, func() string {
					return fmt.Sprintf("%+v had been shown before %s", shown, describeRead(read))
				})
			})
	}
}

// highest takes the higher of each total that only grows, and b's Held.
func highest(a, b record.Totals) record.Totals {
	return record.Totals{Claimed: max(a.Claimed, b.Claimed), Credited: max(a.Credited, b.Credited), Held: b.Held,
		Forfeited: max(a.Forfeited, b.Forfeited), Downloaded: max(a.Downloaded, b.Downloaded)}
}

func (x *run) totalsBalance(result *Result) {
	for _, read := range x.Reads {
		result.expect(read.Held >= 0 && read.Claimed == read.Credited+read.Held+read.Forfeited, func() string { return describeRead(read) })
	}
}

// pageVerdictsMax is the length of a full page, which need not reach the end of the history.
const pageVerdictsMax = 1000

func (x *run) historyOnlyGrows(result *Result) {
	for member, pages := range x.pages {
		shown := 0
		sweep(pages, func(p record.Page) record.Time { return p.To }, func(p record.Page) {
			if len(p.Verdicts) > 0 {
				shown = max(shown, p.After+len(p.Verdicts))
			}
		}, pages, func(p record.Page) record.Time { return p.From }, func(page record.Page) {
			where := func() string {
				return fmt.Sprintf("member %d after %d, through node %d at %v", member, page.After, page.Node, page.From)
			}
			result.expect(len(page.Verdicts) >= min(shown-page.After, pageVerdictsMax), func() string {
				return fmt.Sprintf("%s: only %d verdicts, though number %d had been shown", where(), len(page.Verdicts), shown)
			})
			for i, verdict := range page.Verdicts {
				first := x.history[member][page.After+i+1]
				result.expect(verdict == first.Verdict, func() string { return fmt.Sprintf("%s: %+v in place of %+v", where(), verdict, first.Verdict) })
			}
		})
	}
}

// feedEndsLevel lets the feed be ahead in credit, which may be released after a member's last read.
func (x *run) feedEndsLevel(result *Result) {
	for member := range x.claims {
		ledger, _ := x.lastRead(member, record.Final)
		feed, _ := x.lastRead(member, record.Feed)
		result.expect(feed.Claimed == ledger.Claimed && highest(ledger.Totals, feed.Totals) == feed.Totals, func() string {
			return fmt.Sprintf("the feed ends with %+v for %s", feed.Totals, describeRead(ledger))
		})
	}
}
