package torrent_test

import "testing"

// Each history here was once miscounted, and each test is named after what went wrong.

const transmission4 = "-TR4060-"

// The second URL's start arrives at its retry, and its first stopped has 100 bytes of the first run and 10 of the second.
// Up to that stopped, one URL that lost the reply to its start sends the same (TestRunsOfStockClients).
func aRetriedStart(secondStart said) []request {
	return requestsOf(transmission, said{0, 1, start, 0, 0, 0}, secondStart, said{900, 1, stop, 100, 0, 0}, said{905, 2, start, 0, 0, 0},
		said{1230, 2, stop, 110, 0, 0}, said{1231, 2, start, 0, 0, 0}, said{2000, 2, stop, 30, 0, 0}, said{2000, 2, stop, 20, 0, 0})
}

func TestASecondURLsRetriedStartCountsARunTwice(t *testing.T) {
	for _, secondStart := range []said{{0, 1, start, 0, 0, 0}, {20, 1, start, 3, 0, 0}} {
		requireCount(t, 130, after(aRetriedStart(secondStart), deafAtSecondURL(1, 4, 5, 7)))
	}
}

// Both tiers have one name, and no ids. These are the twins of a single tier whose start is repeated.
func TestADeafTransmissionWhoseTwoTiersHaveStartedCountsNoRunTwice(t *testing.T) {
	for _, secondStart := range []said{{0, 1, start, 0, 0, 0}, {20, 1, start, 3, 0, 0}} {
		requireCount(t, 110, aRetriedStart(secondStart)[:5])
		requireCount(t, 130, aRetriedStart(secondStart))
	}
	requireCount(t, 130, requestsOf(fourth, said{0, 1, start, 0, 0, 0}, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{905, 1, start, 0, 0, 0}, said{1230, 1, stop, 110, 0, 0}, said{2700, 1, periodic, 30, 0, 0}))
}

// afterARestore returns the upload that is counted in all, if the backup has 1,000 bytes of a run.
func afterARestore(t *testing.T, prefix string, later []request) int64 {
	r := newRig(t, usualIntervalMs)
	backedUp := r.play(after(requestsOf(prefix, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 1000, 0, 0}), deafAtSecondURL()), -1)
	r.isDownUntil(later[0].atMs/1000, true)
	return backedUp.plus(r.play(later, -1)).uploaded
}

// Only the lost cluster heard that the client got a second URL, or that it resumed.
func TestTransmissionsResumeLooksLikeASecondURLAfterARestore(t *testing.T) {
	secondURL := requestsOf(transmission4, said{9000, 1, periodic, 20, 0, 0}, said{10700, 1, periodic, 1100, 0, 0}, said{10800, 1, periodic, 30, 0, 0}, said{12500, 1, stop, 1300, 0, 0})
	if got := afterARestore(t, transmission4, after(secondURL, deafAtSecondURL(0, 2))); got != 1300 {
		t.Errorf("counted %d of 1300 with a second URL", got)
	}
	if got := afterALostResume(t, libtorrent); got != 2300 {
		t.Errorf("counted %d of libtorrent's 2300", got)
	}
}

func afterALostResume(t *testing.T, prefix string) int64 {
	resumed := requestsOf(prefix, said{9000, 1, periodic, 20, 0, 0}, said{10800, 1, periodic, 1100, 0, 0}, said{12600, 1, periodic, 1200, 0, 0}, said{14400, 1, stop, 1300, 0, 0})
	return afterARestore(t, prefix, after(resumed, deafAtSecondURL()))
}

// A tier is added while the first one's stopped or start still fails, so it passes for that one's backup URL.
func TestAURLThatIsAddedAmidFailuresCountsTooMuch(t *testing.T) {
	addsInTrouble.requireExact(t, 1153, 1734)
	// Here the added one is down until after the resume. A backup URL that takes the second run's stopped sends the same.
	requireCount(t, 190<<20, stepsOf(t, transmission4, "0 a started 0, 10 a - 100, edit, 25 a stopped 150, 28 a started 0, 45 a - 30, 46 b stopped 81, 60 a stopped 40, 60.1 b stopped 9"))
}

// The second run's start fails, so its stopped goes to the backup URL. A retry of the first stopped would look the same.
func TestABackupURLWithAnOldTrackerIDLosesBytes(t *testing.T) {
	requests := echoed(transmission4, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{2000, 1, stop, 130, 0, 0})
	toSecondURL(2)(requests)
	requireTwin(t, 230, 130, requests)
}

