package check

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// ReportRestore judges what was read from a restored cluster against the record of the original,
// in which the backup took the given span. It prints each result, and returns whether all passed.
func ReportRestore(out io.Writer, original *record.Record, backup record.Span, restored *record.Record) bool {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	b := backedUp{newRun(original, nil, 0), backup}
	return printResults(table, newRun(restored, nil, 0).judge([]check{
		{"restore: totals hold each claim once", b.totalsHeld},
		{"restore: earlier verdicts are unchanged", b.verdictsHeld},
		{"restore: verdicts add up to the totals", (*run).verdictsCoverTotals},
		{"restore: one verdict for a torrent and window", (*run).oneVerdictEach},
		{"restore: credit entries add up to the totals", (*run).entriesAddUp},
		{"restore: replay is identical and complete", (*run).identicalReplay},
		{"restore: no final refusal or malformed answer", (*run).noSurprises},
	}))
}

// backedUp is the original run, and when its backup was taken.
type backedUp struct {
	original *run
	span     record.Span
}

func (b backedUp) totalsHeld(restored *run, result *Result) {
	for member := range restored.reads {
		var least, most amount
		for _, claim := range b.original.claims[member] {
			if claim.To != 0 && claim.To < b.span.From && !claim.Unproven {
				least.add(claim)
			}
			if claim.From < b.span.To {
				most.add(claim)
			}
		}
		got, _ := restored.lastRead(member, record.Final)
		ok := least.uploaded <= got.Claimed && got.Claimed <= most.uploaded && least.downloaded <= got.Downloaded && got.Downloaded <= most.downloaded
		result.expect(ok, func() string { return fmt.Sprintf("%+v to %+v was backed up, for %s", least, most, describeRead(got)) })
	}
}

func (b backedUp) verdictsHeld(restored *run, result *Result) {
	for member := range restored.reads {
		for n, verdict := range b.original.history[member] {
			if got := restored.history[member][n].Verdict; verdict.at < b.span.From {
				result.expect(got == verdict.Verdict, func() string { return fmt.Sprintf("member %d: %+v in place of %+v", member, got, verdict.Verdict) })
			}
		}
	}
}

func (x *run) verdictsCoverTotals(result *Result) {
	for member := range x.reads {
		var judged int64
		for _, verdict := range x.history[member] {
			judged += verdict.Claimed
		}
		got, _ := x.lastRead(member, record.Final)
		result.expect(judged == got.Claimed, func() string { return fmt.Sprintf("verdicts on %d bytes for %s", judged, describeRead(got)) })
	}
}
