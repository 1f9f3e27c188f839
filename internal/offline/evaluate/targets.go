package evaluate

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The scenarios behind the targets.
var (
	honestScenarios = []string{"ordinary", "hard", "outside-peers", "outage", "framed", "hard+ring"}
	// blindRings and wiseRings claim several times their upload, and the latter
	// know every witness address.
	blindRings   = []string{"ring", "ring-everywhere", "ring-booking", "ring-freeleech"}
	wiseRings    = []string{"ring-hiding", "ring-serving-witnesses"}
	blatantRings = slices.Concat(blindRings, wiseRings)
	// otherCheats have no target, and are measured all the same.
	otherCheats = []string{
		"ring-informed", "fakers-informed", "ring-subtle", "ring-one-copy", "jumps", "outage-cheats",
	}
	// judgedScenarios are those in which no honest member may be convicted.
	judgedScenarios = slices.Concat(honestScenarios, blatantRings, []string{"fakers"}, otherCheats)
	// storms get one seed each. The longest comes first, so that it starts first.
	storms = []string{surge, "storm", "storm-clean"}
)

// surge is a storm whose cheats have a day's record. At 60,000 members it would
// take longer than all the rest.
const (
	surge           = "surge+ring-everywhere+fakers"
	surgeMembers    = 10_000
	surgeDurationMs = 2 * model.DayMs
)

// month gives the honest failures that persist the time to add up.
const (
	month           = "framed+outside-peers+blocklists+blocklist-outside"
	monthMembers    = 400
	monthDurationMs = 30 * model.DayMs
)

// unprovable is the one honest case that the method cannot tell from a faker.
const unprovable = "blocklist-outside"

// sheet is the list of targets, being filled in.
type sheet struct {
	table
	runs []*Run
}

// Pictured picks, from the runs of TargetJobs, those that one picture can show:
// with audits, and with no cheats but those that have a target.
func Pictured(runs []*Run) []*Run {
	return newSheet(runs).simulated(true, slices.Concat(honestScenarios, blindRings, []string{"fakers", unprovable})...)
}

func newSheet(runs []*Run) *sheet {
	return &sheet{table: table{{"figure", "target", "measured", "result"}}, runs: runs}
}

// WriteTargets prints each target beside its figure, given the runs of TargetJobs.
func WriteTargets(w io.Writer, runs []*Run) error {
	for _, part := range []struct {
		title string
		fill  func(*sheet)
	}{
		{"Targets without audits", (*sheet).withoutAudits},
		{"Targets with audits", (*sheet).withAudits},
		{"Targets for single members and claims, with audits", (*sheet).credit},
		{"What cheats still gain, without / with audits", (*sheet).gains},
		{"What enemies can do to honest members, without / with audits", (*sheet).harms},
	} {
		s := newSheet(runs)
		part.fill(s)
		if err := s.write(w, part.title); err != nil {
			return err
		}
	}
	return nil
}

func (s *sheet) simulated(audits bool, names ...string) []*Run {
	return s.where(func(r *Run) bool {
		return r.Audits == audits && !r.truthful && slices.Contains(names, r.Scenario.Name)
	})
}

func (s *sheet) where(wanted func(*Run) bool) []*Run {
	return slices.DeleteFunc(slices.Clone(s.runs), func(r *Run) bool { return !wanted(r) })
}

func honestOf(runs []*Run) *tally { return tallyOf(runs, Product, (*Member).honest) }
func liarsOf(runs []*Run) *tally  { return tallyOf(runs, Product, (*Member).lied) }

// liarsThat picks the liars that can be dialled, or the rest.
func liarsThat(runs []*Run, reachable bool) *tally {
	return tallyOf(runs, Product, func(m *Member) bool { return m.lied() && m.Unreachable != reachable })
}

func (s *sheet) check(what, target string, measured any, met bool) {
	result := "MISSED"
	if met {
		result = "met"
	}
	s.row(what, target, measured, result)
}

func (s *sheet) atLeast(what string, percent float64, measured share) {
	s.check(what, fmt.Sprintf("at least %v%%", percent), measured, measured.percent() >= percent)
}

func (s *sheet) atMost(what string, percent float64, measured share) {
	s.check(what, fmt.Sprintf("at most %v%%", percent), measured, measured.percent() <= percent)
}

func (s *sheet) noneConvicted(what string, runs []*Run) {
	honest := tallyOf(runs, Product, func(m *Member) bool { return m.honest() && m.Case != unprovable })
	s.check(what, "0", fmt.Sprintf("%d of %d", honest.convicted, honest.members), honest.convicted == 0 && honest.members > 0)
}

