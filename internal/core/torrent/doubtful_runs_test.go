package torrent_test

import (
	"net/netip"
	"slices"
	"testing"
)

// Each history here was once miscounted, and each test is named after what went wrong.

// requireNoExcess requires that no seed's history counts too much.
func requireNoExcess(t *testing.T, echo echoing, n network, longest int, seeds ...uint64) {
	t.Helper()
	for _, seed := range seeds {
		h := echoingAs(echo, clients[seed%uint64(len(clients))])[0]
		checkHistory(t, h, n, seed, longest)
	}
}

func TestARestartUnderTheSameNameCanLookLikeAReplay(t *testing.T) {
	requireCount(t, 130, requestsOf(libtorrent,
		said{0, 1, start, 0, 0, 0}, said{400, 1, periodic, 50, 0, 0}, said{1200, 1, start, 0, 0, 0}, said{1600, 1, periodic, 80, 0, 0}, said{2000, 1, stop, 80, 0, 0}))
	requireCount(t, 100, requestsOf(libtorrent,
		said{0, 1, start, 0, 0, 0}, said{400, 1, stop, 50, 0, 0}, said{800, 1, start, 0, 0, 0}, said{1200, 1, stop, 50, 0, 0}))
}

func TestARunThatEndsWhileItIsHeldBackCounts(t *testing.T) {
	requireCount(t, 170, after(requestsOf("", aShortRunAfterAStraggler...), sentAt(2, 400)))
}

func twoDeafMachines() []request {
	requests := requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{10, 1, start, 0, 0, 0}, said{400, 1, periodic, 50, 0, 0},
		said{410, 1, periodic, 60, 0, 0}, said{800, 1, stop, 100, 0, 0}, said{810, 1, stop, 120, 0, 0})
	for i := 1; i < len(requests); i += 2 {
		requests[i].Addr = netip.MustParseAddrPort("198.60.0.1:6881")
	}
	return requests
}

func TestTwoMachinesUnderOnePeerIDLoseBytes(t *testing.T) { requireCount(t, 220, twoDeafMachines()) }

func TestARestartAfterAFloodOfAnnouncesCountsNothing(t *testing.T) {
	requests, before := aRestartAfterAFlood(periodic)
	requireCount(t, before+54321, requests)
}

// Each missing number is a stopped with 5 bytes more than the announce before it.
func TestAMissingNumberIsGivenUpAfterHundredsOfOthers(t *testing.T) {
	const runs = 600
	var history []said
	for range runs {
		history = append(history, said{0, 1, start, 0, 0, 0}, said{0, 1, periodic, 10, 0, 0}, said{0, 1, stop, 15, 0, 0})
	}
	sent := numbered(history...)
	late := sent[2]
	requireCount(t, 10*runs+5, append(slices.DeleteFunc(sent, func(q request) bool { return q.Event == stop }), late))
}

func TestALateStartUnderASecondKeyCountsARunTwice(t *testing.T) {
	requests := requestsOf("", said{0, 1, start, 0, 0, 0}, said{20, 1, periodic, 50, 0, 0}, said{30, 1, start, 0, 0, 0}, said{40, 1, periodic, 80, 0, 0})
	requests[2].Key, requests[3].Key = 3, 3
	requireCount(t, 80, requests)
}

func TestAnOldStartInPlaceOfAResumeCountsARunTwice(t *testing.T) {
	requireCount(t, 80, after(requestsOf("",
		said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 50, 0, 0}, said{1000, 1, start, 0, 0, 0}, said{2800, 1, periodic, 80, 0, 0}), copyOf(0, 2)))
}

// The second run's start and announce are late, so it has 70 bytes.
func TestAStoppedAheadOfItsRunCountsItTwice(t *testing.T) {
	requests := after(requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{900, 1, periodic, 20, 0, 0},
		said{1000, 2, stop, 50, 0, 0}, said{1001, 2, start, 0, 0, 0}, said{1020, 2, periodic, 40, 0, 0}), sentAt(3, 950), sentAt(4, 980))
	requireCount(t, 70, requests)
	requireCount(t, 70, after(requests, fromALog))
}

func TestARequestLaterThanTheGraceCountsTwice(t *testing.T) {
	requireCount(t, 140, after(requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{400, 1, periodic, 50, 0, 0}, said{800, 1, stop, 120, 0, 0},
		said{1200, 1, start, 0, 0, 0}, said{1600, 1, periodic, 10, 0, 0}, said{2000, 1, periodic, 100, 0, 0}, said{2400, 1, stop, 20, 0, 0}), sentAt(5, 700)))
}

