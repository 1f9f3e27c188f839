package evaluate

import (
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// Each limit is what the design or a target allows, and the scorer is far from all of them. Any change to the
// audits draws these communities anew, so each bound lies a little past the worst seed that was seen.
func TestKnownBugCheatsArePaid(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, c := range []struct {
		scenario   string
		members    int
		durationMs int64
		percent    knownbug.Bound[float64]
		seeds      Seeds
	}{
		{"storm-throttled", 1000, model.DayMs / 4, knownbug.Bound[float64]{Right: 40, Worst: 98}, Seeds{First: 1, Count: 1}},
		{"ring-leeching", 400, model.DayMs, knownbug.Bound[float64]{Right: 5, Worst: 40}, Seeds{First: 1, Count: 1}},
		{"outage-cheats", 400, 3 * model.DayMs, knownbug.Bound[float64]{Right: 5, Worst: 45}, Seeds{First: 183003, Count: 1}},
	} {
		t.Run(c.scenario, func(t *testing.T) {
			t.Parallel()
			scenario, err := simulate.Find(c.scenario)
			if err != nil {
				t.Fatal(err)
			}
			scenario.Members, scenario.DurationMs = c.members, c.durationMs
			var runs []*Run
			for _, job := range c.seeds.Jobs(Job{Scenario: scenario, Audits: true}) {
				run, err := job.Do(t.Context(), func(float64) {})
				if err != nil {
					t.Fatal(err)
				}
				runs = append(runs, run)
			}
			cheats := tallyOf(runs, Product, (*Member).lied)
			if cheats.members == 0 {
				t.Fatal("nobody lied")
			}
			knownbug.Expect(t, cheats.fake.percent(), c.percent, "%v of the fake bytes are paid", cheats.fake)
		})
	}
}

// excusedFakersPercent returns the share of fake bytes that is paid in so many communities of fakers with a record.
func excusedFakersPercent(t *testing.T, count uint64, paired bool) float64 {
	scenario, err := simulate.Find("fakers-excused-known")
	if err != nil {
		t.Fatal(err)
	}
	scenario.Members, scenario.DurationMs = 400, 2*model.DayMs
	jobs := Seeds{First: 1, Count: count}.Jobs(Job{Scenario: scenario, Audits: true, paired: paired})
	runs := make([]*Run, len(jobs))
	var playing errgroup.Group
	playing.SetLimit(4)
	for i := range jobs {
		playing.Go(func() (err error) {
			runs[i], err = jobs[i].Do(t.Context(), func(float64) {})
			return err
		})
	}
	if err := playing.Wait(); err != nil {
		t.Fatal(err)
	}
	cheats := tallyOf(runs, Product, (*Member).lied)
	if cheats.members == 0 {
		t.Fatal("nobody lied")
	}
	return cheats.fake.percent()
}

// Paired communities hardly move when the audits are drawn anew. Level 5 pays 92.3% in these.
func TestKnownBugExcusedFakersWithARecordArePaid(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	paid := excusedFakersPercent(t, 20, true)
	knownbug.Expect(t, paid, knownbug.Bound[float64]{Right: 5, Worst: 94.8}, "%.1f%% of the fake bytes are paid", paid)
}

// These are the sixth release's own communities and limits, which it met. See journal/excused-fakers.md.
func TestExcusedFakersAndLiarsOnAFlakyNetworkStayWithinTheSixthReleasesLimits(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	if paid := excusedFakersPercent(t, 10, false); paid > 95 {
		t.Errorf("%.1f%% of excused fakers' bytes are paid", paid)
	}
	if decided := percentDecided(audited(t, flakyProxies, 2, 400_000)); decided < 70 {
		t.Errorf("%.1f%% of the liars on a flaky network are convicted or referred", decided)
	}
}

// The recording has only witnesses that came by chance, from whose reports a member with a blocklist is absent too.
func TestKnownBugFakersThatNoAuditWasSentToArePaid(t *testing.T) {
	t.Parallel()
	job := Job{Trace: filepath.Join(recordings, "real-c-phantom.jsonl.gz"), WindowMs: recordedIntervalMs, IntervalMs: recordedIntervalMs}
	run, err := job.Do(t.Context(), func(float64) {})
	if err != nil {
		t.Fatal(err)
	}
	fakers := liarsOf([]*Run{run})
	if fakers.members == 0 {
		t.Fatal("nobody lied")
	}
	knownbug.Expect(t, fakers.fake.percent(), knownbug.Bound[float64]{Right: 5, Worst: 48}, "%v of the fake bytes are paid", fakers.fake)
}
