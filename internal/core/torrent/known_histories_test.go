package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func expectWrong(t *testing.T, what string, got, right, worst int64) {
	t.Helper()
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: right, Worst: worst}, "%s: %d, and %d is right", what, got, right)
}

// rolesAfter counts the peers that the requests leave listed.
func rolesAfter(t *testing.T, requests []request) (seeders, leechers int64) {
	r := newRig(t, usualIntervalMs)
	r.play(requests, -1)
	for _, p := range r.listedPeersOf(hashOf(1)).Peers {
		if p.Left == 0 {
			seeders++
		} else {
			leechers++
		}
	}
	return seeders, leechers
}

// fromALog follows no redirect, as in a backtest.
func fromALog(all []request) {
	for i := range all {
		all[i].followUpLost = true
	}
}

// The stopped of a verify bears the next peer id.
func TestKnownBugATransmissionThatIsAddedAgainAndVerifiedLosesARun(t *testing.T) {
	expectLoss(t, 200, 100, after(echoed(third, said{0, 1, start, 0, 0, 0}, said{15, 1, stop, 100, 0, 0},
		said{18, 2, start, 0, 0, 0}, said{33, 3, stop, 100, 0, 0}, said{36, 3, start, 0, 0, 0}, said{170, 3, stop, 0, 0, 0}), forgetsID(2)))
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

func TestKnownBugADownloadThatBeginsAgainIsNotListed(t *testing.T) {
	_, leechers := rolesAfter(t, after(echoed(third, said{0, 1, start, 0, 0, 1000}, said{20, 1, stop, 10, 100, 900}, said{30, 2, start, 0, 0, 1000}), forgetsID(2)))
	expectWrong(t, "leechers", leechers, 1, 0)
}

func TestKnownBugATransmissionThatIsAddedAgainStaysListedAfterItsStopped(t *testing.T) {
	requests := after(echoed(third, said{0, 1, start, 0, 0, 1000}, said{20, 2, start, 0, 0, 500},
		said{22, 1, stop, 0, 500, 500}, said{25, 2, stop, 0, 0, 500}), sentAt(2, 19))
	requests[1].line, requests[3].line = 2, 2
	_, leechers := rolesAfter(t, requests)
	expectWrong(t, "leechers", leechers, 0, 1)
}

func TestKnownBugALateOrRepeatedRequestDecidesTheListing(t *testing.T) {
	const client = "-qB4520-"
	relaunched := after(echoed(client, said{0, 1, start, 0, 0, 800}, said{2, 1, periodic, 0, 100, 700}, said{3, 2, start, 0, 0, 700},
		said{4, 2, completed, 0, 700, 0}, said{5, 2, periodic, 0, 700, 0}, said{6, 1, periodic, 0, 100, 700}), sentAt(5, 1), copyOf(1, 5))
	for i := 2; i < 5; i++ {
		relaunched[i].Key, relaunched[i].line = 2, 2
	}
	for name, requests := range map[string][]request{
		"a copy from a crashed launch": relaunched,
		"an overtaken announce": after(echoed(client, said{0, 1, start, 0, 0, 800}, said{2, 1, completed, 0, 800, 0},
			said{3, 1, periodic, 0, 700, 100}), sentAt(2, 1)),
		"an overtaken stopped": after(echoed(client, said{0, 1, start, 0, 0, 0}, said{1, 1, periodic, 100, 0, 0},
			said{3, 1, start, 0, 0, 0}, said{4, 1, periodic, 10, 0, 0}, said{5, 1, stop, 150, 0, 0}), sentAt(4, 2)),
	} {
		seeders, _ := rolesAfter(t, requests)
		expectWrong(t, "seeders after "+name, seeders, 1, 0)
	}
	_, leechers := rolesAfter(t, requestsOf("", said{0, 1, start, 0, 0, 800}, said{1, 1, stop, 1, 100, 700},
		said{2, 1, start, 1, 100, 700}, said{3, 1, stop, 1, 100, 700}))
	expectWrong(t, "leechers after a deaf client's second stopped", leechers, 0, 1)
}

func TestKnownBugAFinishedDownloadMakesNoSnatch(t *testing.T) {
	sent := numbered(said{1, 1, start, 0, 0, 1000}, said{2, 1, completed, 0, 1000, 0}, said{0, 1, stop, 0, 1000, 0})
	restarted := after(echoed("-LT2080-", said{0, 1, start, 0, 0, 1000}, said{10, 1, stop, 0, 500, 500},
		said{20, 2, completed, 0, 500, 0}, said{23, 2, periodic, 0, 500, 0}), forgetsID(2))
	restarted[2].Key, restarted[3].Key = 2, 2
	for name, requests := range map[string][]request{"numbers 3, 1 and 2": {sent[2], sent[0], sent[1]}, "a lost started": restarted} {
		expectWrong(t, "snatches after "+name, newRig(t, usualIntervalMs).play(requests, -1).snatches, 1, 0)
	}
}

func TestKnownBugWithSeqACopyEarnsSeedingTime(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	requests := numbered(said{0, 1, start, 0, 0, 0}, said{30, 1, periodic, 0, 0, 0}, said{90, 1, start, 0, 0, 0})
	requests[2].Seq = 1
	r.play(requests, -1)
	call(r, torrent.Unlist, model.Unlistings{{Number: 1, Member: 1}}) // which books the seeding time
	expectWrong(t, "seconds of seeding", r.listedPeersOf(hashOf(1)).SeededMs/1000, 30, 90)
}