// A seeder's second URL answers again at second 1230, and its stopped has 100 bytes of the first run and 10 of the second.
func TestAnUnknownTiersLateStoppedCountsARunTwice(t *testing.T) {
	// It has not been heard in the first run.
	requireCount(t, 130, after(requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{905, 2, start, 0, 0, 0}, said{1230, 2, stop, 110, 0, 0}, said{2700, 2, periodic, 30, 0, 0}), deafAtSecondURL(3)))
	// Version 4 keeps its peer id, so nothing later shows whose stopped it was.
	requireCount(t, 130, after(requestsOf("-TR4000-", said{0, 1, start, 0, 0, 0}, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{905, 1, start, 0, 0, 0}, said{1230, 1, stop, 110, 0, 0}, said{2700, 1, periodic, 30, 0, 0}), deafAtSecondURL(1, 4)))
	// With tracker ids, the second URL passes for the first one's backup.
	tierHabits{prefix: third, tiers: 2, trouble: 20}.requireExact(t, 340006420)
	tierHabits{prefix: fourth, tiers: 2, trouble: 20}.requireExact(t, 340009069, 610005579)
}

func TestAnUnknownClientsFirstLateStartLosesTheRunBefore(t *testing.T) {
	requireTwin(t, 400, 300, requestsOf("", said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{2700, 1, start, 300, 0, 0}))
}

func TestTwoMachinesOnABadNetworkCountTooMuch(t *testing.T) {
	for _, seed := range []uint64{24340623, 33628644, 34924947, 41905930, 42920782} {
		for _, n := range worseNetworks {
			requireNoExcess(t, never, n, 80, seed)
		}
	}
	const losses = 3
	requireNoExcess(t, never, networks[losses], 150, 340098193, 730020850, 730045759, 910055512)
	requireNoExcess(t, latest, networks[losses], 150, 610073458, 620025098, 620069626, 730020850, 730045759, 910055512)
}

func TestRegularReplaysOfAStragglerCountARunTwice(t *testing.T) {
	requireCount(t, 1010, after(requestsOf("", regularReplaysOf(300)...), regularCopies...))
}

func TestTransmissionsCrossedRunsCanCountTooMuch(t *testing.T) {
	const delays = 2
	requireNoExcess(t, never, networks[delays], 100, 100044669)
	requireNoExcess(t, never, networks[delays], 150, 340027611, 610072934)
}

func TestAStoppedThatComesAfterTheNextRunLosesBytes(t *testing.T) {
	requests := echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 60, 0, 0}, said{2000, 1, start, 0, 0, 0},
		said{2100, 1, stop, 90, 0, 0}, said{2200, 1, stop, 100, 0, 0})
	sentAt(4, 1990)(requests)
	requireCount(t, 190, requests)
}

func TestCrossedRunsWithTrackerIDsCanCountTooMuch(t *testing.T) {
	const delays, losses = 2, 3
	requireNoExcess(t, latest, networks[delays], 150, 360001272, 620021386, 620086394, 730025955, 910002462, 910072788)
	requireNoExcess(t, latest, networks[losses], 150, 610016974, 620086394, 730025955, 730091210, 910013387, 910072381)
}

func TestReplaysCanCostAClientWithSeveralAddressesBytes(t *testing.T) {
	const replays = 1
	for _, seed := range []uint64{320091069, 730015768} {
		if p := playHistory(t, echoingAs(latest, clients[seed%uint64(len(clients))])[0], networks[replays], seed, 150); p.want.exceeds(p.got) || p.got.exceeds(p.want) {
			t.Errorf("seed %d: counted %v of %v", seed, p.got, p.want)
		}
	}
}

// A replay of the first start, from the old address, passes for a second machine. From then on the tracker ids are not used.
func TestAReplayFromAnOldAddressLetsAStragglerCountTwice(t *testing.T) {
	const delays = 2
	requireNoExcess(t, latest, networks[delays], 150, 610098104)
}

func TestACopiedStartAtAnotherNameAndAReconnectCountARunTwice(t *testing.T) {
	requests := stepsOf(t, libtorrent, "0 a started 0, 1800 a - 100, 1830 b started 0, 3630 a started 200")
	copyOf(0, 2)(requests)
	requireCount(t, 200<<20, requests)
}

// The announce with 1,000 bytes was refused before the one with 1,100.
func TestARepeatAfterARestoreOpensARun(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	got := r.play(requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 900, 0, 0}, said{5400, 1, periodic, 1100, 0, 0}), -1)
	r.isDownUntil(6000, true)
	got = got.plus(r.play(after(requestsOf(libtorrent, said{6000, 1, periodic, 1000, 0, 0}, said{7200, 1, periodic, 1300, 0, 0}), sentAt(0, 3600)), -1))
	if got.uploaded != 1300 {
		t.Errorf("counted %d of 1300", got.uploaded)
	}
}