// The reply to a start is lost, so the backup URL may be a second tier. Its stopped in a later run may then carry the earlier ones.
func TestABackupURLThatMayBeASecondTierLosesBytes(t *testing.T) {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{1, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{1000, 2, start, 0, 0, 0}, said{1900, 2, stop, 180, 0, 0})
	replyLost(0)(requests)
	toSecondURL(1, 4)(requests)
	requireTwin(t, 280, 180, requests)
}

// A URL returns in a later run, and is measured from its own old id.
func TestFailoversUnderOneNameCanLoseARun(t *testing.T) {
	tierHabits{prefix: fourth, tiers: 1, backups: 1, failsOver: true, oneName: true}.requireExact(t, 610004610)
}

// The second URL is added when 100 bytes have moved, of which 60 are announced. Had it been added at 70, the requests would be the same.
func TestRemovingTransmissionsFirstURLLosesBytes(t *testing.T) {
	requireTwin(t, 200, 170, aRemovedFirstURL())
}

// A second tier whose start takes 40 s sends the same, if the first one fails from then on.
func TestEditingTransmissionsURLsSoonAfterAStartLosesBytes(t *testing.T) {
	requireTwin(t, 130, 80, anEditAfterAStart(40))
}

// The first URL's stopped has timed out. If the second run ends there with 100 bytes, the requests are the same.
func TestAStoppedThatOutlastsAFailoverCountsTwice(t *testing.T) {
	requireCount(t, 140<<20, stepsOf(t, transmission4, "0 a started 0, 20 a - 60, 37 b stopped 110, 38 b started 0, 50 a stopped 100 @27, 65 b stopped 30"))
}

// The start is a retry. Had its tier been added earlier, the first URL would have reported its 40 bytes.
func TestAnEditedURLWhoseStartFailsLosesBytes(t *testing.T) {
	requireTwin(t, 200<<20, 100<<20, stepsOf(t, transmission4, "0 a started 0, 125 a - 100, edit, 146 b started 40, 160 b stopped 100"))
}

// The second tier's first start passes for a resume at a backup URL.
func TestATiersStartThatOutlastsTheRunCountsItTwice(t *testing.T) {
	requireCount(t, 100<<20, stepsOf(t, transmission4, "0 a started 0, 20 a stopped 100, 35 b started 0, 36 b stopped 100"))
}

// The first URL has no id, after a lost reply or a change of the URLs. Its stopped fails, and carries the first run.
func TestATierThatStartsAMomentLaterPassesForABackupURL(t *testing.T) {
	requireCount(t, 130<<20, stepsOf(t, transmission4, "0 a started 0 lost, .6 b started 0, 15 b stopped 100, 18 b started 0, 40 a stopped 130, 60 b stopped 30"))
}

func TestTransmissionsStragglersCanFollowTheWrongHead(t *testing.T) {
	const delays, losses = 2, 3
	requireNoExcess(t, latest, networks[delays], 150, 620065446)
	requireNoExcess(t, latest, networks[losses], 150, 620072554)
}

// The start between them has failed, so the second stopped passes for a retry of the first.
func TestAStoppedAfterAChangeOfURLsCanPassForTheOneBefore(t *testing.T) {
	requireTwin(t, 280<<20, 180<<20, stepsOf(t, transmission4, "0 a started 0, .1 b started 0, 900 a stopped 100, 900.1 b stopped 100, edit, 1900 a stopped 180, 1900.1 b stopped 180"))
}

// The new peer id's first announce with bytes goes to a backup URL, and so has no tracker id.
func TestAFailureSoonAfterAddingATorrentAgainLosesBytes(t *testing.T) {
	requests := readded(third, 2)
	for i := 3; i < len(requests); i++ {
		requests[i].URL, requests[i].line = 3, 300
	}
	requireCount(t, 4300, requests)
}

func TestFailuresAroundAddingATorrentAgainCountTooMuch(t *testing.T) {
	_, want, got := tierHabits{prefix: third, tiers: 1, backups: 1, trouble: 20, echoes: true, readds: true}.play(t, 1020000839)
	if got.exceeds(want) {
		t.Errorf("counted %v of %v", got, want)
	}
}
