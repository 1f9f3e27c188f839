package proof_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/oracle"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// bare is a request without a tracker id.
type bare struct {
	atSec             int64
	event             string
	uploaded          int64
	url, endpoint, id int
}

// countWithinOracle requires that no world has less than is counted. Every redirect is followed.
func countWithinOracle(t *testing.T, prefix string, requests []bare) (h oracle.History, counted int64) {
	t.Helper()
	h.Prefix = prefix
	for _, q := range requests {
		h.Requests = append(h.Requests, oracle.Request{
			AtMs: 1e6 + 1000*q.atSec, Event: model.ParseEvent([]byte(q.event)), Uploaded: q.uploaded, URL: q.url, Endpoint: q.endpoint, ID: q.id, Echoes: -1,
		})
	}
	counted = play(t, &h, slices.Repeat([]bool{true}, len(requests)))
	if w, found := h.Find(counted - 1); found {
		t.Errorf("%s: counted %d, but this has less:\n%s", prefix, counted, h.Tell(w))
	}
	return h, counted
}

// requireLeast requires a count, and that it is the least total of any world.
func requireLeast(t *testing.T, want int64, prefix string, requests []bare) {
	t.Helper()
	h, counted := countWithinOracle(t, prefix, requests)
	if _, found := h.Find(want); !found || counted != want {
		t.Errorf("%s: counted %d, want %d; a world has that: %v", prefix, counted, want, found)
	}
}

// The second stopped may be the first run's, late, and the second run then goes on from 2 to 3.
func TestAnotherRunsStoppedEndsNoRunOfEqualSize(t *testing.T) {
	for _, prefix := range []string{"-qB4520-", "-lt0D80-", "A2-1-36-"} {
		requireLeast(t, 5, prefix, []bare{
			{0, "started", 0, 0, 0, 0}, {1800, "stopped", 2, 0, 0, 0}, {3600, "", 2, 1, 0, 0}, {3670, "stopped", 2, 0, 0, 0}, {3740, "", 3, 0, 0, 0},
		})
	}
}

// The completed may be a straggler of an earlier run, and both stoppeds then end one run.
func TestAria2sSecondStoppedFromANewAddressIsNoFurtherRun(t *testing.T) {
	countWithinOracle(t, "A2-1-36-", []bare{
		{0, "started", 0, 0, 0, 0}, {1800, "stopped", 1, 0, 0, 0}, {1870, "completed", 3, 0, 0, 0}, {1871, "stopped", 2, 0, 1, 0},
	})
}

// The last announce has waited for the reply to its started, which came after the stopped.
func TestARunningAnnounceFollowsTheFirstReplyUnderItsPeerID(t *testing.T) {
	requireLeast(t, 7, "-TR3000-", []bare{{0, "started", 0, 0, 0, 0}, {10, "stopped", 5, 0, 0, 0}, {20, "started", 0, 0, 0, 1}, {40, "", 2, 0, 0, 1}})
}

// The last two are stragglers of the first run.
func TestAPeerIDThatIsHeardAgainDatesNothing(t *testing.T) {
	requireLeast(t, 5, "-TR3000-", []bare{
		{0, "started", 0, 0, 0, 0}, {900, "stopped", 5, 0, 0, 0}, {910, "started", 0, 0, 0, 1}, {920, "started", 0, 0, 0, 0}, {930, "", 2, 0, 0, 0},
	})
}

func TestThreeQuickRunsCountInAnyOrder(t *testing.T) {
	requireLeast(t, 6, "-TR3000-", []bare{{0, "started", 0, 0, 0, 0}, {900, "started", 1, 0, 0, 1}, {910, "started", 2, 0, 0, 2}, {920, "started", 3, 0, 0, 3}})
}

// An oracle that excluded a real world could miss a total that is too high.
func TestTheModelKeepsTheOraclesAxiomOfTiers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*oracleHistories) {
		d, w := runDaemon(seed, false)
		for i, r := range w {
			if !d.history.KeepsTiers(w[:i], r) {
				t.Errorf("seed %d: the oracle excludes the truth of %+v:\n%s", seed, d.history.Requests, d.history.Tell(w))
			}
		}
	}
}
