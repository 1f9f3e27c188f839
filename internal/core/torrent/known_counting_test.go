package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// These totals are too low, and no twin is known for them.

func expectLoss(t *testing.T, uploaded, worst int64, requests []request) {
	t.Helper()
	got := newRig(t, usualIntervalMs).play(requests, -1).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: uploaded, Worst: worst}, "counted %d of %d", got, uploaded)
}

// The counter weighs two requests at a time, and here only the order of three or more shows the runs.
func TestKnownBugSeveralRunsWithinTwoMinutesLoseBytesWithoutTrackerIDs(t *testing.T) {
	var got, told int64
	eachReplay(t, func(r *recording, p replay, name string) {
		if losesWithoutATwin.MatchString(name) {
			got, told = got+p.play(t, p.paced(r)).uploaded, told+r.told.uploaded
		}
	})
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: told, Worst: 5607085}, "counted %d of %d", got, told)
	expectLoss(t, 143, 85, addedAgainWhileRefused())
}

// Some of these have a twin, but the search finds none for others.
func TestKnownBugTransmissionLosesBytesAroundAChangeOfURLs(t *testing.T) {
	// The new URL's stopped lags, so its start was not a second tier's from the launch.
	lagging := anEditAfterAStart(40)
	lagging[3].Uploaded = 30
	expectLoss(t, 80, 50, lagging)
	// The first URL's stopped has less than its announce before, so it is of the run after the recheck.
	expectLoss(t, 1024<<20, 1004<<20, stepsOf(t, transmission4, "0 a started 0, 1800 a - 600, 3010 b stopped 1004, 3100 a stopped 20"))
	// Without tracker ids and under one name, the new URL's tier passes for a second one.
	expectLoss(t, 270, 210, requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 60, 0, 0}, said{2500, 1, start, 0, 0, 0},
		said{4300, 1, periodic, 40, 0, 0}, said{6100, 1, periodic, 70, 0, 0}, said{7900, 1, periodic, 200, 0, 0}, said{8000, 1, stop, 210, 0, 0}))
	oneName := tierHabits{prefix: fourth, tiers: 1, backups: 1, failsOver: true, oneName: true}
	expectTierLoss(t, oneName, 1486, 340005448, 340005688, 340008681, 340009670, 360005099, 360015561, 610009479)
	oneName.prefix = third
	expectTierLoss(t, oneName, 340002783, 340005264, 340006133, 340006294, 340007942, 360004692, 360011257, 360011945, 360017187, 360017418, 360018289)
	expectTierLoss(t, tierHabits{prefix: third, tiers: 1, backups: 1, trouble: 20}, 423, 1160, 1969)
	expectTierLoss(t, tierHabits{prefix: fourth, tiers: 1, backups: 1, trouble: 20}, 2243, 340007932)
	expectTierLoss(t, tierHabits{prefix: fourth, tiers: 1, editsBack: true}, 340006075)
	expectTierLoss(t, tierHabits{prefix: third, tiers: 1, togglesSecond: true}, 360006570)
}

// expectTierLoss is for the sum of some seeds' histories, with tracker ids. None may count too much.
func expectTierLoss(t *testing.T, h tierHabits, seeds ...uint64) {
	t.Helper()
	var counted, all int64
	h.echoes = true
	for _, seed := range seeds {
		_, want, got := h.play(t, seed)
		if got.exceeds(want) {
			t.Errorf("seed %d: counted %v of %v", seed, got, want)
		}
		counted, all = counted+got.uploaded+got.downloaded, all+want.uploaded+want.downloaded
	}
	knownbug.Expect(t, counted, knownbug.Bound[int64]{Right: all, Worst: all / 100 * 85}, "counted %d of %d", counted, all)
}
