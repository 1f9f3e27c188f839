package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func expectWrong(t *testing.T, what string, got, right, worst int64) {
	t.Helper()
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: right, Worst: worst}, "%s: %d, and %d is right", what, got, right)
}

// fromALog follows no redirect, as in a backtest.
func fromALog(all []request) {
	for i := range all {
		all[i].followUpLost = true
	}
}

func TestKnownBugAPauseOrACrashLosesARunWithoutRedirects(t *testing.T) {
	expectLoss(t, 250, 150, after(requestsOf("-UT2210-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 80, 0, 0},
		said{3000, 1, stop, 100, 0, 0}, said{6600, 1, start, 0, 0, 0}, said{8400, 1, periodic, 150, 0, 0}), fromALog))
	crash := requestsOf(transmission4, said{0, 1, start, 0, 0, 900}, said{420, 1, completed, 100, 900, 0},
		said{2700, 1, start, 0, 0, 0}, said{4500, 1, periodic, 150, 0, 0})
	crash[2].Key, crash[3].Key = 2, 2
	expectLoss(t, 250, 150, after(crash, fromALog))
}

func TestKnownBugAResumeAtANewAddressLosesARunWithoutRedirects(t *testing.T) {
	requests := after(requestsOf("-UT355W-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 80, 0, 0}, said{3000, 1, stop, 100, 0, 0},
		said{6600, 1, start, 0, 0, 0}, said{8400, 1, periodic, 30, 0, 0}, said{10200, 1, periodic, 60, 0, 0}, said{12000, 1, stop, 150, 0, 0}), fromALog)
	if got := newRig(t, usualIntervalMs).play(requests, -1).uploaded; got != 250 {
		t.Errorf("counted %d of 250 at one address", got)
	}
	for i := 3; i < len(requests); i++ {
		requests[i].Addr = addrOf(2)
	}
	expectLoss(t, 250, 150, requests)
}

func TestKnownBugOneCopyLosesADeafClientsNextRun(t *testing.T) {
	requests := requestsOf("", said{0, 1, start, 0, 0, 0}, said{1, 1, periodic, 5, 0, 0}, said{2, 1, periodic, 10, 0, 0},
		said{130, 1, periodic, 45, 0, 0}, said{131, 1, periodic, 5, 0, 0}, said{132, 1, periodic, 80, 0, 0},
		said{186, 1, stop, 100, 0, 0}, said{187, 1, start, 0, 0, 0}, said{190, 1, stop, 20, 0, 0})
	requests[4].followUpLost = true
	expectWrong(t, "upload", newRig(t, 300_000).play(after(requests, sentAt(4, 1), copyOf(1, 4)), -1).uploaded, 120, 100)
}

func TestKnownBugANewPeerIDUnderTheSameKeyLosesARise(t *testing.T) {
	expectLoss(t, 200, 100, requestsOf("-qB4520-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 100, 0, 0}, said{3600, 2, stop, 200, 0, 0}))
}