// Until number 3 arrives, it may be a start that is lost.
func TestAFallOfUploadedBehindAGapOpensARun(t *testing.T) {
	sent := numbered(said{0, 1, start, 0, 0, 0}, said{0, 1, periodic, 100, 0, 0}, said{0, 1, periodic, 120, 0, 0}, said{0, 1, periodic, 50, 0, 0})
	requireCount(t, 120, sent)
	requireCount(t, 120, []request{sent[0], sent[1], sent[3], sent[2]})
}

// Its start has no id and another address, like a second machine's.
func TestAria2WhoseStoppedFailsLosesARunAtANewAddress(t *testing.T) {
	const steps = "0 a started 0, 1800 a - 2, edit, 2500 a started 0, 4300 a - 5, 4400 a stopped 5"
	requireCount(t, 7<<20, stepsOf(t, "A2-1-36-", steps))
	requests := stepsOf(t, "A2-1-36-", steps)
	for i := 2; i < len(requests); i++ {
		requests[i].Addr = secondAddress
	}
	requireCount(t, 7<<20, requests)
}

func TestLibtorrentsURLThatMissedAPauseCanLoseBytes(t *testing.T) {
	requireCount(t, 42<<20, stepsOf(t, libtorrent, "0 a started 0, 10 b started 4, 20 b stopped 15, 22 b started 0, 35 a started 8, 45 a stopped 27"))
	// The stopped fails within a grace of an announce, and the backup URL has an id of the first run.
	requireCount(t, 50<<20, stepsOf(t, libtorrent, "0 a started 0, 1800 b started 4, 2000 a stopped 26, 2010 a started 0, 3810 a - 15, 3900 b started 0, 5000 b stopped 9, 5100 a started 0"))
}

// Its stopped passed for a late one of the download that has just ended the token.
func TestADeafClientsRepairRightAfterTheSnatchIsFree(t *testing.T) {
	if charged := repairAfterTheSnatch(t, stop, false).charged(); charged != 200 {
		t.Errorf("%d of 200 bytes are charged", charged)
	}
}

func TestAClientThatKeepsItsTotalsExceptInACrashCountsNothingTwice(t *testing.T) {
	for _, echo := range []echoing{never, latest} {
		h := habits{name: "keeps totals and its peer id", keepsTotals: true, idKept: true, keyKept: true, echo: echo}
		for seed := range uint64(300) {
			if p := playHistory(t, h, networks[0], seed, 60); p.got.exceeds(p.want) {
				t.Errorf("seed %d, echo %d: counted %v of %v", seed, echo, p.got, p.want)
			}
		}
	}
}

// Each recheck draws a peer id, and the stopped is sent again until it is acknowledged.
func TestRefusedRechecksCountNothingTwice(t *testing.T) {
	const steps = "0 a started 0, 1800 a - 80, id, 2000 a stopped 100, 2020 a stopped 102, id, 2400 a stopped 122, 3300 a stopped 125, 5100 a - 10"
	requireCount(t, 135<<20, refusing(2, 4, stepsOf(t, transmission, steps)))
}

// Its first start has failed, and the backup has 20 bytes.
func TestRTorrentCountsOnceAfterAFailedStartARestoreAndAnEdit(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	requests := stepsOf(t, "-lt0D80-", "0 a - 0, 1800 a - 20, edit, 5400 b started 40, 7200 b - 50")
	got := r.play(requests[:2], -1)
	r.isDownUntil(5000, true)
	if got = got.plus(r.play(requests[2:], -1)); got.uploaded != 50<<20 {
		t.Errorf("counted %d MiB of 50", got.uploaded>>20)
	}
}

// Two have a straggler in the opening. In the other, zeros between events follow a completed whose run is not proven.
func TestRareDeafHistories(t *testing.T) {
	const delays = 2
	deaf := allButTransmission()
	for _, seed := range []uint64{1230038783, 1230100867, 1230076106} {
		checkHistory(t, deaf[seed%uint64(len(deaf))], networks[delays], seed, 60)
	}
}

// The first run's last announce arrives during the second, within the client's first two minutes.
func TestAStragglerWithItsStoppedsCountersOpensNoRun(t *testing.T) {
	requireCount(t, 110, after(requestsOf(libtorrent, said{0, 1, start, 0, 0, 0}, said{36, 1, stop, 110, 0, 0}, said{38, 1, start, 0, 0, 0},
		said{58, 1, periodic, 0, 0, 0}, said{97, 1, periodic, 110, 0, 0}), sentAt(4, 21)))
}