func (s *sheet) withoutAudits() {
	judged := s.simulated(false, judgedScenarios...)
	s.noneConvicted("honest convicted, recorded", s.where(func(r *Run) bool { return r.Trace != "" }))
	s.noneConvicted("honest convicted, simulated", judged)
	verdicts := honestOf(judged).verdicts
	s.check("verdicts on those members", "at least 10000000", verdicts, verdicts >= 10_000_000)
	s.confidence(judged)

	for _, set := range []struct {
		about   string
		names   []string
		percent float64
	}{
		{"ordinary swarms", []string{"ordinary"}, 99.5},
		{"rings about", blatantRings, 99},
		{"outages", []string{"outage"}, 95},
		{"outside peers", []string{"outside-peers"}, 95},
		{"hard cases", []string{"hard"}, 95},
		{"hard cases and a ring", []string{"hard+ring"}, 95},
		{"framed seeders about", []string{"framed"}, 95},
	} {
		honest := honestOf(s.simulated(false, set.names...))
		s.atLeast("honest bytes credited, "+set.about, set.percent, honest.real)
		s.atMost("honest suspect, "+set.about, 0.5, share{float64(honest.suspect), float64(honest.members)})
	}
	s.baseline()
	for _, name := range blatantRings {
		liars := liarsOf(s.simulated(false, name))
		s.atLeast(name+": suspect or convicted", 90, liars.flagged)
		s.atMost(name+": fake bytes credited", 4, liars.fake)
	}
	for _, name := range []string{"real-a-inflate", "real-a-ring", "real-c-inflate", "real-c-ring"} {
		runs := s.where(func(r *Run) bool { return r.isFile(name) })
		s.atMost(name+": fake bytes credited", 5, liarsOf(runs).fake)
		s.atLeast(name+": honest bytes credited", 90, honestOf(runs).real)
	}
	s.storm()
	s.unprovable("3 days", s.simulated(false, unprovable))
}

// confidence checks that honest members pass 1/alpha no more often than alpha.
func (s *sheet) confidence(runs []*Run) {
	plain := tallyOf(runs, Product, func(m *Member) bool { return m.honest() && m.Case == "" })
	hard := tallyOf(runs, Product, func(m *Member) bool { return m.honest() && m.Case != "" })
	for i, alpha := range alphas {
		s.atMost(fmt.Sprintf("honest past confidence %v", 1-alpha), 100*alpha, plain.passed[i])
		s.atMost(fmt.Sprintf("hard cases past confidence %v", 1-alpha), 100*alpha, hard.passed[i])
	}
}

func (s *sheet) storm() {
	s.noneConvicted("storms: honest convicted", s.simulated(false, storms...))
	for _, name := range slices.Backward(storms) {
		runs := s.simulated(false, name)
		s.atLeast(name+": honest bytes credited", 99, honestOf(runs).real)
		if liars := liarsOf(runs); liars.members > 0 {
			s.atMost(name+": fake bytes credited", 3, liars.fake)
		}
	}
	var guilty, windows int64
	for _, run := range s.runs {
		guilty, windows = guilty+run.GuiltyMissingReports, windows+run.WindowsMissingReports
	}
	s.check("guilty in a window with missing reports", "0", fmt.Sprintf("%d in %d windows", guilty, windows), guilty == 0 && windows > 0)
}

func (s *sheet) unprovable(span string, runs []*Run) {
	sum := tallyOf(runs, Product, func(m *Member) bool { return m.Case == unprovable })
	s.row("honest, but blocks witnesses and serves outside peers, "+span, "none",
		fmt.Sprintf("%d convicted and %d suspect of %d, %s credited", sum.convicted, sum.suspect, sum.members, sum.real), "")
}

func (s *sheet) withAudits() {
	judged := s.simulated(true, judgedScenarios...)
	s.noneConvicted("honest convicted", judged)
	s.noneConvicted("honest convicted, 30 days of framing, outside peers and blocklists", s.simulated(true, month))
	s.noneConvicted("honest convicted, with late, repeated and lost messages", s.simulated(true, flaky))
	s.confidence(judged)
	var worst share
	for _, set := range bySubject(judged) {
		if taken := witnessShare(set); math.IsNaN(worst.percent()) || taken.percent() > worst.percent() {
			worst = taken
		}
	}
	s.atMost("bytes that witnesses take, worst scenario", 1, worst)
	for _, name := range []string{"ring", "triplers", "crowd-proxies"} {
		runs := s.simulated(true, name)
		liars := liarsOf(runs)
		s.atLeast(name+": at the bar or referred in time", 95, liars.barInTime)
		s.atLeast(name+": convicted in time, of those that can be dialled", 80, liarsThat(runs, true).inTime)
		s.row(name+": convicted in time, of all", "none", liars.inTime, "")
	}
	for _, name := range append([]string{"fakers"}, blindRings...) {
		s.atMost(name+": fake bytes credited", 1, liarsOf(s.simulated(true, name)).fake)
	}
	s.unprovable("3 days", s.simulated(true, unprovable))
	s.unprovable("30 days", s.simulated(true, month))
}
