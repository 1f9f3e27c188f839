package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// In these histories a request fits two runs, and something later shows which is its own.

func inMiB(history ...said) []said {
	for i := range history {
		s := &history[i]
		s.up, s.down, s.left = s.up<<20, s.down<<20, s.left<<20
	}
	return history
}

func requireTotals(t *testing.T, intervalMs, up, down int64, requests []request) {
	t.Helper()
	if got := newRig(t, intervalMs).playToTheEnd(requests, len(requests)-1); got.uploaded != up || got.downloaded != down {
		t.Errorf("counted %v of %d and %d", got, up, down)
	}
}

func requireAtMost(t *testing.T, got totals, up, down int64) {
	t.Helper()
	if got.exceeds(totals{uploaded: up, downloaded: down, snatches: got.snatches}) {
		t.Errorf("counted %v of %d and %d", got, up, down)
	}
}

func TestALateRequestOfADoubtedRunCountsOnce(t *testing.T) {
	for name, c := range map[string]struct {
		prefix   string
		up, down int64
		history  []said
	}{
		"an announce follows its overtaken stopped": {"-UT3550-", 1700, 1500, []said{
			{0, 1, start, 0, 0, 8000}, {10, 1, periodic, 1000, 500, 7500}, {30, 1, start, 0, 0, 7000}, {40, 1, periodic, 100, 500, 6500},
			{43, 1, stop, 1600, 1000, 7000}, {46, 1, periodic, 1400, 900, 7100},
		}},
		"Transmission 3 stops under its next peer id": {transmission, 752, 0, []said{
			{0, 1, start, 0, 0, 0}, {3, 1, periodic, 750, 0, 0}, {10, 2, start, 0, 0, 0}, {11, 2, stop, 752, 0, 0}, {12, 1, periodic, 751, 0, 0},
		}},
		"a stopped passes for a dip of the next run": {"-lt0D80-", 461, 3145, []said{
			{0, 1, start, 0, 0, 9000}, {7, 1, start, 0, 0, 8425}, {10, 1, periodic, 57, 973, 7452}, {12, 1, stop, 151, 575, 8425}, {17, 1, periodic, 310, 2570, 5855},
		}},
		"two starts are lost, and a stopped is late": {libtorrent, 207, 336, []said{
			{0, 1, start, 0, 0, 8000}, {5, 1, stop, 27, 82, 7918}, {20, 1, periodic, 63, 145, 7773}, {35, 1, stop, 104, 94, 7664}, {40, 1, stop, 76, 160, 7758},
		}},
		"Transmission 3's start is copied": {transmission, 1009, 0, []said{
			{0, 1, start, 0, 0, 0}, {1, 1, periodic, 174, 0, 0}, {2, 2, stop, 1009, 0, 0}, {3, 1, start, 0, 0, 0}, {4, 1, periodic, 999, 0, 0},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			requireAtMost(t, newRig(t, 10_000).playToTheEnd(requestsOf(c.prefix, c.history...), -1), c.up, c.down)
		})
	}
}

func TestTheLateStartOfAFurtherURLBeginsNoRun(t *testing.T) {
	requests := after(requestsOf("", said{0, 1, start, 0, 0, 0}, said{20, 1, periodic, 339, 0, 0}, said{60, 1, stop, 510, 0, 0},
		said{300, 1, start, 446, 0, 0}), fromALog, deafAtSecondURL(3))
	requests[3].Key = 2
	requireTotals(t, usualIntervalMs, 510, 0, requests)
}

func TestANewPeerIDTakesNoLateRequestIntoALaterRun(t *testing.T) {
	requests := requestsOf("", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 100, 0, 0},
		said{3000, 3, start, 0, 0, 0}, said{3010, 2, stop, 110, 0, 0}, said{3500, 3, stop, 5, 0, 0})
	requireAtMost(t, newRig(t, usualIntervalMs).playToTheEnd(requests, 3), 115, 0)
}

func TestNewPeerIDsLoseNoRiseAfterAPauseOrACrash(t *testing.T) {
	first := []said{{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 500, 0, 0}, {3600, 2, periodic, 1000, 0, 0}}
	for name, later := range map[string][]said{
		"a pause": {{4000, 2, stop, 1000, 0, 0}, {5000, 2, start, 0, 0, 0}, {6800, 2, periodic, 100, 0, 0}, {8600, 3, periodic, 200, 0, 0}, {9000, 3, stop, 1200, 0, 0}},
		"a crash": {{5000, 3, start, 0, 0, 0}, {6980, 4, periodic, 100, 0, 0}, {8960, 5, periodic, 1100, 0, 0}, {9360, 6, stop, 1200, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			requireTotals(t, usualIntervalMs, 2200, 0, requestsOf(libtorrent, slices.Concat(first, later)...))
		})
	}
}

func TestALateRequestAddsNoRunThatLevel4HasPaid(t *testing.T) {
	for name, c := range map[string]struct {
		up       int64
		requests []request
	}{
		"a resume overtakes the stopped": {300, after(requestsOf("-UT3550-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 200, 0, 0},
			said{2400, 1, start, 0, 0, 0}, said{3000, 1, stop, 300, 0, 0}), sentAt(3, 2000))},
		"the last that level 4 heard was late": {429, after(requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{3600, 1, periodic, 307, 0, 0},
			said{4000, 1, periodic, 180, 0, 0}, said{5400, 1, periodic, 429, 0, 0}), sentAt(2, 1800), fromALog)},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigAt(t, model.Level4, usualIntervalMs)
			got := r.play(c.requests[:3], -1)
			r.policy.Raise(model.Level5)
			r.raiseToLevel4() // it sends the policy
			requireAtMost(t, got.plus(r.playToTheEnd(c.requests[3:], -1)), c.up, 0)
		})
	}
}

