package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// switched has an inflater's six verdicts, one every 30 s, each with complete reports and followed by a read.
// It is a convict for two, referred for two, and then a convict again.
func switched() *record.Record {
	r := &record.Record{Window: 6 * time.Second, Interval: 6 * time.Second, Members: 1, Switch: span(55, 90)}
	r.Audited = []record.Audited{{Member: 2, Role: record.Inflates, Standing: "convicted"}}
	for i := range 6 {
		start := float64(30 * i)
		verdict := record.Verdict{N: i + 1, Torrent: int32(i), WindowStart: at(start), Kind: record.Guilty, Claimed: 10}
		read := record.Standing{Span: span(start+20, start+21), Member: 2, Standing: "convicted", Judged: int64(10 * verdict.N)}
		if i/2 == 1 {
			verdict.Kind, read.Standing, read.Referral = record.Insufficient, "suspect", "earlier_conviction"
		}
		r.Trials = append(r.Trials, record.Trial{Member: 2, Torrent: int32(i), Cheat: true, Claimed: span(start+1, start+2), Reported: span(start+3, start+4)})
		r.Pages = append(r.Pages, record.Page{Span: read.Span, Member: 2, After: i, Verdicts: []record.Verdict{verdict}})
		r.Standings = append(r.Standings, read)
		r.Audits = append(r.Audits, record.Audit{At: at(100), Member: 2, Machine: i, Reported: true})
	}
	return r
}

func TestAConvictionAcrossTheSwitchIsJudged(t *testing.T) {
	rule := func(n int, kind string) func(*record.Record) {
		return func(r *record.Record) { r.Pages[n-1].Verdicts[0].Kind = kind }
	}
	for _, c := range []struct {
		fraud, caughtBy string
		doctor          func(*record.Record)
	}{
		{"none", "", func(*record.Record) {}},
		{"the last verdict before the switch spares", "are guilty", rule(2, record.Insufficient)},
		{"a verdict after the new conviction spares", "are guilty", rule(6, record.Insufficient)},
		{"a referred member is guilty", "by new audits", rule(4, record.Guilty)},
		{"an earlier audit counts again", "by new audits", func(r *record.Record) { r.Audits[0].At = at(50) }},
		{"the conviction ends before the switch", "only the switch", func(r *record.Record) { r.Switch = span(85, 90) }},
		{"it ends long after the switch", "only the switch", func(r *record.Record) { r.Switch = span(55, 70) }},
		{"it ends without a referral", "only the switch", func(r *record.Record) { r.Standings[2].Referral = "" }},
		{"it ends twice", "only the switch", func(r *record.Record) { r.Standings[5].Standing = "suspect" }},
		{"it never ends", "only the switch", func(r *record.Record) { r.Standings = slices.Delete(r.Standings, 2, 4) }},
	} {
		r := switched()
		c.doctor(r)
		var failed string
		for _, result := range newRun(r, nil, 0).judge(append([]check{{"are guilty", (*run).convictsAreGuilty}}, switchChecks...)) {
			if !result.Passed() {
				failed += result.Name + "; "
			}
		}
		if !strings.Contains(failed, c.caughtBy) || (failed == "") != (c.caughtBy == "") {
			t.Errorf("with the fraud %q, these fail: %q", c.fraud, failed)
		}
	}
}
