package torrent_test

import "testing"

// This file is about a Transmission whose URLs are added, edited or removed.

func requireCount(t *testing.T, uploaded int64, requests []request) {
	t.Helper()
	r := newRig(t, usualIntervalMs)
	if got := r.play(requests, len(requests)-1).uploaded; got != uploaded {
		t.Errorf("counted %d of %d", got, uploaded)
	}
	r.pass(2 * r.policy.IntervalMs)
	if more := r.totals().uploaded; more > 0 {
		t.Errorf("counted %d more once the client had been silent", more)
	}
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

// If the second tier is slow from the launch, its start passes for a retry at a backup URL.
func TestASlowTiersStoppedAfterAnEditCountsOnce(t *testing.T) {
	requireCount(t, 385, aSlowTierAfterAnEdit(3))
	requireCount(t, 385, aSlowTierAfterAnEdit(0))
}

// A tier is added when 100 bytes have moved. At the pause the first tier's URL is down, so its backup gets the stopped.
func TestABackupURLsStoppedBesideAnAddedTierCountsOnce(t *testing.T) {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{28, 1, start, 0, 0, 0}, said{52, 1, stop, 190, 0, 0}, said{53, 1, stop, 290, 0, 0},
		said{60, 2, start, 0, 0, 0}, said{60, 2, start, 0, 0, 0}, said{77, 2, stop, 95, 0, 0}, said{77, 2, stop, 95, 0, 0})
	toSecondURL(3, 5, 7)(requests)
	for _, added := range []int{1, 2, 4, 6} {
		requests[added].line, requests[added].URL = 3, 3
	}
	requireCount(t, 385, requests)
}

// After the lost reply the URLs may be two tiers. But no announce of the first run is on its way for 40 s, at this interval.
func TestAPeriodicAnnounceAfterAPauseIsOfTheNextRun(t *testing.T) {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{1, 1, start, 0, 0, 0}, said{20, 1, periodic, 80, 0, 0}, said{30, 1, stop, 100, 0, 0},
		said{35, 2, start, 0, 0, 0}, said{70, 2, periodic, 82, 0, 0}, said{75, 2, stop, 100, 0, 0})
	replyLost(0)(requests)
	toSecondURL(1, 3, 4)(requests)
	if got := newRig(t, 20_000).play(requests, -1).uploaded; got != 200 {
		t.Errorf("counted %d of 200", got)
	}
}

// anEditAfterAStart has 50 bytes at the first URL, which is edited 10 s after they are announced, and 80 at the second.
func anEditAfterAStart(editSec int64) []request {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{editSec - 10, 1, periodic, 50, 0, 0}, said{editSec, 1, start, 0, 0, 0}, said{editSec + 900, 1, stop, 80, 0, 0})
	toSecondURL(2, 3)(requests)
	return requests
}

func TestAnEditSoonAfterAnAnnounceLooksLikeASecondTier(t *testing.T) {
	// The 50 bytes are the run's first, and may all have moved while a second tier's start was under way.
	requireTwin(t, 130, 80, anEditAfterAStart(1810))
}

func aRemovedFirstURL() []request {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 60, 0, 0}, said{3000, 1, start, 0, 0, 0},
		said{3600, 1, periodic, 120, 0, 0}, said{4800, 1, periodic, 50, 0, 0}, said{6600, 1, stop, 100, 0, 0})
	forgetsID(3)(requests)
	for i, line := range map[int]int{2: 3, 4: 4, 5: 4} {
		requests[i].line, requests[i].URL = line, 2
	}
	return requests
}

// The second URL has been added when 70 bytes had moved, and its 50 are all that the first has reported since.
func TestRemovingTheFirstURLLosesNothingThatTheRequestsShow(t *testing.T) {
	requireCount(t, 170, aRemovedFirstURL())
}

// Seconds on the way may cost a tier's bytes when the URLs change within them, but add none.
func TestSlowTiersAndFailoversAmidChangesCountNothingTwice(t *testing.T) {
	for _, prefix := range []string{third, fourth} {
		h := tierHabits{prefix: prefix, tiers: 2, backups: 1, rearranges: true, slow: true, echoes: true}
		for seed := *historyFirst; seed < *historyFirst+uint64(*histories/10); seed++ {
			if _, want, got := h.play(t, seed); got.exceeds(want) {
				t.Errorf("%s HIGH seed %d: counted %v, want %v", prefix, seed, got, want)
			}
		}
	}
}

// A deaf client's start is copied to another node's name. Its last stopped goes where its resume went, so it carries nothing.
func TestAStoppedAtTheURLOfTheResumeWaitsForNoStart(t *testing.T) {
	requests := aCopiedStart()
	requests[1].URL++
	requireCount(t, 210, requests)
}

// The backup URL's last reply was lost in an earlier run, and it takes a stopped.
func TestAURLThatReturnsAfterALostReplyBecomesTheHead(t *testing.T) {
	tierHabits{prefix: fourth, tiers: 1, backups: 1, trouble: 20}.requireExact(t, 109, 653, 974, 2813)
	tierHabits{prefix: third, tiers: 1, backups: 1, trouble: 20}.requireExact(t, 2194)
}

func TestADeafClientsAddedURLCountsOnceInItsFirstRun(t *testing.T) {
	r := readRecording(t, "transmission-seeder-added-url")
	if got := replays[4].disturbed(t, &r, 1031); r.excess(&got) != "" {
		t.Error(r.describe(r.excess(&got), &got))
	}
}

// The first stopped had an id, so one without is no copy of it. After another without one, it may be.
// A second name rules out a namesake whose stopped is late.
func TestAStoppedThatHasLostItsIDIsNoCopyOfOneThatHadIt(t *testing.T) {
	const first = "0 a started 0, 1 b started 0, 900 a stopped 100, 1000 a started 0, edit, 1900 a stopped 100"
	requireCount(t, 200<<20, stepsOf(t, transmission4, first))
	requests := stepsOf(t, transmission4, first+", 2000 a started 0, 2900 a stopped 100")
	copyOf(4, 6)(requests)
	requireCount(t, 200<<20, requests)
}
