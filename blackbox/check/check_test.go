package check

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

func at(seconds float64) record.Time { return record.Time(seconds * 1e6) }

func span(from, to float64) record.Span { return record.Span{From: at(from), To: at(to)} }

// Node 0 is cut off, and later killed.
var faults = []record.Fault{
	{Kind: "partition", From: at(100), To: at(120), CutOff: []int{0}},
	{Kind: "kill", From: at(200), To: at(205), Down: []int{0}},
	{Kind: "delay", From: at(230), To: at(243), Sick: []int{0}},
}

// sound is a run that keeps every promise. Member 1 claims 70 bytes on torrent
// 0, and 30 on torrent 1, whose witness never reports. Their window starts at
// 0, is due at 13.6 s and has its deadline at 25.6 s.
func sound() *record.Record { return withAudits(withoutAudits()) }

// withAudits adds member 2, which is convicted on torrent 2 and lacks a report on torrent 3,
// and member 3, whose passkey is stolen. The site has paid member 1.
func withAudits(r *record.Record) *record.Record {
	r.Members, r.HasAudits, r.HasSite = 1, true, true
	r.Audited = []record.Audited{
		{Member: 2, Role: record.Inflates, Standing: "convicted"},
		{Member: 3, Role: record.Robbed, Standing: "suspect", Referral: "needs_new_passkey"},
	}
	for machine := range 6 { // the bar is at 3.8
		r.Audits = append(r.Audits, record.Audit{Member: 2, Machine: machine, Took: 32, Reported: true})
	}
	r.Claims = append(r.Claims,
		record.Claim{Span: span(1, 2), Member: 2, Torrent: 2, Uploaded: 500}, record.Claim{Span: span(1, 2), Member: 2, Torrent: 3, Uploaded: 76})
	r.Trials = append(r.Trials,
		record.Trial{Member: 2, Torrent: 2, Cheat: true, Claimed: span(1, 2), Reported: span(3, 4)}, record.Trial{Member: 2, Torrent: 3, Cheat: true})
	r.Pages = append(r.Pages, record.Page{Span: span(26, 27), Member: 2, Verdicts: []record.Verdict{
		{N: 1, Torrent: 2, Kind: record.Guilty, Claimed: 500}, {N: 2, Torrent: 3, Kind: record.Insufficient, Claimed: 76}}})
	r.Replays[0].Verdicts += 2
	final := record.Totals{Claimed: 576, Forfeited: 576}
	r.Reads = append(r.Reads,
		record.Read{Span: span(310, 311), Member: 2, Totals: final, Source: record.Final},
		record.Read{Span: span(312, 313), Member: 2, Totals: final, Source: record.Feed},
		record.Read{Span: span(310, 311), Member: 3, Source: record.Final})
	paid := record.Balance{Awarded: 70, Charged: 5}
	r.Payments = []record.Payment{{Member: 1, Ledger: paid, Site: paid, Read: true}, {Member: 2, Read: true}}
	return r
}

