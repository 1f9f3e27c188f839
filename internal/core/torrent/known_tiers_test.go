package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func expectLoss(t *testing.T, uploaded, worst int64, requests []request) {
	t.Helper()
	got := newRig(t, usualIntervalMs).play(requests, -1).uploaded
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

// No twin is known for these.
func TestKnownBugTransmissionLosesBytesAroundAChangeOfURLs(t *testing.T) {
	eachReplay(t, func(r *recording, p replay, name string) {
		if losesWithoutTickets.MatchString(name) {
			got := p.play(t, p.paced(r)).uploaded
			knownbug.Expect(t, got, knownbug.Bound[int64]{Right: r.told.uploaded, Worst: r.told.uploaded * 7 / 10}, "%s: counted %d of %v", name, got, r.told)
		}
	})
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
		{troubled, third, 423, 30261792788}, {troubled, fourth, 340007932, 42464208481},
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

// Level 2 has read all of a Transmission's tiers as one. Its counters are a base only after plain runs, and not for an event.
func TestKnownBugAResumedTransmissionLosesARiseAtTheSwitch(t *testing.T) {
	requests := echoed(transmission4, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{1500, 1, start, 0, 0, 0},
		said{3300, 1, periodic, 20, 0, 0}, said{5100, 1, stop, 50, 0, 0})
	got := countAcrossLevel4(t, model.Level2, requests, 4).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 150, Worst: 120}, "counted %d of 150", got)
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

// In each a URL returns after a pause that only its backup has heard. A second tier whose stopped another tracker
// has answered sends the same, and has moved less. Level 4 counts these exactly, and that one too high.
func TestKnownBugTransmissionLosesBytesWhenAURLReturnsAfterAPause(t *testing.T) {
	const added = "0 a started 0, 900 a stopped 100, id, 1100 b started 0, 2000 b stopped 50, id, 2100 b started 0, 2300 a - 70"
	requireCount(t, 220<<20, stepsOf(t, transmission, added)) // its peer id tells
	expectLoss(t, 220<<20, 170<<20, stepsOf(t, transmission4, added))
	expectLoss(t, 1024<<20, 1004<<20, stepsOf(t, transmission4, "0 a started 0, 1800 a - 600, 3010 b stopped 1004, 3100 a stopped 20"))
	for h, seeds := range map[tierHabits][]uint64{
		{prefix: fourth, failsOver: true, oneName: true}: {340005448, 340005688, 340009670, 610009479, 610002109, 610004610},
		{prefix: third, failsOver: true, oneName: true}: {
			340002783, 340005264, 340006133, 340006294, 340007942, 360011257, 360011945, 360017187, 360018289, 360017418,
		},
		{prefix: third, trouble: 20}:  {1160, 1969, 2194},
		{prefix: fourth, trouble: 20}: {2243, 109, 653, 974, 1691, 2813},
	} {
		h.tiers, h.backups, h.echoes = 1, 1, true
		expectTierLoss(t, h, seeds...)
	}
}

func TestTransmissionLosesNothingToASecondURLThatComesAndGoes(t *testing.T) {
	tierHabits{prefix: third, tiers: 1, togglesSecond: true}.requireExact(t, 360006570)
}
