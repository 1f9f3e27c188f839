package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func expectUpload(t *testing.T, intervalMs, uploaded, worst int64, requests []request) {
	t.Helper()
	got := newRig(t, intervalMs).playToTheEnd(requests, -1).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: uploaded, Worst: worst}, "counted %d of %d", got, uploaded)
}

func followsNoRedirect(all []request) {
	for i := range all {
		all[i].followUpLost = true
	}
}

// It keeps its peer id and key, and its next announce is not timed from its start.
func TestKnownBugARestartWithoutAStoppedCanLoseARun(t *testing.T) {
	expectUpload(t, usualIntervalMs, 1000, 900, after(requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{900, 1, periodic, 60, 0, 0},
		said{1800, 1, periodic, 100, 0, 0}, said{2400, 1, start, 0, 0, 0}, said{3600, 1, periodic, 500, 0, 0}, said{4200, 1, periodic, 900, 0, 0}), fromALog))
}

func TestARestartAtANewAddressAndKeyLosesNoRun(t *testing.T) {
	requests := after(requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{900, 1, periodic, 60, 0, 0}, said{1800, 1, periodic, 100, 0, 0},
		said{2400, 1, start, 0, 0, 0}, said{3600, 1, start, 500, 0, 0}, said{4200, 1, periodic, 900, 0, 0}), fromALog)
	for _, i := range []int{3, 5} {
		requests[i].Addr, requests[i].Key = addrOf(2), 2
	}
	requireCount(t, 1000, requests)
}

func TestKnownBugBytesBeforeTheFirstAnnounceAreLost(t *testing.T) {
	expectUpload(t, usualIntervalMs, 200, 100, echoed(libtorrent, said{60, 1, start, 100, 0, 0}, said{1860, 1, stop, 200, 0, 0}))
}

// Its first start comes again and restarts its timer, as does that of a client whose stopped is lost.
func TestKnownBugAnOldStartThatFollowsItsRedirectCountsARunAgain(t *testing.T) {
	expectUpload(t, usualIntervalMs, 450, 750, requestsOf("-lt0D80-",
		said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 300, 0, 0}, said{2400, 1, start, 0, 0, 0}, said{4200, 1, periodic, 450, 0, 0}))
}

// Its own resume, which has the totals, is lost.
func TestKnownBugACopiedStartMakesAClientThatKeepsItsTotalsSeemToReset(t *testing.T) {
	expectUpload(t, 30_000, 80, 130, after(requestsOf("",
		said{0, 1, start, 0, 0, 0}, said{15, 1, stop, 50, 0, 0}, said{17, 1, start, 0, 0, 0}, said{47, 1, periodic, 80, 0, 0}), copyOf(0, 2)))
	// Here its first start and an earlier stopped were overtaken. A plain pause sends the same.
	t.Run("it follows the redirect", func(t *testing.T) {
		expectUpload(t, usualIntervalMs, 100, 170, after(requestsOf("", aShortRunAfterAStraggler...), sentAt(2, 400)))
	})
}

// The second starts after the first has uploaded, and the first is next heard an interval after that.
func TestKnownBugTwoDeafMachinesAtOneEndpointCountTooMuch(t *testing.T) {
	expectUpload(t, usualIntervalMs, 310, 510, requestsOf(libtorrent, said{0, 1, start, 0, 0, 0},
		said{1800, 1, periodic, 200, 0, 0}, said{2700, 1, start, 0, 0, 0}, said{4500, 1, periodic, 310, 0, 0}))
}

// Both have the same peer id and key. What the second has moved until it is first heard may as well be the first one's.
func TestKnownBugTwoMachinesWithCopiesOfOneSessionLoseBytes(t *testing.T) {
	expectUpload(t, usualIntervalMs, 460, 430, twoEchoingMachines())
	t.Run("deaf, at one endpoint", func(t *testing.T) {
		expectUpload(t, usualIntervalMs, 340, 310, requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{900, 1, start, 0, 0, 0},
			said{1800, 1, periodic, 200, 0, 0}, said{2700, 1, periodic, 30, 0, 0}, said{3600, 1, periodic, 310, 0, 0}))
	})
}

// Level 4 takes the second started for a copy of the first, and keeps no note of it.
func TestKnownBugADeafClientThatCrashesJustBeforeTheSwitchLosesARun(t *testing.T) {
	requests := after(requestsOf("-UT2210-", said{0, 1, start, 0, 0, 0}, said{6, 1, periodic, 100, 0, 0}, said{11, 1, start, 0, 0, 0},
		said{17, 1, periodic, 30, 0, 0}, said{23, 1, periodic, 50, 0, 0}), followsNoRedirect)
	got := uploadAcrossLevel5(t, model.Level4, requests[:3], requests[3:])
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 150, Worst: 100}, "counted %d of 150", got)
}