func TestTwoRunsWithTheSameUploadBothCount(t *testing.T) {
	for _, up := range []int64{0, 50} {
		for _, lost := range []int{2, 3} {
			for _, second := range []said{{32, 1, stop, up, 400, 7462}, {32, 1, stop, up, 30, 7832}, {32, 1, stop, up, 7000, 1200}} {
				requests := after(echoed("-lt0D80-", said{0, 1, start, 0, 0, 8192}, said{10, 1, periodic, 0, 60, 8132},
					said{20, 1, stop, up, 330, 7862}, said{22, 1, start, 0, 0, 7862}, second), replyLost(lost))
				requireTotals(t, usualIntervalMs, 2*up, 330+second.down, requests)
			}
		}
	}
}

func TestTwoRunsWithTheSameUploadCountInAnyOrder(t *testing.T) {
	all := inMiB(said{0, 1, start, 0, 0, 8192}, said{20, 1, stop, 0, 330, 7862}, said{20, 1, start, 0, 0, 7862}, said{20, 1, stop, 0, 400, 7462})
	for _, history := range [][]said{{all[0], all[2], all[1], all[3]}, {all[0], all[2], all[3], all[1]}} {
		requireTotals(t, usualIntervalMs, 0, 730<<20, echoed("-lt0D80-", history...))
		requireTotals(t, usualIntervalMs, 0, 730<<20, requestsOf("-lt0D80-", history...))
	}
}

func TestTheLateRequestsOfASkippedPeerIDAddNothing(t *testing.T) {
	requests := requestsOf("", said{0, 1, start, 0, 0, 100}, said{900, 3, periodic, 100, 100, 0}, said{901, 2, periodic, 50, 50, 50}, said{902, 2, completed, 100, 100, 0})
	if got, want := newRig(t, usualIntervalMs).playToTheEnd(requests, 2), (totals{100, 100, 1}); got != want {
		t.Errorf("counted %v, want %v", got, want)
	}
}

func TestAResumeThatIgnoresItsRedirectJustAfterTheSwitchLosesNoRun(t *testing.T) {
	requests := after(requestsOf("-UT3550-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 160, 0, 0}, said{2800, 1, stop, 380, 0, 0},
		said{3550, 1, start, 0, 0, 0}, said{5360, 1, periodic, 300, 0, 0}, said{5470, 1, stop, 2120, 0, 0}), followsNoRedirect)
	r := newRigAt(t, model.Level4, usualIntervalMs)
	got := r.play(requests[:3], -1)
	r.policy.Raise(model.Level5)
	r.raiseToLevel4() // it sends the policy
	expectNumber(t, "upload", got.plus(r.playToTheEnd(requests[3:], -1)).uploaded, 2500)
}

func TestBlocksThatArriveInAPauseAreNoSecondRun(t *testing.T) {
	requests := after(echoed(libtorrent, said{0, 1, start, 0, 0, 8192}, said{20, 1, stop, 50, 60, 8192}, said{40, 1, stop, 50, 64, 8128}), replyLost(1))
	requireTotals(t, usualIntervalMs, 50, 64, requests)
}

func TestAStoppedUnderANewPasskeyEndsTheRunThatItsIDShows(t *testing.T) {
	requests := echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{5, 1, periodic, 500, 0, 0}, said{10, 1, stop, 1000, 0, 0},
		said{12, 1, start, 0, 0, 0}, said{19, 1, periodic, 1200, 0, 0}, said{23, 1, periodic, 1500, 0, 0}, said{28, 1, stop, 2600, 0, 0})
	for i := 2; i <= 4; i++ {
		requests[i].CountOnly, requests[i].OldPasskey = true, true
	}
	requireTotals(t, 10_000, 3600, 0, after(requests, toSecondURL(5, 6)))
}

func TestARunThatEndsUnheardIsNoDip(t *testing.T) {
	history := inMiB(said{0, 1, start, 0, 0, 8000}, said{1800, 1, periodic, 0, 800, 7200}, said{5400, 1, periodic, 20, 500, 6600},
		said{7200, 1, periodic, 30, 1000, 6100}, said{8000, 1, stop, 30, 1200, 5900})
	for _, requests := range [][]request{echoed("-qB4520-", history...), requestsOf("-UT3550-", history...)} {
		requireTotals(t, usualIntervalMs, 30<<20, 2000<<20, requests)
	}
}

// Its second run ends with downloaded and left at just the first one's sum, as if it reported its disk.
func TestWasteDoesNotMakeAClientSeemToReportItsDisk(t *testing.T) {
	requireTotals(t, 10_000, 1300, 940, requestsOf("-UT3550-", said{0, 1, start, 0, 0, 8192}, said{9, 1, stop, 100, 20, 8172},
		said{12, 1, start, 0, 0, 8172}, said{22, 1, periodic, 20, 10, 8162}, said{27, 1, stop, 1200, 920, 7272}))
}

func TestAFirstResumeThatIgnoresItsRedirectLosesNoRun(t *testing.T) {
	history := []said{{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 80, 0, 0}, {3000, 1, stop, 100, 0, 0}, {6600, 1, start, 0, 0, 0}, {8400, 1, periodic, 150, 0, 0}}
	requireTotals(t, usualIntervalMs, 250, 0, after(requestsOf("-UT2210-", history...), followsNoRedirect))
	requireCount(t, 270, after(requestsOf("-UT2210-", append(history, said{10200, 1, periodic, 170, 0, 0})...), followsNoRedirect))
}
