package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func expectMiscount(t *testing.T, uploaded int64, requests []request) {
	t.Helper()
	got := newRig(t, usualIntervalMs).play(requests, -1).uploaded
	knownbug.Expect(t, got == uploaded, "counted %d of %d", got, uploaded)
}

// expectTooMuch requires an excess of each seed's history, beyond what its imitations allow.
func expectTooMuch(t *testing.T, echo echoing, n network, longest int, seeds ...uint64) {
	t.Helper()
	for _, seed := range seeds {
		h := echoingAs(echo, clients[seed%uint64(len(clients))])[0]
		p := playHistory(t, h, n, seed, longest)
		knownbug.Expect(t, !p.got.exceeds(p.want.plus(h.allowanceOf(p.arrived).sum())), "seed %d, %s: counted %v of %v", seed, h.name, p.got, p.want)
	}
}

func TestKnownBugARestartUnderTheSameNameCanLookLikeAReplay(t *testing.T) {
	expectMiscount(t, 130, requestsOf(libtorrent,
		said{0, 1, start, 0, 0, 0}, said{400, 1, periodic, 50, 0, 0}, said{1200, 1, start, 0, 0, 0}, said{1600, 1, periodic, 80, 0, 0}, said{2000, 1, stop, 80, 0, 0}))
	expectMiscount(t, 100, requestsOf(libtorrent,
		said{0, 1, start, 0, 0, 0}, said{400, 1, stop, 50, 0, 0}, said{800, 1, start, 0, 0, 0}, said{1200, 1, stop, 50, 0, 0}))
}

func TestKnownBugARunThatEndsWhileItIsHeldBackIsLost(t *testing.T) {
	expectMiscount(t, 170, requestsOf("", aShortRunAfterAStraggler...))
}

func TestKnownBugClaimedLagsWhileAnAnnounceIsHeldBack(t *testing.T) {
	expectMiscount(t, 110, requestsOf(libtorrent,
		said{0, 1, start, 0, 0, 0}, said{400, 1, stop, 100, 0, 0}, said{410, 1, start, 0, 0, 0}, said{450, 1, periodic, 10, 0, 0}))
}

func TestKnownBugTwoMachinesUnderOnePeerIDLoseBytes(t *testing.T) {
	requests := requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{10, 1, start, 0, 0, 0}, said{400, 1, periodic, 50, 0, 0},
		said{410, 1, periodic, 60, 0, 0}, said{800, 1, stop, 100, 0, 0}, said{810, 1, stop, 120, 0, 0})
	for i := 1; i < len(requests); i += 2 {
		requests[i].Addr = netip.MustParseAddrPort("198.60.0.1:6881")
	}
	expectMiscount(t, 220, requests)
}

func TestKnownBugARestartAfterAFloodOfAnnouncesCountsNothing(t *testing.T) {
	requests, before := aRestartAfterAFlood(periodic)
	expectMiscount(t, before+54321, requests)
}

// Each missing number is a stopped with 5 bytes more than the announce before it.
func TestKnownBugAMissingNumberIsGivenUpAfterHundredsOfOthers(t *testing.T) {
	const runs = 600
	var history []said
	for range runs {
		history = append(history, said{0, 1, start, 0, 0, 0}, said{0, 1, periodic, 10, 0, 0}, said{0, 1, stop, 15, 0, 0})
	}
	sent := numbered(history...)
	late := sent[2]
	expectMiscount(t, 10*runs+5, append(slices.DeleteFunc(sent, func(q request) bool { return q.Event == stop }), late))
}

func TestKnownBugALateStartUnderASecondKeyCountsARunTwice(t *testing.T) {
	requests := requestsOf("", said{0, 1, start, 0, 0, 0}, said{20, 1, periodic, 50, 0, 0}, said{30, 1, start, 0, 0, 0}, said{40, 1, periodic, 80, 0, 0})
	requests[2].Key, requests[3].Key = 3, 3
	expectMiscount(t, 80, requests)
}

func TestKnownBugAnOldStartInPlaceOfAResumeCountsARunTwice(t *testing.T) {
	expectMiscount(t, 80, requestsOf("",
		said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 50, 0, 0}, said{1000, 1, start, 0, 0, 0}, said{2800, 1, periodic, 80, 0, 0}))
}

func TestKnownBugAStoppedAheadOfItsRunCountsItTwice(t *testing.T) {
	expectMiscount(t, 70, requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{900, 1, periodic, 20, 0, 0},
		said{1000, 2, stop, 50, 0, 0}, said{1001, 2, start, 0, 0, 0}, said{1020, 2, periodic, 40, 0, 0}))
}

