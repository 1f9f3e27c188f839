package torrent_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is about where a counter of Transmission's can have begun.

// The first URL's stopped has less than its announce before, so its tier has read the reply to the other's.
func TestAFallenCounterShowsWhoseStoppedWasAnswered(t *testing.T) {
	requireCount(t, 1024<<20, stepsOf(t, transmission4, "0 a started 0, 1800 a - 600, 3010 b stopped 1004, 3020 b started 0, 3300 a stopped 20"))
}

func TestTransmissionLosesNothingAroundTheseChangesOfURLs(t *testing.T) {
	oneName := tierHabits{prefix: fourth, tiers: 1, backups: 1, failsOver: true, oneName: true}
	oneName.requireExact(t, 340005448, 340005688, 610009479)
	oneName.prefix = third
	oneName.requireExact(t, 340002783, 340005264, 340006133, 340006294, 340007942, 360011257, 360017187, 360018289)
	tierHabits{prefix: fourth, tiers: 1, backups: 1, trouble: 20}.requireExact(t, 2243)
	tierHabits{prefix: third, tiers: 1, togglesSecond: true}.requireExact(t, 360006570)
}

// A URL keeps its chain of ids if a tier is added while its reply is under way. Here that happens at every change.
func TestAChangeOfURLsThatLeavesAnIDCountsNothingTwice(t *testing.T) {
	t.Parallel()
	for seed := *historyFirst; seed < *historyFirst+uint64(*histories/2); seed++ {
		h := tierHabits{prefix: []string{third, fourth}[seed%2], tiers: 1, echoes: true, adds: seed%4 < 2, togglesSecond: seed%4 >= 2}
		sent := h.history(rand.New(rand.NewPCG(seed, 27))).sent
		for i := range sent {
			if sent[i].URL == sent[0].URL {
				sent[i].line = 1
			}
		}
		if want, got := told(sent), newRig(t, usualIntervalMs).play(sent, -1); got.exceeds(want) {
			t.Errorf("seed %d: counted %v of %v", seed, got, want)
		}
	}
}

// The second URL is added while the reply to the first stopped is under way, which leaves that tracker id. The first tier then misses a pause.
func TestATierAddedDuringAReplyIsNoBackupURL(t *testing.T) {
	const steps = "0 a started 0, 900 a stopped 100, id, 1100 b started 0, 2000 b stopped 50, id, 2100 b started 0, 2300 a "
	for _, prefix := range []string{transmission, transmission4} {
		for _, queued := range []string{"stopped", "completed", "paused"} {
			requireCount(t, 170<<20, stepsOf(t, prefix, steps+queued+" 70"))
		}
		// Only a tier whose stopped has been answered sends no event.
		requireCount(t, 220<<20, stepsOf(t, prefix, steps+"- 70"))
	}
}

func TestADeafTransmissionLosesNothingWithoutFaults(t *testing.T) {
	t.Parallel()
	for _, h := range tieredClients {
		if h.echoes = true; !h.keepsItsIDs() || h.fails {
			continue
		}
		h.echoes = false
		for seed := *historyFirst; seed < *historyFirst+uint64(*histories/10); seed++ {
			c, want, got := h.play(t, seed)
			var doubtful totals
			if hasTwin := seed == 64; hasTwin {
				doubtful = retriable(c.sent)
			}
			if want.exceeds(got.plus(doubtful)) || got.exceeds(want) {
				t.Errorf("%s, seed %d: counted %v of %v", h.name, seed, got, want)
			}
		}
	}
}

func TestADeafTransmissionsTiersUnderOneNameCountOnce(t *testing.T) {
	for h, seeds := range map[tierHabits][]uint64{
		{prefix: fourth, tiers: 1, adds: true, oneName: true}:  {61, 117, 137, 169, 293, 465, 475},
		{prefix: third, tiers: 1, adds: true, oneName: true}:   {1284, 2166, 3522},
		{prefix: third, tiers: 2, trouble: 20, oneName: true}:  {8, 182},
		{prefix: fourth, tiers: 2, trouble: 20, oneName: true}: {47, 145, 1321},
	} {
		for _, seed := range seeds {
			if _, want, got := h.play(t, seed); got.exceeds(want) {
				t.Errorf("seed %d: counted %v of %v", seed, got, want)
			}
		}
	}
}

// Level 2 has read all of a Transmission's tiers as one, but the pause has aligned those that run.
func TestAResumedTransmissionLosesNoRiseAtTheSwitch(t *testing.T) {
	requests := echoed(transmission4, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{1500, 1, start, 0, 0, 0},
		said{3300, 1, periodic, 20, 0, 0}, said{5100, 1, periodic, 50, 0, 0}, said{6900, 1, periodic, 60, 0, 0})
	if got := countAcrossLevel4(t, model.Level2, requests, 4).uploaded; got != 160 {
		t.Errorf("counted %d of 160", got)
	}
}