func withoutAudits() *record.Record {
	plausible := record.Verdict{N: 1, Torrent: 0, Kind: "plausible", Claimed: 70, Digest: 1}
	unreported := record.Verdict{N: 2, Torrent: 1, Kind: record.Insufficient, Claimed: 30, Digest: 2}
	final := record.Totals{Claimed: 100, Credited: 70, Held: 30, Downloaded: 5}
	return &record.Record{
		Window: 6 * time.Second, Interval: 6 * time.Second, Load: span(0, 300), Probes: 1,
		Claims: []record.Claim{
			{Span: span(1, 2), Member: 1, Torrent: 0, Uploaded: 70, Downloaded: 5},
			{Span: span(4, 5), Member: 1, Torrent: 1, Uploaded: 30},
		},
		Reads: []record.Read{
			{Span: span(2, 3), Member: 1, Totals: record.Totals{Claimed: 70, Held: 70, Downloaded: 5}},
			{Span: span(11, 12), Member: 1, Totals: record.Totals{Claimed: 100, Held: 100, Downloaded: 5}},
			{Span: span(40, 41), Member: 1, Totals: final},
			{Span: span(310, 311), Member: 1, Totals: final, Source: record.Final},
			{Span: span(312, 313), Member: 1, Totals: final, Source: record.Feed},
		},
		Pages: []record.Page{
			{Span: span(14, 15), Member: 1, Verdicts: []record.Verdict{plausible}},
			{Span: span(26, 27), Member: 1, After: 1, Verdicts: []record.Verdict{unreported}},
			{Span: span(310, 311), Member: 1, Verdicts: []record.Verdict{plausible, unreported}},
		},
		Statements: []record.Statement{
			{Span: span(20, 21), Member: 1, Credited: 60, Digests: []uint32{1}},
			{Span: span(50, 51), Member: 1, Credited: 70, Digests: []uint32{1, 2}},
			{Span: span(310, 311), Member: 1, Credited: 70, Digests: []uint32{1, 2, 3, 4}, Decisions: 2},
		},
		Decisions: []record.Decision{
			{Span: span(60, 61), Member: 1, Blocks: true, InHistory: true},
			{Span: span(70, 71), Member: 1, InHistory: true},
		},
		Accesses: []record.Access{
			{Span: span(61, 61.1), Member: 1},
			{Span: span(62, 62.1), Member: 1, Refused: true},
			{Span: span(63, 63.1), Member: 1, Node: 1},
			{Span: span(66, 66.1), Member: 1, Node: 2, Refused: true},
			{Span: span(69.9, 70.1), Member: 1},
			{Span: span(70.9, 71.1), Member: 1, Refused: true},
			{Span: span(71.1, 72), Member: 1},
		},
		Trials: []record.Trial{{Member: 1, Torrent: 1, Joined: span(2, 3)}, {Member: 1, Torrent: 0, Joined: span(0, 1), Claimed: span(1, 2), Reported: span(3, 4)}},
		Snatches: []record.Snatch{
			{Span: span(1, 4)},
			{Span: span(2, 3), Scrape: true, Count: 1},
			{Span: span(3.5, 5), Scrape: true, Count: 1},
		},
		HasEdits: true,
		Edits:    []record.Edit{{Member: 1, Want: record.Settings{Name: "b", DownPercent: 50}, Got: record.Settings{Name: "b", DownPercent: 50}}},
		Speeders: []record.Speeder{{Member: 1, Standing: "suspect"}},
		Replays:  []record.Replay{{Windows: 2, Verdicts: 2}},
		Readiness: []record.Attempt{
			{Span: span(101.9, 102), Outcome: record.Served},
			{Span: span(102, 102.1), Outcome: record.TryAgain},
			{Span: span(241, 241.1), Node: 1, Outcome: record.Served},
			{Span: span(205.5, 205.6), Outcome: record.TryAgain},
		},
		Attempts: []record.Attempt{
			{Span: span(99, 100), Outcome: record.Served, Ticketed: true},
			{Span: span(101, 105), Outcome: record.TryAgain},
			{Span: span(101, 102), Node: 1, Outcome: record.TryAgain},
			{Span: span(102, 103), Node: 1, Outcome: record.Served},
			{Span: span(201, 201.1), Outcome: record.Unreachable},
			{Span: span(220, 220.1), Connected: at(199), Outcome: record.Broken},
		},
	}
}

// editVerdict changes member 1's verdict n wherever it was seen.
func editVerdict(r *record.Record, n int, edit func(*record.Verdict)) {
	for _, page := range r.Pages {
		for i := range page.Verdicts {
			if page.Member == 1 && page.Verdicts[i].N == n {
				edit(&page.Verdicts[i])
			}
		}
	}
}

