package evaluate

import (
	"flag"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

var (
	pairedScenarios = flag.String("paired", "crowd-proxies", "the scenarios of the BenchmarkAgainst ones, with commas between")
	pairedQuiet     = flag.Duration("paired-quiet", 0, "how long before its end a community has no more releases")
	pairedSeeds     = flag.Uint64("paired-seeds", 4, "how many seeds it plays, from -seed up")
)

// BenchmarkAgainstLevel3 reports by how many points the newest rules differ with audits, and the standard errors.
func BenchmarkAgainstLevel3(b *testing.B) { benchmarkAgainst(b, model.ThirdLevelPolicy) }

// BenchmarkAgainstLevel6 is the same for the rules of release 0.7.0.
func BenchmarkAgainstLevel6(b *testing.B) { benchmarkAgainst(b, model.SixthLevelPolicy) }

func benchmarkAgainst(b *testing.B, founding func(windowMs, intervalMs int64) model.Policy) {
	for name := range strings.SplitSeq(*pairedScenarios, ",") {
		b.Run(name, func(b *testing.B) {
			scenario, err := simulate.Find(name)
			if err != nil {
				b.Fatal(err)
			}
			job, seeds := Job{Scenario: scenario, Audits: true, paired: true}, Seeds{*communitySeed, *pairedSeeds}
			job.Scenario.Members, job.Scenario.DurationMs = 3000, 2*model.DayMs
			job.Scenario.QuietMs = pairedQuiet.Milliseconds()
			if !strings.HasPrefix(name, "storm") {
				job.Scenario.Members, job.Scenario.WitnessHosts, job.BarMembers = 400, 12, 400_000
			}
			jobs := seeds.Jobs(job)
			job.founding = founding
			runs, err := NewSuite(append(jobs, seeds.Jobs(job)...)).Run(b.Context(), runtime.GOMAXPROCS(0))
			if err != nil {
				b.Fatal(err)
			}
			now, before := runs[:seeds.Count], runs[seeds.Count:]
			reportChange(b, "honest", before, now, func(runs []*Run) share { return honestOf(runs).real })
			reportChange(b, "fake", before, now, func(runs []*Run) share { return liarsOf(runs).fake })
			logRuns(b, "before", before)
			logRuns(b, "now", now)
		})
	}
}

func logRuns(b *testing.B, name string, runs []*Run) {
	var worst float64
	for i := range runs {
		if fake := liarsOf(runs[i : i+1]).fake; fake.whole > 0 {
			worst = max(worst, fake.percent())
		}
	}
	honest := honestOf(runs)
	b.Logf("%s: honest %v credited, %d suspect, %d convicted, %d concerns; fake %v paid, %.1f%% in the worst seed; witnesses took %v",
		name, honest.real, honest.suspect, honest.convicted, honest.concerns, liarsOf(runs).fake, worst, witnessShare(runs))
}

// reportChange takes the standard error of the two pooled ratios' difference by the delta method.
func reportChange(b *testing.B, unit string, before, now []*Run, shareOf func([]*Run) share) {
	residual := func(runs []*Run, i int) float64 {
		all, one := shareOf(runs), shareOf(runs[i:i+1])
		return (100*one.part - all.percent()*one.whole) / all.whole
	}
	var squares float64
	for i := range now {
		difference := residual(now, i) - residual(before, i)
		squares += difference * difference
	}
	seeds := float64(len(now))
	b.ReportMetric(shareOf(now).percent()-shareOf(before).percent(), unit+"-points")
	b.ReportMetric(math.Sqrt(squares*seeds/(seeds-1)), unit+"-stderr")
}
