package torrent_test

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func expectLoss(t *testing.T, uploaded, worst int64, requests []request) {
	t.Helper()
	got := newRig(t, usualIntervalMs).play(requests, -1).uploaded
	if restarted := newRig(t, usualIntervalMs).play(requests, len(requests)-1).uploaded; restarted != got {
		t.Errorf("counted %d, and %d across a restart", got, restarted)
	}
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: uploaded, Worst: worst}, "counted %d of %d", got, uploaded)
}

// The counter searches the orders of eight facts, and not which tier has which URL.
func TestKnownBugSeveralRunsWithinTwoMinutesLoseBytesWithoutTrackerIDs(t *testing.T) {
	var got, told int64
	eachReplay(t, func(r *recording, p replay, name string) {
		if losesWithoutATwin.MatchString(name) {
			got, told = got+p.play(t, p.paced(r)).uploaded, told+r.told.uploaded
		}
	})
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: told, Worst: 655880}, "counted %d of %d", got, told)
	expectLoss(t, 143, 87, addedAgainWhileRefused())
}

// The pause comes at 80 bytes, while a request of the first tier hangs. So its stopped holds 20 of the next run,
// and its start follows from zero. Another tracker has reset the second tier at the pause, and has then failed.
func TestKnownBugATransmissionWithAnotherTrackerInATierCountsTooMuch(t *testing.T) {
	expectLoss(t, 150<<20, 170<<20, stepsOf(t, transmission4, "0 a started 0, 1900 a stopped 100, 1901 a started 0, 3000 b - 70"))
}

// No twin is known for these.
func TestKnownBugTransmissionLosesBytesAroundAChangeOfURLs(t *testing.T) {
	low := strings.Count(historyBounds, "OfTiers") + strings.Count(historyBounds, "AddedAgain")
	knownbug.Expect(t, low, knownbug.Bound[int]{Worst: 408}, "%d generated histories are low, and have no known twin", low)
	expectTierLoss(t, tierHabits{prefix: fourth, tiers: 1, backups: 1, failsOver: true, oneName: true, echoes: true}, 360005099)
	expectTierLoss(t, tierHabits{prefix: third, tiers: 1, rearranges: true, echoes: true}, 76, 104)
	oneName, troubled := tierHabits{backups: 1, failsOver: true, oneName: true}, tierHabits{backups: 1, trouble: 20}
	for _, c := range []struct {
		tierHabits
		version string
		seed    uint64
		worst   int64
	}{
		{oneName, fourth, 340008681, 5060115882}, {oneName, fourth, 360015561, 7249402772},
		{troubled, third, 423, 30261792788}, {troubled, fourth, 340007932, 43206757486},
		{troubled, third, 1969, 35349056098}, {troubled, fourth, 1691, 46350780178},
		{tierHabits{editsBack: true}, fourth, 340006075, 33517454294}, // a twin would need its left too
	} {
		c.prefix, c.tiers, c.echoes = c.version, 1, true
		_, want, got := c.play(t, c.seed)
		if got.exceeds(want) {
			t.Errorf("seed %d: counted %v of %v", c.seed, got, want)
		}
		bound := knownbug.Bound[int64]{Right: want.uploaded + want.downloaded, Worst: c.worst}
		knownbug.Expect(t, got.uploaded+got.downloaded, bound, "seed %d: counted %v of %v", c.seed, got, want)
	}
}

// The echoed started has no bytes, but no stopped had come under its peer id, so it is no retry from within a pause.
func TestANewPeerIDShowsAResetAfterAStartFromZero(t *testing.T) {
	h := tierHabits{prefix: third, tiers: 1, backups: 1, failsOver: true, oneName: true, echoes: true}
	if _, want, got := h.play(t, 360017418); got != want {
		t.Errorf("counted %v of %v", got, want)
	}
}

// Level 2 has read all of a Transmission's tiers as one. Its counters are a base only after plain runs, and not for an event.
func TestKnownBugAResumedTransmissionLosesARiseAtTheSwitch(t *testing.T) {
	requests := echoed(transmission4, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{1500, 1, start, 0, 0, 0},
		said{3300, 1, periodic, 20, 0, 0}, said{5100, 1, stop, 50, 0, 0})
	got := countAcrossLevel4(t, model.Level2, requests, 4).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 150, Worst: 120}, "counted %d of 150", got)
}

// The fall is taken for a second tier's with the same name, although no such tier is heard again.
func TestKnownBugADeafTransmissionLosesARunAcrossARestore(t *testing.T) {
	got := afterALostResume(t, transmission4)
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 2300, Worst: 1300}, "counted %d of 2300", got)
}

// A partial seed says paused for every event but stopped. The recordings' runs are seconds apart.
func TestKnownBugADeafPartialSeedLosesQuickRuns(t *testing.T) {
	var low int
	for _, r := range readRecordings(t, "transmission-*") {
		lines := replays[5].paced(&r)
		for i := range lines {
			if a := &lines[i].announce; a.Event != model.EventStopped {
				a.Event = model.EventPaused
			}
		}
		if got := replays[5].play(t, lines); got.exceeds(r.moved) {
			t.Errorf("%s: counted %v of %v", r.name, got.totals, r.moved)
		} else if r.told.exceeds(got.totals) {
			low++
		}
	}
	const lowAtLevel3 = 7
	knownbug.Expect(t, low, knownbug.Bound[int]{Right: lowAtLevel3, Worst: 27}, "%d recordings are too low", low)
}

func TestKnownBugADeafTransmissionsQuickSecondRunLosesItsLastRise(t *testing.T) {
	requests := requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{100, 1, periodic, 30, 0, 0}, said{228, 1, periodic, 60, 0, 0}, said{229, 1, stop, 67, 0, 0},
		said{230, 1, start, 0, 0, 0}, said{280, 1, periodic, 40, 0, 0}, said{330, 1, periodic, 70, 0, 0}, said{331, 1, stop, 71, 0, 0})
	got := newRig(t, 300_000).playToTheEnd(requests, 7).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 138, Worst: 137}, "counted %d of 138", got)
}

// expectTierLoss is for the sum of some seeds' histories. None may count too much.
func expectTierLoss(t *testing.T, h tierHabits, seeds ...uint64) {
	t.Helper()
	var counted, all int64
	for _, seed := range seeds {
		_, want, got := h.play(t, seed)
		if got.exceeds(want) {
			t.Errorf("seed %d: counted %v of %v", seed, got, want)
		}
		counted, all = counted+got.uploaded+got.downloaded, all+want.uploaded+want.downloaded
	}
	knownbug.Expect(t, counted, knownbug.Bound[int64]{Right: all, Worst: all / 100 * 85}, "counted %d of %d", counted, all)
}
