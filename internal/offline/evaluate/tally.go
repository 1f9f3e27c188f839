package evaluate

import (
	"fmt"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// alphas are the error rates at which the stated confidence is checked.
var alphas = [...]float64{0.1, 0.01, 0.001}

// share is a part of a whole. It counts in floats, since claims can add up past 2^63.
type share struct{ part, whole float64 }

func (s *share) count(yes bool) {
	s.whole++
	if yes {
		s.part++
	}
}

func (s *share) add(part, whole int64) {
	s.part += float64(part)
	s.whole += float64(whole)
}

// percent is NaN when there was nothing to measure.
func (s share) percent() float64 { return 100 * s.part / s.whole }

// tally sums up what one rule did to some members.
type tally struct {
	members, convicted, atBar, referred, suspect, concerns, verdicts int64
	// real and fake are the credited shares of those bytes. A cheat's credit counts
	// as fake only where it exceeds what the cheat really sent.
	real, fake share
	// toMembers is real without the bytes that went to strangers, which should earn nothing.
	toMembers share
	// flagged is the share of liars that ended suspect or convicted.
	flagged share
	// inTime is the share of liars convicted within a day or ten swarms, whichever
	// is later, among those for whom that time came before the run ended.
	inTime share
	// barInTime is the same for reaching the bar, with either kind of bet.
	barInTime share
	// staffInTime also counts a concern.
	staffInTime share
	detectionMs []float64
	// passed is, for each alpha, the share whose confidence ever reached 1-alpha.
	passed [len(alphas)]share
}

func tallyOf(runs []*Run, rule Rule, counts func(*Member) bool) *tally {
	t := new(tally)
	for _, run := range runs {
		for i := range run.Members {
			if m := &run.Members[i]; counts(m) {
				t.add(run, m, rule)
			}
		}
	}
	slices.Sort(t.detectionMs)
	return t
}

func (t *tally) add(run *Run, m *Member, rule Rule) {
	result := &m.By[rule]
	convicted := result.Standing == judge.Convicted
	t.members++
	t.verdicts += m.Verdicts
	if convicted {
		t.convicted++
	} else if result.Standing == judge.Suspect {
		t.suspect++
	}
	if m.BarAtMs != 0 || convicted {
		t.atBar++
	}
	if m.ReferredAtMs != 0 {
		t.referred++
	}
	if m.ConcernAtMs != 0 {
		t.concerns++
	}
	if m.Verdicts > 0 {
		for i, alpha := range alphas {
			t.passed[i].count(m.Confidence >= 1-alpha)
		}
	}
	sent := max(0, m.TrueUploaded-m.ToStrangers)
	t.toMembers.add(min(result.Credited, sent), sent)
	if !m.lied() {
		t.real.add(result.Credited, m.Claimed)
		return
	}
	t.real.add(min(result.Credited, m.TrueUploaded), m.TrueUploaded)
	t.fake.add(max(0, result.Credited-m.TrueUploaded), m.ClaimedUploaded-m.TrueUploaded)
	t.flagged.count(result.Standing != judge.Good)
	if convicted {
		t.detectionMs = append(t.detectionMs, float64(run.detectionMs(m, rule)))
	}
	if dueMs, came := run.dueMs(m); came {
		inTime := convicted && result.ConvictedAtMs <= dueMs
		t.inTime.count(inTime)
		by := func(atMs int64) bool { return atMs != 0 && atMs <= dueMs }
		either := inTime || by(m.BarAtMs) || by(m.ReferredAtMs)
		t.barInTime.count(either)
		t.staffInTime.count(either || by(m.ConcernAtMs))
	}
}

// medianDetection is over the convicted liars.
func (t *tally) medianDetection() string {
	if len(t.detectionMs) == 0 {
		return "-"
	}
	median := time.Duration(quantile(t.detectionMs, 0.5)) * time.Millisecond
	if median >= time.Hour {
		return fmt.Sprintf("%.1fh", median.Hours())
	}
	return median.Round(time.Second).String()
}

// quantile is NaN when there are no values.
func quantile(sorted []float64, p float64) float64 {
	if len(sorted) == 0 {
		return math.NaN()
	}
	return stat.Quantile(p, stat.Empirical, sorted, nil)
}

const hourMs = model.DayMs / 24

func witnessShare(runs []*Run) share {
	var taken share
	for _, run := range runs {
		taken.add(run.WitnessBytes, run.MovedBytes)
	}
	return taken
}

func trialsPerMemberDay(runs []*Run) float64 {
	var trials share
	for _, run := range runs {
		trials.add(run.Trials*model.DayMs, int64(len(run.Members))*run.Period.LengthMs())
	}
	return trials.part / max(1, trials.whole)
}
