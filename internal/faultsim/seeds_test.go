package faultsim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/longtest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed to run")
	seedCount = flag.Uint64("seeds", 40, "how many seeds to run")
	promise   = flag.Int("promise", 0, "heed only the checker of the promise with this number, and stop once it fails")
	story     = flag.Bool("story", false, "print the faults and what the nodes log")
)

// TestMain trades memory for time. A run keeps a few megabytes and allocates hundreds, so the collector's
// usual pace takes a tenth of its time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}

// failuresMax ends a sweep early, since the first few failures tell the story.
const failuresMax = 5

// coverageSeedsMin is how many seeds it takes to reach even the rarest path.
const coverageSeedsMin = 2000

// Events that a healthy simulated cluster never has. Unit tests in package
// replica reach these.
var neverSimulated = []string{"messages_rejected", "batches_shed"}

// These need a long death, and then another fault.
var onlyAfterDeaths = []string{"cleared_by_partner", "waived_for_a_loss", "waived_by_operator"}

func TestSeeds(t *testing.T) {
	sweep(t, Run, *seedCount, slices.Concat(onlyWithMoves, onlyWithSplits, onlyAfterDeaths, neverSimulated))
}

func TestSeedsOnABeat(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	sweep(t, func(seed uint64, options Options) (map[string]uint64, error) {
		options.Beat = true
		return []func(uint64, Options) (map[string]uint64, error){RunZoned, Run, RunSplitting, Run}[seed%4](seed, options)
	}, max(1, *seedCount/8), neverSimulated)
}

var onlyWithMoves = []string{"incarnations_superseded"}

var onlyWithSplits = []string{"splits_applied", "splits_missed"}

func TestSplittingSeeds(t *testing.T) {
	sweep(t, RunSplitting, max(1, *seedCount/4), slices.Concat(onlyWithMoves, onlyAfterDeaths, neverSimulated))
}

// These runs are larger, so there are fewer.
func TestZonedSeeds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	sweep(t, RunZoned, max(1, *seedCount/4), slices.Concat(onlyWithMoves, onlyWithSplits, onlyAfterDeaths, neverSimulated))
}

func TestStallingSeeds(t *testing.T) {
	sweep(t, RunStalling, max(1, *seedCount/4), slices.Concat(onlyWithSplits, onlyAfterDeaths, neverSimulated))
}

func TestOutlivingSeeds(t *testing.T) {
	sweep(t, RunOutliving, max(1, *seedCount/4), neverSimulated)
}

// tightShare is how many of -seeds there are for each tight one.
const tightShare = 4

func TestTightSeeds(t *testing.T) {
	sweep(t, RunTight, max(1, *seedCount/tightShare), slices.Concat(onlyWithMoves, onlyAfterDeaths, neverSimulated))
}

func TestCombinedSeeds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	sweep(t, RunCombined, max(1, *seedCount/4), slices.Concat(onlyAfterDeaths, neverSimulated))
}

// A change of the product shifts what a seed draws, so each of their causes has a scripted test too.
func TestSeedsThatOnceFailed(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, c := range map[string]struct {
		run   func(uint64, Options) (map[string]uint64, error)
		seeds []uint64
	}{
		"plain":     {Run, []uint64{1529, 1630, 5575, 7018}},
		"splitting": {RunSplitting, []uint64{271, 287, 295, 100475, 100588, 200832}},
		"zoned":     {RunZoned, []uint64{34}},
		"stalling":  {RunStalling, []uint64{24, 65, 66, 113, 117}},
		"combined":  {RunCombined, []uint64{1000210, 1000378, 2000293, 2001134}},
	} {
		for _, seed := range c.seeds {
			t.Run(fmt.Sprint(name, "_", seed), func(t *testing.T) {
				t.Parallel()
				if _, err := c.run(seed, flagOptions()); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func sweep(t *testing.T, run func(uint64, Options) (map[string]uint64, error), seeds uint64, unreachable []string) {
	var mu sync.Mutex
	total, failures, caught := map[string]uint64{}, 0, false
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		runs.Go(func() error {
			counts, err := run(seed, flagOptions())
			mu.Lock()
			defer mu.Unlock()
			for name, count := range counts {
				total[name] += count
			}
			if err != nil {
				failures++
				caught = caught || *promise != 0 && strings.HasPrefix(err.Error(), promises[*promise-1])
				t.Errorf("%v\nrepeat with: go test ./internal/faultsim -run %s$ -seed %d -seeds 1 -story -v", err, t.Name(), seed)
			}
			return nil
		})
		mu.Lock()
		enough := failures >= failuresMax || caught
		mu.Unlock()
		if enough {
			break
		}
	}
	_ = runs.Wait() // Failures are reported as they come.
	var table strings.Builder
	for _, name := range slices.Sorted(maps.Keys(total)) {
		fmt.Fprintf(&table, "\n%12d %s", total[name], name)
		if total[name] == 0 && seeds >= coverageSeedsMin && !slices.Contains(unreachable, name) {
			t.Errorf("%s never happened", name)
		}
	}
	t.Logf("%d seeds from %d:%s", seeds, *firstSeed, &table)
}

func flagOptions() Options {
	options := Options{Promise: *promise}
	if *story {
		options.Story = os.Stdout
	}
	return options
}

func TestASeedRepeatsExactly(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for i := range uint64(8) {
		var first, second strings.Builder
		run, seed := []func(uint64, Options) (map[string]uint64, error){Run, RunTight}[i/4], i%4
		firstCounts, _ := run(seed, Options{Story: &first})
		secondCounts, _ := run(seed, Options{Story: &second})
		if first.Len() == 0 || first.String() != second.String() || !maps.Equal(firstCounts, secondCounts) {
			t.Errorf("run %d gave two stories, or none", i)
		}
	}
}