func TestKnownBugARequestLaterThanTheGraceCountsTwice(t *testing.T) {
	expectMiscount(t, 140, requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{400, 1, periodic, 50, 0, 0}, said{800, 1, stop, 120, 0, 0},
		said{1200, 1, start, 0, 0, 0}, said{1600, 1, periodic, 10, 0, 0}, said{2000, 1, periodic, 100, 0, 0}, said{2400, 1, stop, 20, 0, 0}))
}

// A seeder's second URL answers again at second 1230, and its stopped has 100 bytes of the first run and 10 of the second.
func TestKnownBugAnUnknownTiersLateStoppedCountsARunTwice(t *testing.T) {
	// It has not been heard in the first run.
	expectMiscount(t, 130, requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{905, 2, start, 0, 0, 0}, said{1230, 2, stop, 110, 0, 0}, said{2700, 2, periodic, 30, 0, 0}))
	// Version 4 keeps its peer id, so nothing later shows whose stopped it was.
	expectMiscount(t, 130, requestsOf("-TR4000-", said{0, 1, start, 0, 0, 0}, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{905, 1, start, 0, 0, 0}, said{1230, 1, stop, 110, 0, 0}, said{2700, 1, periodic, 30, 0, 0}))
	// With tracker ids, the second URL passes for the first one's backup.
	expectTiersWrong(t, tierHabits{prefix: third, tiers: 2, trouble: 20}, tooHigh, 340006420)
	expectTiersWrong(t, tierHabits{prefix: fourth, tiers: 2, trouble: 20}, tooHigh, 340009069, 610005579)
}

func TestKnownBugAnUnknownClientsFirstLateStartLosesTheRunBefore(t *testing.T) {
	expectMiscount(t, 400, requestsOf("", said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{2700, 1, start, 300, 0, 0}))
}

func TestKnownBugTwoMachinesOnABadNetworkCountTooMuch(t *testing.T) {
	for _, seed := range []uint64{24340623, 33628644, 34924947, 41905930, 42920782} {
		h, high := clients[seed%uint64(len(clients))], false
		for _, n := range worseNetworks {
			p := playHistory(t, h, n, seed, 80)
			high = high || p.got.exceeds(p.want.plus(h.allowanceOf(p.arrived).sum()))
		}
		knownbug.Expect(t, !high, "seed %d, %s: too high: %t", seed, h.name, high)
	}
	const losses = 3
	expectTooMuch(t, never, networks[losses], 150, 340098193, 730020850, 730045759, 910055512)
	expectTooMuch(t, latest, networks[losses], 150, 610073458, 620025098, 620069626, 730020850, 730045759, 910055512)
}

// An honest client that resumes and soon idles sends the same (TestHeldBytesCountOnceTheirPeerIdlesAtThem).
func TestKnownBugRegularReplaysOfAStragglerCountARunTwice(t *testing.T) {
	expectMiscount(t, 1010, requestsOf("", regularReplaysOf(300)...))
}

func TestKnownBugTransmissionsCrossedRunsCanCountTooMuch(t *testing.T) {
	const delays = 2
	expectTooMuch(t, never, networks[delays], 100, 100044669)
	expectTooMuch(t, never, networks[delays], 150, 340027611, 610072934)
}

// The stopped with 100 bytes could be the second run's, whose replies were lost.
func TestKnownBugAStoppedThatComesAfterTheNextRunLosesBytes(t *testing.T) {
	requests := echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 60, 0, 0}, said{2000, 1, start, 0, 0, 0},
		said{2100, 1, stop, 90, 0, 0}, said{2200, 1, stop, 100, 0, 0})
	sentAt(4, 1990)(requests)
	expectMiscount(t, 190, requests)
}

func TestKnownBugCrossedRunsWithTrackerIDsCanCountTooMuch(t *testing.T) {
	const delays, losses = 2, 3
	expectTooMuch(t, latest, networks[delays], 150, 360001272, 620021386, 620086394, 730025955, 910002462, 910072788)
	expectTooMuch(t, latest, networks[losses], 150, 610016974, 620086394, 730025955, 730091210, 910013387, 910072381)
}

func TestKnownBugReplaysCanCostAClientWithSeveralAddressesBytes(t *testing.T) {
	const replays = 1
	for _, seed := range []uint64{320091069, 730015768} {
		p := playHistory(t, echoingAs(latest, clients[seed%uint64(len(clients))])[0], networks[replays], seed, 150)
		knownbug.Expect(t, !p.want.exceeds(p.got), "seed %d: counted %v of %v", seed, p.got, p.want)
	}
}

