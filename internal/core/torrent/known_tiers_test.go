package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func expectLoss(t *testing.T, uploaded, worst int64, requests []request) {
	t.Helper()
	got := newRig(t, usualIntervalMs).play(requests, -1).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: uploaded, Worst: worst}, "counted %d of %d", got, uploaded)
}

// The second tier is first heard by its late stopped. Up to that, one URL and two plain runs send the same.
func TestKnownBugADeafTransmissionWithTwoTiersUnderOneNameCountsTooMuch(t *testing.T) {
	requests := requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{905, 2, start, 0, 0, 0}, said{1230, 2, stop, 110, 0, 0}, said{2700, 2, periodic, 30, 0, 0})
	got := newRig(t, usualIntervalMs).play(requests, -1).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 130, Worst: 240}, "counted %d of 130", got)
}

// The counter weighs two requests at a time, and here only the order of three or more shows the runs.
func TestKnownBugSeveralRunsWithinTwoMinutesLoseBytesWithoutTrackerIDs(t *testing.T) {
	var got, told int64
	eachReplay(t, func(r *recording, p replay, name string) {
		if losesWithoutATwin.MatchString(name) {
			got, told = got+p.play(t, p.paced(r)).uploaded, told+r.told.uploaded
		}
	})
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: told, Worst: 2819595}, "counted %d of %d", got, told)
	expectLoss(t, 143, 85, addedAgainWhileRefused())
}

// No twin is known for these.
func TestKnownBugTransmissionLosesBytesAroundAChangeOfURLs(t *testing.T) {
	// Without tracker ids and under one name, the new URL's tier passes for a second one.
	expectLoss(t, 270, 210, requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 60, 0, 0}, said{2500, 1, start, 0, 0, 0},
		said{4300, 1, periodic, 40, 0, 0}, said{6100, 1, periodic, 70, 0, 0}, said{7900, 1, periodic, 200, 0, 0}, said{8000, 1, stop, 210, 0, 0}))
	expectTierLoss(t, tierHabits{prefix: fourth, tiers: 1, backups: 1, failsOver: true, oneName: true}, 360005099)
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