// Level 3 keeps no note of the resume, and the second run passes the first.
func TestKnownBugADeafClientsFirstResumeJustBeforeTheSwitchLosesARun(t *testing.T) {
	requests := requestsOf("-UT2210-", said{0, 1, start, 0, 0, 0}, said{6, 1, periodic, 80, 0, 0}, said{12, 1, stop, 100, 0, 0},
		said{18, 1, start, 0, 0, 0}, said{24, 1, periodic, 60, 0, 0}, said{30, 1, stop, 130, 0, 0})
	got := uploadAcrossLevel5(t, model.Level3, requests[:4], requests[4:])
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 230, Worst: 130}, "counted %d of 230", got)
}

func uploadAcrossLevel5(t *testing.T, from model.Level, before, after []request) int64 {
	r := newRigAt(t, from, 6000)
	got := r.play(before, -1).uploaded
	r.policy.Raise(model.Level5)
	r.raiseToLevel4() // it sends the policy
	return got + r.playToTheEnd(after, -1).uploaded
}

var announcesOffPace = []said{{0, 1, start, 0, 0, 0}, {40, 1, stop, 100, 0, 0}, {41, 1, start, 0, 0, 0}, {44, 1, periodic, 20, 0, 0}, {50, 1, periodic, 50, 0, 0}}

func TestTwoAnnouncesAfterAPauseCountAtAnyPace(t *testing.T) {
	expectNumber(t, "uploaded", newRig(t, 10_000).playToTheEnd(requestsOf("", announcesOffPace...), -1).uploaded, 150)
}

// The long gap may hide an announce of the first run.
func TestKnownBugClaimedLagsAfterADeafClientsResume(t *testing.T) {
	expectUpload(t, 10_000, 120, 100, requestsOf("", announcesOffPace[:4]...))
	t.Run("its only announce is early", func(t *testing.T) {
		requests := requestsOf(libtorrent,
			said{0, 1, start, 0, 0, 0}, said{400, 1, stop, 100, 0, 0}, said{410, 1, start, 0, 0, 0}, said{450, 1, periodic, 10, 0, 0})
		expectUpload(t, usualIntervalMs, 110, 100, requests)
		expectLossWithTwin(t, 110, 100, requests)
	})
}

// Level 4 has paid two runs, and keeps nothing by which to know the first one's stopped.
func TestKnownBugALateStoppedCountsAgainAcrossTheSwitch(t *testing.T) {
	requests := after(requestsOf("-lt0D80-", said{0, 1, start, 0, 0, 0}, said{6, 1, periodic, 265, 0, 0}, said{12, 1, start, 0, 0, 0},
		said{18, 1, periodic, 100, 0, 0}, said{24, 1, periodic, 452, 0, 0}, said{26, 1, stop, 328, 0, 0}), sentAt(5, 10))
	got := uploadAcrossLevel5(t, model.Level4, requests[:5], requests[5:])
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 780, Worst: 1045}, "counted %d of 780", got)
	t.Run("it passes the present run, at level 6", func(t *testing.T) {
		requests[4].Uploaded = 152
		r := newRigAt(t, model.Level4, 6000)
		got := r.play(requests[:5], -1).uploaded
		r.policy.Raise(model.Level6)
		r.raiseToLevel4() // it sends the policy
		got += r.playToTheEnd(requests[5:], -1).uploaded
		knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 480, Worst: 593}, "counted %d of 480", got)
	})
}

// Level 4 has not paid the present run, so its last announce passes for a late one.
func TestKnownBugADeafTransmissionsUnpaidRunIsLostAtTheSwitch(t *testing.T) {
	requests := after(requestsOf(transmission4, said{170, 1, start, 0, 0, 9000}, said{203, 1, periodic, 0, 396, 8604}, said{288, 1, periodic, 5000, 3216, 5784},
		said{565, 1, stop, 10000, 3668, 5332}, said{834, 1, start, 0, 0, 5332}, said{1557, 1, periodic, 0, 1439, 3893}, said{1591, 1, periodic, 5000, 3190, 2142},
		said{2645, 1, stop, 10000, 5248, 84}, said{2759, 1, start, 0, 0, 84}, said{2993, 1, completed, 5000, 84, 0},
		said{4030, 1, periodic, 10000, 84, 0}, said{5000, 1, stop, 15000, 84, 0}), followsNoRedirect, deafAtSecondURL())
	r := newRigAt(t, model.Level4, usualIntervalMs)
	got := r.play(requests[:10], -1).uploaded
	r.policy.Raise(model.Level5)
	r.raiseToLevel4() // it sends the policy
	got += r.playToTheEnd(requests[10:], -1).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 35000, Worst: 15000}, "counted %d of 35000", got)
}