var doctorings = []struct {
	fraud, caughtBy string
	doctor          func(r *record.Record)
}{
	{"an announce is never taken", "acknowledged in the end", func(r *record.Record) { r.Claims[0].To = 0 }},
	{"an upload is lost", "totals equal", func(r *record.Record) { r.Reads[3].Claimed-- }},
	{"an upload counts twice", "totals equal", func(r *record.Record) { r.Reads[3].Claimed += 30 }},
	{"an unproven upload counts twice", "totals equal", func(r *record.Record) { r.Claims[1].Unproven, r.Reads[3].Claimed = true, 130 }},
	{"a proven upload is lost beside an unproven one", "totals equal", func(r *record.Record) { r.Claims[1].Unproven, r.Reads[3].Claimed = true, 69 }},
	{"a ticket is redirected again", "redirect leads", func(r *record.Record) { r.Attempts[0].Outcome = record.Wrong }},
	{"a download is lost", "totals equal", func(r *record.Record) { r.Reads[3].Downloaded = 0 }},
	{"a member cannot be read", "totals equal", func(r *record.Record) { r.Reads = r.Reads[:3] }},
	{"a total runs ahead", "ahead of what was sent", func(r *record.Record) { r.Reads[0].Claimed++ }},
	{"a total lags", "within 5 s", func(r *record.Record) { r.Reads[1].Claimed = 70 }},
	{"the feed lags without a word", "within 5 s", func(r *record.Record) { r.Reads[1].Source, r.Reads[1].Claimed = record.Feed, 70 }},
	{"the feed lags more than it says", "within 5 s", func(r *record.Record) {
		r.Reads[1].Delayed, r.Reads[1].Through, r.Reads[1].Claimed = true, r.Claims[1].To+1, 70
	}},
	{"a scrape goes back", "linearizable", func(r *record.Record) { r.Snatches[2].Count = 0 }},
	{"a snatch counts twice", "linearizable", func(r *record.Record) { r.Snatches[2].Count = 2 }},
	{"a verdict is early", "before its window is due", func(r *record.Record) { r.Pages[0].Span = span(13, 13.5) }},
	{"a report is not awaited", "waits for reports", func(r *record.Record) { r.Pages[1].Span = span(25, 25.5) }},
	{"guilty without reports", "give insufficient", func(r *record.Record) {
		r.Trials[0].Cheat = true
		editVerdict(r, 2, func(v *record.Verdict) { v.Kind = record.Guilty })
	}},
	{"no report is enough", "complete reports", func(r *record.Record) {
		editVerdict(r, 1, func(v *record.Verdict) { v.Kind = record.Insufficient })
	}},
	{"one complete report of two is not enough", "other verdicts", func(r *record.Record) {
		r.Trials[0].Claimed, r.Trials[0].Reported = span(4, 5), span(20, 21)
	}},
	{"a convict is guilty without a report", "never guilty", func(r *record.Record) { r.Pages[3].Verdicts[1].Kind = record.Guilty }},
	{"a convict is spared with all reports", "are guilty", func(r *record.Record) { r.Trials[3].Claimed, r.Trials[3].Reported = span(1, 2), span(3, 4) }},
	{"an inflater goes free", "is convicted", func(r *record.Record) { r.Audited[0].Standing = "suspect" }},
	{"one audit too few convicts", "the bar", func(r *record.Record) { r.Audits[0].Reported = false }},
	{"two machines convict", "the bar", func(r *record.Record) {
		for i := range r.Audits {
			r.Audits[i].Machine %= 2
		}
	}},
	{"a framed member is guilty", "no honest member", func(r *record.Record) { r.Audited[0].Role, r.Trials = record.Framed, r.Trials[:2] }},
	{"a robbed member is convicted", "stolen passkey", func(r *record.Record) { r.Audited[1].Standing = "convicted" }},
	{"an impossible speed is let pass", "impossible speed", func(r *record.Record) { r.Speeders[0].Standing = "good" }},
	{"an inflater is paid", "paid only", func(r *record.Record) { r.Reads[5].Credited = 400 }},
	{"the site pays few members", "site ends level", func(r *record.Record) {
		r.Claims = append(r.Claims, record.Claim{Member: 3, Uploaded: 1})
		r.Payments = append(r.Payments, record.Payment{Member: 3, Read: true})
	}},
	{"the site pays twice", "site ends level", func(r *record.Record) { r.Payments[0].Site.Awarded *= 2 }},
	{"neither ledger nor site charges", "site ends level", func(r *record.Record) { r.Payments[0].Site.Charged, r.Payments[0].Ledger.Charged = 0, 0 }},
	{"a sickness leaves no node ready", "stays ready", func(r *record.Record) { r.Readiness[2].Outcome = record.TryAgain }},
	{"an honest member is guilty", "no honest member", func(r *record.Record) {
		editVerdict(r, 1, func(v *record.Verdict) { v.Kind = record.Guilty })
	}},
	{"replay differs", "replay is identical", func(r *record.Record) { r.Replays[0].Differences = 1 }},
	{"replay skips a verdict", "replay is identical", func(r *record.Record) { r.Replays[0].Verdicts = 1 }},
	{"replay fails", "replay is identical", func(r *record.Record) { r.Replays[0].Error = "exit status 1" }},
	{"a claim is judged elsewhere", "add up", func(r *record.Record) { editVerdict(r, 1, func(v *record.Verdict) { v.Torrent = 2 }) }},
	{"a window is judged twice", "one verdict", func(r *record.Record) { editVerdict(r, 2, func(v *record.Verdict) { v.Torrent = 0 }) }},
	{"claimed falls", "never go backwards", func(r *record.Record) { r.Reads[2].Claimed = 70 }},
	{"credit falls", "never go backwards", func(r *record.Record) { r.Reads[3].Credited = 0 }},
	{"a forfeit is undone", "never go backwards", func(r *record.Record) { r.Reads[2].Forfeited = 1 }},
	{"held bytes vanish", "credited + held", func(r *record.Record) { r.Reads[2].Held = 0 }},
	{"a verdict changes", "never change", func(r *record.Record) { r.Pages[2].Verdicts[0].Digest++ }},
	{"a verdict disappears", "never change", func(r *record.Record) { r.Pages[2].Verdicts = r.Pages[2].Verdicts[:1] }},
	{"a number is skipped", "never change", func(r *record.Record) { r.Pages[1].After = 0 }},
	{"an entry changes", "entries never change", func(r *record.Record) { r.Statements[1].Digests[0]++ }},
	{"an entry disappears", "entries never change", func(r *record.Record) { r.Statements[1].Digests = nil }},
	{"credit has no entry", "entries add up", func(r *record.Record) { r.Statements[1].Credited-- }},
	{"an entry is never paid", "entries add up", func(r *record.Record) { r.Statements[1].Credited++ }},
	{"the feed omits a member", "feed ends level", func(r *record.Record) { r.Reads = r.Reads[:4] }},
	{"a late attempt bans again", "is one entry", func(r *record.Record) { r.Statements[2].Decisions++ }},
	{"a pardon has no entry", "is one entry", func(r *record.Record) { r.Statements[2].Decisions-- }},
	{"a ban is slow", "ban holds", func(r *record.Record) { r.Accesses[3].Refused = false }},
	{"a ban is undone for a moment", "ban holds", func(r *record.Record) { r.Accesses[2].Node = 0 }},
	{"a pardon is undone for a moment", "pardon holds", func(r *record.Record) { r.Accesses[6].Refused = true }},
	{"a given-up witness is not missed", "give insufficient", func(r *record.Record) {
		r.Trials[0].Joined = span(-100, -99)
		editVerdict(r, 2, func(v *record.Verdict) { v.Kind = "plausible" })
	}},
	{"a minority acknowledges", "minority", func(r *record.Record) { r.Attempts[1].Outcome = record.Served }},
	{"a minority stays ready", "unready", func(r *record.Record) { r.Readiness[1].Outcome = record.Served }},
	{"a node is never ready", "unready", func(r *record.Record) { r.Readiness[0].Outcome = record.TryAgain }},
	{"a refusal is slow", "within 10 s", func(r *record.Record) { r.Attempts[1].To = at(111.5) }},
	{"a node dies by itself", "within 10 s", func(r *record.Record) { r.Attempts[4].Node = 1 }},
	{"a connection breaks that was made after the restart", "breaks no connection", func(r *record.Record) { r.Attempts[5].Connected = at(206) }},
	{"a connection breaks beside another node's death", "breaks no connection", func(r *record.Record) { r.Attempts[5].Node = 1 }},
	{"a sick node breaks an API call", "breaks no connection", func(r *record.Record) {
		r.Attempts[5] = record.Attempt{Span: span(235, 236), Connected: at(231), Torrent: record.NoTorrent, Outcome: record.Broken}
	}},
	{"a sick node does not answer", "within 10 s", func(r *record.Record) { r.Attempts[5] = record.Attempt{Span: span(230, 242), Outcome: record.TimedOut} }},
	{"a late attempt brings back a name", "write takes effect", func(r *record.Record) { r.Edits[0].Got.Name = "a" }},
	{"half of a write is lost", "write takes effect", func(r *record.Record) { r.Edits[0].Got.DownPercent = 100 }},
	{"a witness owes a report because its clock is ahead", "other verdicts", func(r *record.Record) {
		r.Trials[1].ClockError = time.Hour
		editVerdict(r, 1, func(v *record.Verdict) { v.Kind = record.Insufficient })
	}},
	{"a passkey is called unknown", "no final refusal", func(r *record.Record) { r.Surprises = []record.Surprise{{Text: "unknown passkey"}} }},
}

