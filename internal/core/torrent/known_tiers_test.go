package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

const transmission4 = "-TR4060-"

// The second URL's start arrives at its retry, and its first stopped has 100 bytes of the first run and 10 of the second.
// Up to that stopped, one URL that lost the reply to its start sends the same (TestRunsOfStockClients).
func aRetriedStart(secondStart said) []request {
	return requestsOf(transmission, said{0, 1, start, 0, 0, 0}, secondStart, said{900, 1, stop, 100, 0, 0}, said{905, 2, start, 0, 0, 0},
		said{1230, 2, stop, 110, 0, 0}, said{1231, 2, start, 0, 0, 0}, said{2000, 2, stop, 30, 0, 0}, said{2000, 2, stop, 20, 0, 0})
}

func TestKnownBugASecondURLsRetriedStartCountsARunTwice(t *testing.T) {
	if got := newRig(t, usualIntervalMs).play(aRetriedStart(said{0, 1, start, 0, 0, 0}), -1).uploaded; got != 130 {
		t.Fatalf("counted %d of 130 with no retry", got)
	}
	expectMiscount(t, 130, aRetriedStart(said{20, 1, start, 3, 0, 0}))
}

// afterARestore returns the upload that is counted in all, if the backup has 1,000 bytes of a run.
func afterARestore(t *testing.T, prefix string, later ...said) int64 {
	r := newRig(t, usualIntervalMs)
	backedUp := r.play(requestsOf(prefix, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 1000, 0, 0}), -1)
	r.isDownUntil(later[0].atSec, true)
	return backedUp.plus(r.play(requestsOf(prefix, later...), -1)).uploaded
}

// Only the lost cluster heard that the client got a second URL, or that it resumed. A fix must keep the first exact.
func TestKnownBugTransmissionsResumeLooksLikeASecondURLAfterARestore(t *testing.T) {
	secondURL := []said{{9000, 1, periodic, 20, 0, 0}, {10700, 1, periodic, 1100, 0, 0}, {10800, 1, periodic, 30, 0, 0}, {12500, 1, stop, 1300, 0, 0}}
	if got := afterARestore(t, transmission4, secondURL...); got != 1300 {
		t.Errorf("counted %d of 1300 with a second URL", got)
	}
	resumed := []said{{9000, 1, periodic, 20, 0, 0}, {10800, 1, periodic, 1100, 0, 0}, {12600, 1, periodic, 1200, 0, 0}, {14400, 1, stop, 1300, 0, 0}}
	right := func(got int64) bool { return got >= 2280 && got <= 2300 } // the first 20 may be lost
	if got := afterARestore(t, libtorrent, resumed...); !right(got) {
		t.Errorf("counted %d of libtorrent's 2300", got)
	}
	got := afterARestore(t, transmission4, resumed...)
	knownbug.Expect(t, right(got), "counted %d of 2300", got)
}

func tooHigh(want, got totals) bool { return got.exceeds(want) }

func tooLow(want, got totals) bool { return want.exceeds(got) }

// expectTiersWrong requires each seed's history, with tracker ids, to be wrong in one way.
func expectTiersWrong(t *testing.T, h tierHabits, wrong func(want, got totals) bool, seeds ...uint64) {
	t.Helper()
	h.echoes = true
	for _, seed := range seeds {
		_, want, got := h.play(t, seed)
		knownbug.Expect(t, !wrong(want, got), "seed %d: counted %v of %v", seed, got, want)
	}
}

// The second URL is added within a minute of the first one's start, so its own looks like a retry at a backup URL.
func TestKnownBugAURLThatIsAddedAmidFailuresCountsTooMuch(t *testing.T) {
	expectTiersWrong(t, addsInTrouble, tooHigh, 106)
}

// The second run's start fails, so its stopped goes to the backup URL. A retry of the first stopped would look the same.
func TestKnownBugABackupURLWithAnOldTrackerIDLosesBytes(t *testing.T) {
	requests := echoed(transmission4, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{2000, 1, stop, 130, 0, 0})
	toSecondURL(2)(requests)
	expectMiscount(t, 230, requests)
}