// A replay of the first start, from the old address, passes for a second machine. From then on the tracker ids are not used.
func TestKnownBugAReplayFromAnOldAddressLetsAStragglerCountTwice(t *testing.T) {
	const delays = 2
	expectTooMuch(t, latest, networks[delays], 150, 610098104)
}

// A resume that only the backup URL hears sends the same (TestLibtorrentResumesAtABackupURLAndReturnsToItsFirst).
func TestKnownBugACopiedStartAtAnotherNameAndAReconnectCountARunTwice(t *testing.T) {
	requests := stepsOf(t, libtorrent, "0 a started 0, 1800 a - 100, 1830 b started 0, 3630 a started 200")
	copyOf(0, 2)(requests)
	expectMiscount(t, 200<<20, requests)
}

// The announce with 1,000 bytes was refused before the one with 1,100. A client whose resume only the lost cluster heard sends the same.
func TestKnownBugARepeatAfterARestoreOpensARun(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	got := r.play(requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 900, 0, 0}, said{5400, 1, periodic, 1100, 0, 0}), -1)
	r.isDownUntil(6000, true)
	got = got.plus(r.play(requestsOf(libtorrent, said{6000, 1, periodic, 1000, 0, 0}, said{7200, 1, periodic, 1300, 0, 0}), -1))
	knownbug.Expect(t, got.uploaded == 1300, "counted %d of 1300", got.uploaded)
}

// Until number 3 arrives, it may be a start that is lost.
func TestKnownBugAFallOfUploadedBehindAGapOpensARun(t *testing.T) {
	sent := numbered(said{0, 1, start, 0, 0, 0}, said{0, 1, periodic, 100, 0, 0}, said{0, 1, periodic, 120, 0, 0}, said{0, 1, periodic, 50, 0, 0})
	requireCount(t, 120, sent)
	expectMiscount(t, 120, []request{sent[0], sent[1], sent[3], sent[2]})
}

// Its start has no id and another address, like a second machine's.
func TestKnownBugAria2WhoseStoppedFailsLosesARunAtANewAddress(t *testing.T) {
	const steps = "0 a started 0, 1800 a - 2, edit, 2500 a started 0, 4300 a - 5, 4400 a stopped 5"
	requireCount(t, 7<<20, stepsOf(t, "A2-1-36-", steps))
	requests := stepsOf(t, "A2-1-36-", steps)
	for i := 2; i < len(requests); i++ {
		requests[i].Addr = secondAddress
	}
	expectMiscount(t, 7<<20, requests)
}

func TestKnownBugLibtorrentsURLThatMissedAPauseCanLoseBytes(t *testing.T) {
	// The last start may be a straggler, so its bytes are only offered.
	expectMiscount(t, 181<<20, stepsOf(t, libtorrent, "0 a started 0, .1 b started 0, 2965 a stopped 172, 2968 a started 0, 3040 b started 9"))
	expectMiscount(t, 42<<20, stepsOf(t, libtorrent, "0 a started 0, 10 b started 4, 20 b stopped 15, 22 b started 0, 35 a started 8, 45 a stopped 27"))
	// The stopped fails within a grace of an announce, and the backup URL has an id of the first run.
	expectMiscount(t, 50<<20, stepsOf(t, libtorrent, "0 a started 0, 1800 b started 4, 2000 a stopped 26, 2010 a started 0, 3810 a - 15, 3900 b started 0, 5000 b stopped 9, 5100 a started 0"))
}

// Every reply from the first stopped on is lost, so both addresses still have the launch's id when the third run begins.
func TestKnownBugLibtorrentWithTwoAddressesLosesBytesWithoutReplies(t *testing.T) {
	const steps = "0 a started 0, 1360 a stopped 200 lost, 1363 a started 0 lost, 1380 a started 13 lost, 1435 a started 56 lost, 4721 a started 0, 4785 a stopped 35"
	expectMiscount(t, 291<<20, fromTwoAddresses(stepsOf(t, libtorrent, steps), 30))
}

// Its stopped passes for a late one of the download that has just ended the token.
func TestKnownBugADeafClientsRepairRightAfterTheSnatchIsFree(t *testing.T) {
	charged := repairAfterTheSnatch(t, stop, false).charged()
	knownbug.Expect(t, charged == 200, "%d of 200 bytes are charged", charged)
}
