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

// A tier is added while the first one's stopped or start still fails, so it passes for that one's backup URL.
func TestKnownBugAURLThatIsAddedAmidFailuresCountsTooMuch(t *testing.T) {
	expectTiersWrong(t, addsInTrouble, tooHigh, 1153, 1734)
	// Here the added one is down until after the resume. A backup URL that takes the second run's stopped sends the same.
	expectMiscount(t, 190<<20, stepsOf(t, transmission4, "0 a started 0, 10 a - 100, edit, 25 a stopped 150, 28 a started 0, 45 a - 30, 46 b stopped 81, 60 a stopped 40, 60.1 b stopped 9"))
}

// The second run's start fails, so its stopped goes to the backup URL. A retry of the first stopped would look the same.
func TestKnownBugABackupURLWithAnOldTrackerIDLosesBytes(t *testing.T) {
	requests := echoed(transmission4, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{2000, 1, stop, 130, 0, 0})
	toSecondURL(2)(requests)
	expectMiscount(t, 230, requests)
	// A shorter run may be the bytes of a tier that was added while a reply was under way.
	expectMiscount(t, 140<<20, stepsOf(t, transmission4, "0 a started 0, 10 a stopped 100, 60 b stopped 40"))
}

// The reply to a start is lost, so the backup URL may be a second tier. Its stopped in a later run may then carry the earlier ones.
func TestKnownBugABackupURLThatMayBeASecondTierLosesBytes(t *testing.T) {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{1, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{1000, 2, start, 0, 0, 0}, said{1900, 2, stop, 180, 0, 0})
	replyLost(0)(requests)
	toSecondURL(1, 4)(requests)
	expectMiscount(t, 280, requests)
	expectTiersWrong(t, tierHabits{prefix: third, tiers: 1, backups: 1, trouble: 20}, tooLow, 423, 1160)
}

// A URL returns in a later run, and is measured from its own old id.
func TestKnownBugFailoversUnderOneNameCanLoseARun(t *testing.T) {
	expectTiersWrong(t, tierHabits{prefix: fourth, tiers: 1, backups: 1, failsOver: true, oneName: true}, tooLow, 610002109, 610004610, 610009479)
}

// The second URL is added when 100 bytes have moved, of which 60 are announced. Had it been added at 70, the requests would be the same.
func TestKnownBugRemovingTransmissionsFirstURLLosesBytes(t *testing.T) {
	expectMiscount(t, 200, aRemovedFirstURL())
}

// A second tier whose start takes 40 s sends the same, if the first one fails from then on.
func TestKnownBugEditingTransmissionsURLsSoonAfterAStartLosesBytes(t *testing.T) {
	expectMiscount(t, 130, anEditAfterAStart(40))
}

// The first URL's stopped has timed out. If the second run ends there with 100 bytes, the requests are the same.
func TestKnownBugAStoppedThatOutlastsAFailoverCountsTwice(t *testing.T) {
	expectMiscount(t, 140<<20, stepsOf(t, transmission4, "0 a started 0, 20 a - 60, 37 b stopped 110, 38 b started 0, 50 a stopped 100 @27, 65 b stopped 30"))
}

// The start is a retry. Had its tier been added earlier, the first URL would have reported its 40 bytes.
func TestKnownBugAnEditedURLWhoseStartFailsLosesBytes(t *testing.T) {
	expectMiscount(t, 200<<20, stepsOf(t, transmission4, "0 a started 0, 125 a - 100, edit, 146 b started 40, 160 b stopped 100"))
}

// The second tier's first start passes for a resume at a backup URL.
func TestKnownBugATiersStartThatOutlastsTheRunCountsItTwice(t *testing.T) {
	expectMiscount(t, 100<<20, stepsOf(t, transmission4, "0 a started 0, 20 a stopped 100, 35 b started 0, 36 b stopped 100"))
}

// The first URL has no id, after a lost reply or a change of the URLs. Its stopped fails, and carries the first run.
func TestKnownBugATierThatStartsAMomentLaterPassesForABackupURL(t *testing.T) {
	expectMiscount(t, 130<<20, stepsOf(t, transmission4, "0 a started 0 lost, .6 b started 0, 15 b stopped 100, 18 b started 0, 40 a stopped 130, 60 b stopped 30"))
}

// The removed tier may be there still. Its stopped has then timed out, and gone to its backup URL with both runs.
func TestKnownBugAShortRunAfterARemovedTierLosesBytesAtABackupURL(t *testing.T) {
	const steps = "0 c started 0, .1 a started 0, edit, 20 a stopped 20, 24 a started 0, "
	requireCount(t, 70<<20, stepsOf(t, transmission4, steps+"51 b stopped 50"))
	expectMiscount(t, 70<<20, stepsOf(t, transmission4, steps+"45 b stopped 50"))
}

func TestKnownBugTransmissionsStragglersCanFollowTheWrongHead(t *testing.T) {
	const delays, losses = 2, 3
	expectTooMuch(t, latest, networks[delays], 150, 620065446)
	expectTooMuch(t, latest, networks[losses], 150, 620072554)
}

// The start between them has failed, so the second stopped passes for a retry of the first.
func TestKnownBugAStoppedAfterAChangeOfURLsCanPassForTheOneBefore(t *testing.T) {
	expectMiscount(t, 280<<20, stepsOf(t, transmission4, "0 a started 0, .1 b started 0, 900 a stopped 100, 900.1 b stopped 100, edit, 1900 a stopped 180, 1900.1 b stopped 180"))
}

// Each request has a name of its own, so it has no id either. The second run's start has come back with one.
func TestKnownBugAProxyThatChangesHostAndDropsIDsLosesBytes(t *testing.T) {
	requests := stepsOf(t, transmission4, "0 a started 0, 900 a stopped 100, 1000 a started 0, edit, 1900 a stopped 180, edit, 2000 a started 0, edit, 2900 a stopped 300")
	requireCount(t, 580<<20, requests)
	for i := range requests {
		requests[i].URL = uint32(i + 1)
	}
	expectMiscount(t, 580<<20, requests)
}

// The new peer id's first announce with bytes goes to a backup URL, and so has no tracker id.
func TestKnownBugAFailureSoonAfterAddingATorrentAgainLosesBytes(t *testing.T) {
	requests := readded(third, 2)
	for i := 3; i < len(requests); i++ {
		requests[i].URL, requests[i].line = 3, 300
	}
	expectMiscount(t, 4300, requests)
}

func TestKnownBugFailuresAroundAddingATorrentAgainCountTooMuch(t *testing.T) {
	_, want, got := tierHabits{prefix: third, tiers: 1, backups: 1, trouble: 20, echoes: true, readds: true}.play(t, 1020000839)
	knownbug.Expect(t, !got.exceeds(want), "counted %v of %v", got, want)
}
