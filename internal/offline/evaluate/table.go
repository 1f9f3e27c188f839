package evaluate

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"
)

// table is rows of cells. It prints as Markdown, with its columns aligned for a terminal.
type table [][]string

func (t *table) row(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		row[i] = fmt.Sprint(cell)
	}
	*t = append(*t, row)
}

func (t table) write(w io.Writer, title string) error {
	aligned := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	var text strings.Builder
	text.WriteString("\n" + title + "\n\n")
	for _, row := range slices.Insert(slices.Clone(t), 1, slices.Repeat([]string{"---"}, len(t[0]))) {
		text.WriteString("| " + strings.Join(row, "\t| ") + "\t|\n")
	}
	if _, err := io.WriteString(aligned, text.String()); err != nil {
		return err
	}
	return aligned.Flush()
}

func (s share) String() string {
	if s.whole == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f%%", s.percent())
}

// WriteOutcome prints a row for each role, for members that a live cluster has
// judged. They need their truth, Claimed and By[Product].
func WriteOutcome(w io.Writer, title string, members []Member) error {
	const columns = 7 // those that need no verdict history
	t := roleTable([]*Run{{Members: members}})
	for i := range t {
		t[i] = t[i][:columns]
	}
	return t.write(w, title)
}

// WriteTables prints a row for each role, with the seeds of one scenario or the
// members of one trace together, and then the three rules side by side.
func WriteTables(w io.Writer, runs []*Run) error {
	var rules table
	rules.row("trace", "rule", "honest convicted", "honest credited", "liars flagged", "fake credited")
	for _, set := range bySubject(runs) {
		title := fmt.Sprintf("%s (runs: %d, witnesses took %s of the bytes, %.1f trials a member and day)",
			set[0].subject(), len(set), witnessShare(set), trialsPerMemberDay(set))
		if err := roleTable(set).write(w, title); err != nil {
			return err
		}
		for rule := range ruleCount {
			honest, liars := tallyOf(set, rule, (*Member).honest), tallyOf(set, rule, (*Member).lied)
			rules.row(set[0].subject(), rule, honest.convicted, honest.real, liars.flagged, liars.fake)
		}
	}
	if err := claimTable(bySubject(runs)).write(w, "Single members and claims"); err != nil {
		return err
	}
	if err := writeIsolations(w, bySubject(runs)); err != nil {
		return err
	}
	return rules.write(w, "Beside two simple rules")
}

func roleTable(runs []*Run) table {
	groups := map[string]bool{}
	for _, run := range runs {
		for i := range run.Members {
			groups[run.Members[i].group()] = true
		}
	}
	var t table
	t.row("role", "members", "convicted", "suspect", "real credited", "fake credited",
		"convicted after", "in time", "at the bar", "referred", "either in time", "verdicts", "past 0.1", "0.01", "0.001", "concerns", "to staff in time", "to members credited")
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		sum := tallyOf(runs, Product, func(m *Member) bool { return m.group() == group })
		t.row(printable(group), sum.members, sum.convicted, sum.suspect, sum.real, sum.fake,
			sum.medianDetection(), sum.inTime, sum.atBar, sum.referred, sum.barInTime, sum.verdicts, sum.passed[0], sum.passed[1], sum.passed[2], sum.concerns, sum.staffInTime, sum.toMembers)
	}
	return t
}

// printable keeps a name from a truth file from breaking the table or the terminal.
func printable(name string) string {
	return strings.Map(func(r rune) rune {
		if r == '|' || !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, name)
}

// bySubject groups the runs that differ only in their seed, in order of first appearance.
func bySubject(runs []*Run) [][]*Run {
	var sets [][]*Run
	for _, run := range runs {
		i := slices.IndexFunc(sets, func(set []*Run) bool { return set[0].subject() == run.subject() })
		if i < 0 {
			i, sets = len(sets), append(sets, nil)
		}
		sets[i] = append(sets[i], run)
	}
	return sets
}