// The backup's first announce repeats the first URL's under the same name, as a copy or a second tier's would.
// That is in a run without bytes and shorter than a grace. It is later measured from its own old id.
func TestKnownBugABackupURLThatMayBeASecondTierLosesBytes(t *testing.T) {
	h := tierHabits{prefix: fourth, tiers: 1, backups: 1, failsOver: true, oneName: true}
	expectTiersWrong(t, h, tooLow, 360005099, 360015561)
	h.prefix = third
	expectTiersWrong(t, h, tooLow, 360004692, 360011257, 360011945, 360017187, 360017418, 360018289)
}

// The start after an edit has no id, so the counter decides, and that has fallen behind the lines at an earlier edit.
func TestKnownBugRepeatedEditsOfTransmissionsURLsLoseBytes(t *testing.T) {
	expectTiersWrong(t, tierHabits{prefix: fourth, tiers: 1, editsBack: true}, tooLow, 340004797, 340005995, 340006075)
	expectTiersWrong(t, tierHabits{prefix: third, tiers: 1, editsBack: true}, tooLow, 340004724, 340008197)
	expectTiersWrong(t, tierHabits{prefix: third, tiers: 1, togglesSecond: true}, tooLow, 360006570) // it is a stopped there
}

// The first tier gets its first id for a retried stopped, and its line stays short of the second one's.
func TestKnownBugClaimedLagsAtATierThatGotItsTrackerIDLate(t *testing.T) {
	expectTiersWrong(t, tierHabits{prefix: third, tiers: 2, trouble: 20}, tooLow, 360017173)
}

// aSlowTierAfterAnEdit has 385 bytes. The first of two URLs is edited when 100 have moved, so both tiers lose their ids.
// The second is slow, and its stopped with the first run's 290 arrives after the other's resume.
func aSlowTierAfterAnEdit(secondStartSec int64) []request {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{secondStartSec, 1, start, 0, 0, 0}, said{28, 1, start, 0, 0, 0},
		said{52, 1, stop, 190, 0, 0}, said{53, 2, start, 0, 0, 0}, said{55, 1, stop, 290, 0, 0}, said{59, 2, start, 0, 0, 0},
		said{67, 2, stop, 95, 0, 0}, said{70, 2, stop, 95, 0, 0})
	toSecondURL(1, 5, 6, 8)(requests)
	forgetsID(2)(requests)
	for _, edited := range []int{2, 3, 4, 7} {
		requests[edited].URL = 3
	}
	return requests
}

// The second tier is slow from the launch, so its start passes for a retry at a backup URL.
func TestKnownBugASlowTiersStoppedAfterAnEditCountsARunTwice(t *testing.T) {
	expectMiscount(t, 385, aSlowTierAfterAnEdit(3))
}

func TestKnownBugASlowTiersStoppedAfterAnEditLosesTheNextRun(t *testing.T) {
	expectMiscount(t, 385, aSlowTierAfterAnEdit(0))
}

// A tier is added when 100 bytes have moved. At the pause the first tier's URL is down, so its backup gets the stopped.
func TestKnownBugABackupURLsStoppedBesideAnAddedTierCountsARunTwice(t *testing.T) {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{28, 1, start, 0, 0, 0}, said{52, 1, stop, 190, 0, 0}, said{53, 1, stop, 290, 0, 0},
		said{60, 2, start, 0, 0, 0}, said{60, 2, start, 0, 0, 0}, said{77, 2, stop, 95, 0, 0}, said{77, 2, stop, 95, 0, 0})
	toSecondURL(3, 5, 7)(requests)
	for _, added := range []int{1, 2, 4, 6} {
		requests[added].line, requests[added].URL = 3, 3
	}
	expectMiscount(t, 385, requests)
}