// besideAnotherTracker plays a history in which one URL is another tracker's. It returns what has moved, and what is counted.
func besideAnotherTracker(t *testing.T, seed uint64, url uint32) (moved, got totals) {
	h := tierGroups["everything"][1]
	h.prefix, h.echoes = third, true
	sent := h.history(rand.New(rand.NewPCG(seed, 27))).sent
	moved = told(sent)
	return moved, newRig(t, usualIntervalMs).play(slices.DeleteFunc(sent, func(q request) bool { return q.URL == url }), -1)
}

func TestATierThatAnotherTrackerHasResetIsNoAddedOne(t *testing.T) {
	for seed, url := range map[uint64]uint32{8800972: 5, 8802314: 2, 8807086: 2, 1700001814: 12} {
		if moved, got := besideAnotherTracker(t, seed, url); got.exceeds(moved) {
			t.Errorf("seed %d: counted %v of %v", seed, got, moved)
		}
	}
}

// A second tier that had missed the first pause would say 250 or more in the last request.
func TestACopiedStartCostsADeafTransmissionNothingOfALaterRun(t *testing.T) {
	requireCount(t, 260, requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{1, 1, start, 0, 0, 0}, said{1600, 1, stop, 100, 0, 0},
		said{3600, 2, start, 0, 0, 0}, said{5400, 2, periodic, 150, 0, 0}, said{6200, 2, stop, 160, 0, 0}))
}

// A change of URLs has cleared the tracker ids between two stoppeds, which are within one patience.
func TestPeerIDsOrderTheRunsAroundAChangeOfURLs(t *testing.T) {
	tierHabits{prefix: third, tiers: 1, togglesSecond: true}.requireExact(t, 14, 46)
}

// Each counted too much: by a collision of peer ids, by a retried start, by an announce whose reply was lost, or because two tiers seemed one deaf client.
func TestRareHistoriesOfTiers(t *testing.T) {
	for h, seeds := range map[tierHabits][]uint64{
		{prefix: fourth, tiers: 1, backups: 1, trouble: 20, readds: true, echoes: true}: {1500001575},
		addsInTrouble: {1600003108},
		{prefix: third, tiers: 2, backups: 1, rearranges: true, slow: true, trouble: 20, readds: true, echoes: true}: {1900010914, 1900011790},
		{prefix: fourth, tiers: 2, trouble: 20, oneName: true, echoes: true}:                                         {1600000399, 1800008219},
		{prefix: third, tiers: 2, trouble: 20, oneName: true, echoes: true}:                                          {1900003412},
	} {
		for _, seed := range seeds {
			if _, want, got := h.play(t, seed); got.exceeds(want) {
				t.Errorf("seed %d: counted %v of %v", seed, got, want)
			}
		}
	}
}

// The first stopped has overtaken the announce of 20, so the fall to 10 does not show that the second was answered.
func TestAFallAfterAnOvertakenAnnounceMayFollowEitherStopped(t *testing.T) {
	requireCount(t, 40<<20, stepsOf(t, transmission, "0 a started 0, 70 a stopped 30, 140 b - 20, id, 210 c started 0, 2010 c stopped 10, 2210 b - 10 @2000"))
}

// aSecondURLWithEqualLeft has a second URL say 0 just after the first has said 4, with the same left.
func aSecondURLWithEqualLeft(lastDownloaded int64) []request {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 16}, said{34, 1, start, 0, 0, 12}, said{37, 1, periodic, 0, 4, 12},
		said{40, 1, periodic, 0, 0, 12}, said{52, 1, periodic, 0, lastDownloaded, 8})
	forgetsID(2)(requests)
	for _, i := range []int{1, 3, 4} {
		requests[i].line, requests[i].URL = 7, 2
	}
	return requests
}

// A piece has four blocks. The second tier reads its 0 when one piece has three and another has one.
// The first piece then fails its hash and the other is finished, which leaves left as it was. Both tiers report that piece.
func TestEqualLeftAroundAFailedPieceCountsNothingTwice(t *testing.T) {
	for _, reporters := range [][]int{{2, 4}, {2}, {4}} {
		requests := aSecondURLWithEqualLeft(8)
		for _, i := range reporters {
			requests[i].Corrupt = 4
		}
		if got := newRig(t, usualIntervalMs).play(requests, 3).downloaded; got != 8 {
			t.Errorf("counted %d of 8, with corrupt in %v", got, reporters)
		}
	}
}

func TestEqualLeftWithoutAFailedPieceLosesNoDownload(t *testing.T) {
	if got := newRig(t, usualIntervalMs).play(aSecondURLWithEqualLeft(4), 3).downloaded; got != 8 {
		t.Errorf("counted %d of 8", got)
	}
}

// A trace may lack corrupt, but neither it nor a mirror brings back the tracker id that the tie needs.
func TestEqualLeftCountsNothingTwiceInATraceWithoutCorrupt(t *testing.T) {
	requests := aSecondURLWithEqualLeft(8)
	for i := range requests {
		requests[i].line, requests[i].Unread = 0, true
	}
	if got := newRig(t, usualIntervalMs).play(requests, 3).downloaded; got != 8 {
		t.Errorf("counted %d of 8", got)
	}
}