func TestSoundRecordPasses(t *testing.T) {
	var report strings.Builder
	if !Report(&report, sound(), faults, 0) {
		t.Fatal(report.String())
	}
}

func TestEachCheckRejectsADoctoredRecord(t *testing.T) {
	proven := map[string]bool{}
	for _, c := range doctorings {
		r := sound()
		c.doctor(r)
		caught := false
		for _, result := range All(r, faults, 0) {
			if strings.Contains(result.Name, c.caughtBy) && result.Violations > 0 {
				caught, proven[result.Name] = true, true
			}
		}
		if !caught || Report(io.Discard, r, faults, 0) {
			t.Errorf("%s, and %q lets it pass", c.fraud, c.caughtBy)
		}
	}
	for _, check := range slices.Concat(checks, auditChecks, editChecks, siteChecks, sicknessChecks) {
		if !proven[check.name] {
			t.Errorf("no doctored record tests %q", check.name)
		}
	}
}

func TestStatementsThatWereReadOnlyAfterTheLoadAreNoCase(t *testing.T) {
	r := sound()
	last, again := r.Statements[2], r.Statements[2]
	again.Span = span(312, 313)
	r.Statements = []record.Statement{last, again}
	for _, result := range All(r, faults, 0) {
		if strings.Contains(result.Name, "entries never change") == result.Passed() {
			t.Errorf("got %+v", result)
		}
	}
}

