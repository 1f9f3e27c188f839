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

func TestKnownBugAFirstResumeThatIgnoresItsRedirectLosesARun(t *testing.T) {
	expectUpload(t, usualIntervalMs, 250, 150, after(requestsOf("-UT2210-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 80, 0, 0},
		said{3000, 1, stop, 100, 0, 0}, said{6600, 1, start, 0, 0, 0}, said{8400, 1, periodic, 150, 0, 0}), followsNoRedirect))
}

func TestKnownBugARestartWithoutAStoppedCanLoseARun(t *testing.T) {
	requests := after(requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{900, 1, periodic, 60, 0, 0}, said{1800, 1, periodic, 100, 0, 0},
		said{2400, 1, start, 0, 0, 0}, said{3600, 1, start, 500, 0, 0}, said{4200, 1, periodic, 900, 0, 0}), fromALog)
	for _, i := range []int{3, 5} {
		requests[i].Addr, requests[i].Key = addrOf(2), 2
	}
	expectUpload(t, usualIntervalMs, 1000, 900, requests)
}

func TestKnownBugBytesBeforeTheFirstAnnounceAreLost(t *testing.T) {
	expectUpload(t, usualIntervalMs, 200, 100, echoed(libtorrent, said{60, 1, start, 100, 0, 0}, said{1860, 1, stop, 200, 0, 0}))
}

// Its first start comes again, as does that of a client that has crashed.
func TestKnownBugAnOldStartThatFollowsItsRedirectCountsARunAgain(t *testing.T) {
	expectUpload(t, usualIntervalMs, 450, 750, requestsOf("-lt0D80-",
		said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 300, 0, 0}, said{2400, 1, start, 0, 0, 0}, said{3600, 1, periodic, 450, 0, 0}))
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

// The second starts after the first has uploaded.
func TestKnownBugTwoDeafMachinesAtOneEndpointCountTooMuch(t *testing.T) {
	expectUpload(t, usualIntervalMs, 310, 510, requestsOf(libtorrent, said{0, 1, start, 0, 0, 0},
		said{1800, 1, periodic, 200, 0, 0}, said{2700, 1, start, 0, 0, 0}, said{3600, 1, periodic, 310, 0, 0}))
}

// Both have the same peer id and key, and each echoes the tracker ids that it gets.
func TestKnownBugTwoMachinesWithCopiesOfOneSessionLoseBytes(t *testing.T) {
	requests := echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 200, 0, 0}, said{2700, 1, periodic, 30, 0, 0},
		said{3600, 1, periodic, 310, 0, 0}, said{4500, 1, periodic, 60, 0, 0}, said{5400, 1, periodic, 400, 0, 0})
	for _, i := range []int{2, 4} {
		requests[i].Addr, requests[i].line = addrOf(2), 2
	}
	expectUpload(t, usualIntervalMs, 460, 400, requests)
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

// The long gap may hide an announce of the first run.
func TestKnownBugClaimedLagsAfterADeafClientsResume(t *testing.T) {
	expectUpload(t, 10_000, 150, 100, requestsOf("", said{0, 1, start, 0, 0, 0}, said{40, 1, stop, 100, 0, 0},
		said{41, 1, start, 0, 0, 0}, said{44, 1, periodic, 20, 0, 0}, said{50, 1, periodic, 50, 0, 0}))
	t.Run("its only announce is early", func(t *testing.T) {
		requests := requestsOf(libtorrent,
			said{0, 1, start, 0, 0, 0}, said{400, 1, stop, 100, 0, 0}, said{410, 1, start, 0, 0, 0}, said{450, 1, periodic, 10, 0, 0})
		expectUpload(t, usualIntervalMs, 110, 100, requests)
		expectLossWithTwin(t, 110, 100, requests)
	})
}

func TestKnownBugANewPeerIDJustAfterAResumeLosesARise(t *testing.T) {
	expectUpload(t, usualIntervalMs, 400, 200, after(requestsOf("", said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{1000, 1, start, 0, 0, 0}, said{2800, 2, periodic, 200, 0, 0}, said{4600, 2, periodic, 300, 0, 0}), fromALog))
}

// Its second run ends with downloaded and left at just the first one's sum, as if it reported its disk.
func TestKnownBugWasteCanMakeAClientSeemToReportItsDisk(t *testing.T) {
	got := newRig(t, 10_000).playToTheEnd(requestsOf("-UT3550-", said{0, 1, start, 0, 0, 8192}, said{9, 1, stop, 100, 20, 8172},
		said{12, 1, start, 0, 0, 8172}, said{22, 1, periodic, 20, 10, 8162}, said{27, 1, stop, 1200, 920, 7272}), -1).downloaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 940, Worst: 920}, "counted %d of 940", got)
}
