package backtest

import (
	"context"
	"io"

	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/report"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// RunAndReport is Run that also makes the report. It takes the hooks BeforeLine and OnHistory for itself.
// site, unless nil, is what the old tracker added to each member's totals.
func RunAndReport(ctx context.Context, text io.Reader, options Options, site map[model.MemberID]report.Amounts) ([]Result, *report.Report, error) {
	tally := report.Tally{Policy: model.DefaultPolicy(options.WindowMs, options.IntervalMs)}
	announces, names := map[string]int64{}, map[model.MemberID]string{}
	var engine *Engine
	var acknowledged int64
	options.OnHistory = tally.Add
	options.BeforeLine = func(e *Engine, line *trace.Line) error {
		tally.EndMs = max(tally.EndMs, line.AtMs)
		switch engine = e; line.Type {
		case trace.TypeAnnounce:
			acknowledged++
		case trace.TypeLeftOut:
			announces[line.LeftOut.Cause.String()] = model.Add(announces[line.LeftOut.Cause.String()], line.LeftOut.Count)
		case trace.TypeMember:
			names[line.Member.ID] = line.Name
		default:
		}
		return nil
	}
	results, err := Run(ctx, text, options)
	if err != nil {
		return nil, nil, err
	}
	announces[report.Acknowledged], tally.Policy = acknowledged, engine.directory.Policy()
	r := tally.Report()
	if r.Announces = report.CountAnnounces(announces); site != nil {
		ours := map[model.MemberID]report.Amounts{}
		for i := range results {
			member := results[i].Member
			a, err := ledger.GetMember.Call(&engine.host, engine.layout.MemberGroup(member), &member)
			if err != nil {
				return nil, nil, err
			}
			ours[member] = (&report.Account{Awarded: a.Awarded, Held: a.Held(), Forfeited: a.Forfeited, Charged: a.Charged}).Unenforced()
		}
		r.Comparison = report.Compare(ours, site)
	}
	r.Name(func(member model.MemberID) string { return names[member] })
	return results, r, nil
}