func TestOnlyAFaultExcusesADelayAndOnlyAsFarAsItIsStated(t *testing.T) {
	calm, inFault := span(11, 12), span(110, 111)
	for name, c := range map[string]struct {
		span   record.Span
		delay  record.Delay
		passes bool
	}{
		"a true time without a fault":   {calm, record.Delay{Stated: true, Delayed: true, Through: at(3)}, false},
		"no time without a fault":       {calm, record.Delay{Stated: true, Delayed: true}, false},
		"a true time in a fault":        {inFault, record.Delay{Stated: true, Delayed: true, Through: at(3)}, true},
		"no time in a fault":            {inFault, record.Delay{Stated: true, Delayed: true}, true},
		"a false time in a fault":       {inFault, record.Delay{Stated: true, Delayed: true, Through: at(6)}, false},
		"no word in a fault":            {inFault, record.Delay{Stated: true}, false},
		"no word from an earlier level": {inFault, record.Delay{}, true},
	} {
		r := sound()
		r.Reads[1].Span, r.Reads[1].Delay, r.Reads[1].Claimed = c.span, c.delay, 70
		results := All(r, faults, 0)
		result := results[slices.IndexFunc(results, func(r Result) bool { return strings.Contains(r.Name, "within 5 s") })]
		if result.Passed() != c.passes {
			t.Errorf("%s: %+v", name, result)
		}
	}
}

func TestACheckWithoutCasesFails(t *testing.T) {
	for _, result := range All(&record.Record{HasAudits: true, HasSite: true, HasEdits: true}, nil, 0) {
		if result.Passed() {
			t.Errorf("%q passes an empty record", result.Name)
		}
	}
}

func TestCostOfAFault(t *testing.T) {
	r := sound()
	r.Load = span(99, 104)
	got := Costs(r, faults)[1]
	if got.Gap != 3*time.Second || got.Announces != 2 || got.Refused != 1 || got.P99 != time.Second {
		t.Errorf("got %+v", got)
	}
}

func TestFinalizationLag(t *testing.T) {
	r := withoutAudits()
	r.Trials, r.Pages[0].Span = r.Trials[:1], span(18, 19)
	// The second page lacks only the verdict that waits for a report.
	r.Pages = append(r.Pages, record.Page{Span: span(16.6, 17), Member: 1}, record.Page{Span: span(24, 25), Member: 1, After: 1})
	if lag, pages := FinalizationLag(r, faults); lag != 3*time.Second || pages != 1 {
		t.Errorf("got %v in %d pages", lag, pages)
	}
}

func TestRestoreIsJudged(t *testing.T) {
	for fraud, doctor := range map[string]func(r *record.Record){
		"":                         func(*record.Record) {},
		"an upload is lost":        func(r *record.Record) { r.Reads[3].Claimed = 70; r.Pages[2].Verdicts[1].Claimed = 0 },
		"a download counts twice":  func(r *record.Record) { r.Reads[3].Downloaded *= 2 },
		"a claim is judged twice":  func(r *record.Record) { r.Pages[2].Verdicts[1].Claimed *= 2 },
		"an older verdict changes": func(r *record.Record) { r.Pages[2].Verdicts[0].Digest++ },
		"replay differs":           func(r *record.Record) { r.Replays[0].Differences = 1 },
	} {
		restored := withoutAudits()
		doctor(restored)
		restored.Pages = restored.Pages[2:]
		if ReportRestore(io.Discard, withoutAudits(), span(20, 21), restored) != (fraud == "") {
			t.Errorf("%q is misjudged", fraud)
		}
	}
}
