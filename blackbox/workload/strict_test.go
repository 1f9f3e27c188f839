package workload

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/blackbox/record"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// judgeStrictly is judge without the excuses of doubt and restarter.unproven. As promise 1 says,
// each announce must have counted once the next has been answered.
func (m *miniature) judgeStrictly() string {
	claims := slices.Clone(m.claims)
	if broken := m.judge(); broken != "" {
		return broken
	}
	slices.SortStableFunc(claims, func(a, b record.Claim) int { return int(a.From - b.From) })
	var begins []record.Time
	var sent []amounts // before each of begins
	var sum amounts
	for _, claim := range claims {
		if !slices.Contains(begins[max(0, len(begins)-1):], claim.From) {
			begins, sent = append(begins, claim.From), append(sent, sum)
		}
		sum = sum.plus(claim)
	}
	if !m.counted.covers(sent[len(sent)-1]) {
		return "low"
	}
	totals := m.totals
	for i := 1; i < len(begins); i++ {
		for len(totals) > 1 && totals[1].To <= begins[i] {
			totals = totals[1:]
		}
		if !(amounts{}).plus(totals[0]).covers(sent[i-1]) {
			return "late"
		}
	}
	return ""
}

// failedStrictly returns the seeds, of the first few, on which a client fails judgeStrictly.
func failedStrictly(t *testing.T, play func(*miniature), level model.Level, seeds uint64) (failed []uint64) {
	for seed := range seeds {
		m := newMiniature(t, seed, level)
		if play(m); m.judgeStrictly() != "" {
			failed = append(failed, seed)
		}
	}
	return failed
}

// The known bugs below play these kinds.
var (
	countedLate  = []string{"many runs", "deaf, many runs", "deaf restarter"}
	countedShort = []string{"deaf, one key"}
)

func TestTheOtherKindsOfClientNeedNoExcuseAtTheNewestLevel(t *testing.T) {
	t.Parallel()
	for _, k := range kinds {
		if slices.Contains(slices.Concat(countedLate, countedShort), k.name) {
			continue
		}
		if failed := failedStrictly(t, k.play, NewestLevel, 4); failed != nil {
			t.Errorf("%s: the seeds %v fail", k.name, failed)
		}
	}
}

// expectExcuses is for the named kinds together, of whose seeds at most worst may fail.
func expectExcuses(t *testing.T, names []string, seeds uint64, worst int) {
	t.Helper()
	var all int
	for _, k := range kinds {
		if slices.Contains(names, k.name) {
			all += len(failedStrictly(t, k.play, NewestLevel, seeds))
		}
	}
	knownbug.Expect(t, all, knownbug.Bound[int]{Worst: worst}, "%d of %d clients fail", all, len(names)*int(seeds))
}

func TestKnownBugTheBlackBoxsDeafClientsCountLaterThanTheirNextAnnounce(t *testing.T) {
	t.Parallel()
	expectExcuses(t, countedLate, 20, 12)
}

func TestKnownBugTheBlackBoxsDeafTraderWithOneKeyLosesRuns(t *testing.T) {
	t.Parallel()
	expectExcuses(t, countedShort, 4, 4)
}

// That is why the traders echo across an upgrade.
func TestKnownBugTheBlackBoxsTradersLoseRunsAtLevel4WithoutTrackerIDs(t *testing.T) {
	t.Parallel()
	const seeds = 4
	failed := failedStrictly(t, func(m *miniature) { m.playTrader(trader{style: freshKeys}, quick, 2000) }, model.Level4, seeds)
	knownbug.ExpectUnsized(t, failed == nil, "%d of %d fail", len(failed), seeds)
}
