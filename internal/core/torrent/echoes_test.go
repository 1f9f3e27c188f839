package torrent_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// echoing is what a client does with the tracker ids of its replies.
type echoing uint8

const (
	never     echoing = iota
	latest            // as libtorrent, Transmission, rTorrent and aria2 do
	firstOnly         // which the protocol's text allows
)

// patienceMs is the longest that one of those four waits for a reply.
const patienceMs = 120_000

func echoingAs(echo echoing, clients ...habits) []habits {
	clients = slices.Clone(clients)
	for i := range clients {
		clients[i].echo = echo
	}
	return clients
}

func TestGeneratedHistoriesWithTrackerIDs(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	checkHistories(t, echoingAs(latest, clients...), *histories)
}

func TestGeneratedHistoriesOfFurtherClientsWithTrackerIDs(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	checkHistories(t, echoingAs(latest, furtherClients...), *histories/4)
}

func TestGeneratedHistoriesWithOneTrackerID(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	// Transmission is known to take each.
	others := slices.DeleteFunc(slices.Concat(clients, furtherClients), func(h habits) bool { return strings.HasPrefix(h.prefix, "-TR") })
	checkHistories(t, echoingAs(firstOnly, others...), *histories/4)
}

// echoed is requestsOf for a client with one URL that reads each reply.
func echoed(prefix string, history ...said) []request {
	return inOneLine(requestsOf(prefix, history...))
}

func inOneLine(requests []request) []request {
	for i := range requests {
		q := &requests[i]
		q.line, q.URL, q.serial, q.sentAtMs = 1, 1, i, q.atMs-1
		if i > 0 && q.atMs <= requests[i-1].atMs {
			q.atMs = requests[i-1].atMs + 2
			q.sentAtMs = q.atMs - 1
		}
	}
	return requests
}

// A mishap changes what has happened to some requests.
type mishap func([]request)

func after(requests []request, mishaps ...mishap) []request {
	for _, happen := range mishaps {
		happen(requests)
	}
	return requests
}

// deafAtSecondURL sends some requests to a second URL, and the others to the first.
func deafAtSecondURL(some ...int) mishap {
	return func(all []request) {
		for i := range all {
			if all[i].URL = 1; slices.Contains(some, i) {
				all[i].URL = 2
			}
		}
	}
}

// regularCopies is what has happened in regularReplaysOf.
var regularCopies = []mishap{copyOf(0, 2), sentAt(3, 1799), copyOf(3, 4, 5)}

func sentAt(i int, sec int64) mishap {
	return func(all []request) { all[i].sentAtMs, all[i].replyLost = 1000*sec, true }
}

func copyOf(original int, copies ...int) mishap {
	return func(all []request) {
		for _, i := range copies {
			all[i].serial, all[i].again = original, true
		}
	}
}

func replyLost(i int) mishap { return func(all []request) { all[i].replyLost = true } }

func forgetsID(from int) mishap {
	return func(all []request) {
		for i := range all[from:] {
			all[from+i].line++
		}
	}
}

func toSecondURL(some ...int) mishap {
	return func(all []request) {
		for _, i := range some {
			all[i].line, all[i].URL = 2, 2
		}
	}
}

func TestTrackerIDsTellHistoriesApart(t *testing.T) {
	flood, before := aRestartAfterAFlood(periodic)
	less := map[string]int64{
		"it returns to a URL of an earlier run":                        300,
		"libtorrent's stopped fails, and it resumes at its backup URL": 300,
	}
	for name, c := range map[string]struct {
		requests []request
		mishaps  []mishap
		want     int64
	}{
		"a restart sends no stopped": {echoed(libtorrent,
			said{0, 1, start, 0, 0, 0}, said{400, 1, periodic, 50, 0, 0}, said{1200, 1, start, 0, 0, 0}, said{1600, 1, periodic, 80, 0, 0}), nil, 130},
		"that start is a copy": {echoed(libtorrent,
			said{0, 1, start, 0, 0, 0}, said{400, 1, periodic, 50, 0, 0}, said{1200, 1, start, 0, 0, 0}, said{1600, 1, periodic, 80, 0, 0}), []mishap{copyOf(0, 2)}, 80},
		"a run repeats the counters of another": {echoed(libtorrent,
			said{0, 1, start, 0, 0, 0}, said{400, 1, stop, 50, 0, 0}, said{800, 1, start, 0, 0, 0}, said{1200, 1, stop, 50, 0, 0}), nil, 100},
		"that run is a copy": {echoed(libtorrent,
			said{0, 1, start, 0, 0, 0}, said{400, 1, stop, 50, 0, 0}, said{800, 1, start, 0, 0, 0}, said{1200, 1, stop, 50, 0, 0}), []mishap{copyOf(0, 2), copyOf(1, 3)}, 50},
		"a short run follows a straggler": {echoed("", aShortRunAfterAStraggler...), []mishap{sentAt(2, 400)}, 170},
		"an announce comes soon after a resume": {echoed(libtorrent,
			said{0, 1, start, 0, 0, 0}, said{400, 1, stop, 100, 0, 0}, said{410, 1, start, 0, 0, 0}, said{450, 1, periodic, 10, 0, 0}), nil, 110},
		"a restart follows a flood": {inOneLine(flood), nil, before + 54321},
		"an old start takes the place of a resume with totals": {echoed("",
			said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 50, 0, 0}, said{1000, 1, start, 0, 0, 0}, said{2800, 1, periodic, 80, 0, 0}), []mishap{copyOf(0, 2)}, 80},
		"a stopped overtakes its run": {echoed(transmission, said{0, 1, start, 0, 0, 0}, said{900, 1, periodic, 20, 0, 0},
			said{1000, 2, stop, 50, 0, 0}, said{1001, 2, start, 0, 0, 0}, said{1020, 2, periodic, 40, 0, 0}), []mishap{sentAt(3, 950), sentAt(4, 980)}, 70},
		"a request is later than the grace": {echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{400, 1, periodic, 50, 0, 0}, said{800, 1, stop, 120, 0, 0},
			said{1200, 1, start, 0, 0, 0}, said{1600, 1, periodic, 10, 0, 0}, said{2000, 1, periodic, 100, 0, 0}, said{2400, 1, stop, 20, 0, 0}), []mishap{sentAt(5, 700)}, 140},
		"a straggler is replayed regularly": {echoed("", regularReplaysOf(300)...), regularCopies, 1010},
		"a refused request is sent again after a replay of the start": {echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{900, 1, periodic, 50, 0, 0}, said{1800, 1, periodic, 100, 0, 0},
			said{3610, 1, periodic, 210, 0, 0}, said{3700, 1, start, 0, 0, 0}, said{4000, 1, periodic, 200, 0, 0}, said{4400, 1, stop, 300, 0, 0}), []mishap{copyOf(0, 4), sentAt(5, 3600)}, 300},
		"a start overtakes the stopped before it": {echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 60, 0, 0},
			said{2000, 1, start, 0, 0, 0}, said{2100, 1, stop, 100, 0, 0}, said{3800, 1, periodic, 30, 0, 0}), []mishap{sentAt(3, 1990)}, 130},
		"a failover loses the reply to a stopped, and the next start": {echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 60, 0, 0},
			said{2000, 1, stop, 100, 0, 0}, said{2020, 1, start, 30, 0, 0}, said{3800, 1, periodic, 90, 0, 0}), []mishap{replyLost(2)}, 190},
		"Transmission's first start under an id has bytes": {echoed(transmission,
			said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{1000, 2, start, 30, 0, 0}), nil, 130},
		"its start is copied to another node": {inOneLine(aCopiedStart()), []mishap{copyOf(0, 1), toSecondURL(1)}, 210},
		"one of its URLs misses a start": {echoed(transmission, said{0, 1, start, 0, 0, 0}, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
			said{900, 1, stop, 100, 0, 0}, said{905, 2, start, 0, 0, 0}, said{1230, 2, stop, 110, 0, 0}), []mishap{toSecondURL(1, 3)}, 210},
		"its second URL retries a start, and misses a stopped": {inOneLine(aRetriedStart(said{20, 1, start, 3, 0, 0})), []mishap{toSecondURL(1, 4, 5, 7)}, 130},
		"version 4's second URL misses a stopped": {echoed(transmission4, said{0, 1, start, 0, 0, 0}, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
			said{905, 1, start, 0, 0, 0}, said{1230, 1, stop, 110, 0, 0}, said{2700, 1, periodic, 30, 0, 0}), []mishap{toSecondURL(1, 4)}, 130},
		"it returns to a URL of an earlier run": {echoed(transmission, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{905, 2, start, 0, 0, 0},
			said{2700, 2, periodic, 200, 0, 0}, said{3000, 2, stop, 250, 0, 0}), []mishap{toSecondURL(1, 2, 3)}, 350},
		"rTorrent's start is lost, and it is back at its first URL": {echoed("-lt0D80-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 32, 0, 0},
			said{3600, 1, periodic, 131, 0, 0}, said{3700, 1, stop, 131, 0, 0}, said{5600, 1, periodic, 163, 0, 0}, said{7400, 1, periodic, 278, 0, 0}), []mishap{toSecondURL(2, 3)}, 409},
		"a stopped overtakes an announce to another URL": {echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{1, 1, start, 0, 0, 0}, said{1800, 1, model.EventCompleted, 50, 0, 0},
			said{3600, 1, stop, 50, 0, 0}, said{3601, 1, periodic, 50, 0, 0}, said{3602, 1, stop, 50, 0, 0}), []mishap{toSecondURL(1, 3)}, 50},
		"aria2's stopped is refused, and it resumes at once": {echoed("A2-1-36-", said{0, 1, start, 0, 0, 0}, said{300, 1, periodic, 32, 0, 0},
			said{310, 1, start, 0, 0, 0}, said{610, 1, periodic, 163, 0, 0}), []mishap{forgetsID(2)}, 195},
		"libtorrent's stopped fails, and it resumes at its backup URL": {echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 100, 0, 0},
			said{1830, 1, start, 0, 0, 0}, said{3630, 1, periodic, 200, 0, 0}, said{4000, 1, stop, 300, 0, 0}), []mishap{toSecondURL(2, 3, 4)}, 400},
		"rTorrent's start fails, and it goes on at its backup URL": {echoed("-lt0D80-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 60, 0, 0},
			said{2400, 1, stop, 100, 0, 0}, said{2420, 1, periodic, 0, 0, 0}, said{4000, 1, stop, 300, 0, 0}), []mishap{toSecondURL(3, 4)}, 400},
		"the reply to rTorrent's stopped is lost, and its start fails": {echoed("-lt0D80-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 100, 0, 0},
			said{2000, 1, stop, 300, 0, 0}, said{2040, 1, periodic, 40, 0, 0}), []mishap{replyLost(2)}, 340},
		"Transmission's repeated start has just the bytes of the run before": {echoed(transmission4, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
			said{1300, 1, start, 100, 0, 0}, said{1400, 1, stop, 150, 0, 0}), nil, 250},
		"libtorrent's second URL misses a stopped and a start": {echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{1, 1, start, 0, 0, 0}, said{900, 1, periodic, 10, 0, 0},
			said{901, 1, periodic, 10, 0, 0}, said{1000, 1, stop, 120, 0, 0}, said{1400, 1, start, 46, 0, 0}), []mishap{toSecondURL(1, 3, 5)}, 166},
		"rTorrent goes on at its backup URL with more bytes than before": {echoed("-lt0D80-", said{0, 1, start, 0, 0, 0}, said{400, 1, stop, 100, 0, 0},
			said{440, 1, periodic, 150, 0, 0}), []mishap{toSecondURL(2)}, 250},
		"aria2's stopped fails, and its repeated start has bytes": {echoed("A2-1-36-", said{0, 1, start, 0, 0, 0}, said{300, 1, periodic, 100, 0, 0},
			said{450, 1, start, 70, 0, 0}), []mishap{forgetsID(2)}, 170},
		"two of aria2's runs begin with a repeated start": {echoed("A2-1-36-", said{0, 1, start, 0, 0, 0}, said{300, 1, stop, 100, 0, 0}, said{450, 1, start, 50, 0, 0},
			said{600, 1, start, 30, 0, 0}, said{900, 1, stop, 300, 0, 0}), []mishap{forgetsID(2), forgetsID(3)}, 450},
		"rTorrent returns to a URL of an earlier run": {echoed("-lt0D80-", said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0}, said{905, 1, start, 0, 0, 0},
			said{2700, 1, periodic, 200, 0, 0}, said{4500, 1, periodic, 250, 0, 0}, said{6300, 1, periodic, 260, 0, 0}), []mishap{toSecondURL(1, 2, 3)}, 360},
	} {
		r := newHistoryRig(t)
		got := r.play(after(c.requests, c.mishaps...), len(c.requests)-1)
		r.requireTotal(name, totals{uploaded: got.uploaded}, totals{uploaded: c.want}, less)
	}
}

func TestTrackerIDsCarryWhatOnlyALostClusterHeard(t *testing.T) {
	for prefix, resumedAs := range map[string]byte{libtorrent: 1, transmission: 2, transmission4: 1} {
		lost := newHistoryRig(t)
		id := lost.converse(trackerID{}, prefix, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 1000, 0, 0})
		r := newHistoryRig(t)
		if err := r.shard.Restore(lost.shard.Snapshot(nil)); err != nil {
			t.Fatal(err)
		}
		id = lost.converse(id, prefix, said{2000, 1, stop, 1050, 0, 0}, said{2100, resumedAs, start, 0, 0, 0})
		r.isDownUntil(9000, true)
		r.converse(id, prefix, said{9000, resumedAs, periodic, 20, 0, 0}, said{10800, resumedAs, periodic, 1100, 0, 0}, said{12600, resumedAs, stop, 1300, 0, 0})
		if got := r.totals().uploaded; got != 2350 {
			t.Errorf("%s: counted %d of 2350", prefix, got)
		}
	}
}

func TestAnotherChainsTrackerIDCountsNothing(t *testing.T) {
	id := newHistoryRig(t).converse(trackerID{}, libtorrent, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 1000, 0, 0})
	r := newHistoryRig(t)
	r.converse(trackerID{}, libtorrent, said{1000, 1, start, 0, 0, 0})
	r.converse(id, libtorrent, said{2800, 1, periodic, 20, 0, 0}, said{4600, 1, periodic, 30, 0, 0})
	if got := r.totals().uploaded; got != 30 {
		t.Errorf("counted %d of 30", got)
	}
}

// The switch comes before each announce in turn, also while one is held back.
func TestTrackerIDsTakeOverAtTheSwitchOfLevel(t *testing.T) {
	history := []said{
		{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 60, 0, 0}, {2000, 1, stop, 100, 0, 0}, {2010, 1, start, 0, 0, 0},
		{2050, 1, periodic, 10, 0, 0}, {2100, 1, periodic, 15, 0, 0}, {3900, 1, periodic, 40, 0, 0}, {5700, 1, stop, 70, 0, 0},
	}
	for at := range history {
		r := newSecondLevelRig(t)
		if id := r.converse(trackerID{}, libtorrent, history[:at]...); id != (trackerID{}) {
			t.Fatalf("level 2 has issued %+v", id)
		}
		r.raiseToLevel3()
		id := r.converse(trackerID{}, libtorrent, history[at:]...)
		if got := r.totals().uploaded; got != 170 || id == (trackerID{}) {
			t.Errorf("with the switch before announce %d: counted %d of 170, and the last id is %+v", at, got, id)
		}
	}
}

// The counter holds back the 10 bytes that the tracker id has counted, and would count them with the 30.
func TestAPeerThatLosesItsRecordKeepsWhatItsTrackerIDsCounted(t *testing.T) {
	r := newQuotaRigAt(t, model.Level3, 8)
	others := func(first int) {
		for id := first; id < first+20; id++ {
			a := seeder(1, 1)
			a.PeerID, a.Addr, a.Key, a.Event = model.PeerID(hashOf(id)), addrOf(id), uint64(2*id+1), start
			r.nowMs += 1000
			r.mustAnnounce(a)
		}
	}
	others(100)
	id := r.converse(trackerID{}, libtorrent, said{100, 1, start, 0, 0, 0}, said{400, 1, stop, 100, 0, 0}, said{410, 1, start, 0, 0, 0}, said{450, 1, periodic, 10, 0, 0})
	others(200)
	r.converse(id, libtorrent, said{2200, 1, periodic, 30, 0, 0}, said{4000, 1, periodic, 50, 0, 0})
	if got := r.totals().uploaded; got != 150 {
		t.Errorf("counted %d of 150", got)
	}
}

// At this interval the grace is 1 s, and the client waits far longer for a reply.
func TestASecondURLsSlowStartIsNoResume(t *testing.T) {
	requests := echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{6, 1, periodic, 50, 0, 0}, said{20, 1, start, 0, 0, 0}, said{26, 1, periodic, 80, 0, 0})
	toSecondURL(2, 3)(requests)
	requests[2].sentAtMs = 0
	if got := newRig(t, 6000).play(requests, -1).uploaded; got != 80 {
		t.Errorf("counted %d of 80", got)
	}
}

// Both starts were heard at level 2, so the chain does not know that there are two tiers.
func TestASecondTierIsNoBackupURLAfterTheSwitchOfLevel(t *testing.T) {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 10, 0, 0}, said{1900, 1, periodic, 40, 0, 0},
		said{2700, 2, stop, 85, 0, 0}, said{2701, 2, start, 0, 0, 0}, said{2702, 2, stop, 85, 0, 0}, said{2703, 2, start, 0, 0, 0}, said{4500, 2, periodic, 30, 0, 0})
	toSecondURL(1, 2, 6, 7, 8)(requests)
	r := newSecondLevelRig(t)
	got := r.play(requests[:2], -1)
	r.raiseToLevel3()
	if got = got.plus(r.play(requests[2:], -1)); got.uploaded != 115 {
		t.Errorf("counted %d of 115", got.uploaded)
	}
}

func (r *rig) raiseToLevel3() {
	r.policy = model.DefaultPolicy(usualIntervalMs, usualIntervalMs)
	r.policy.Level, r.policy.Revision = model.Level3, r.policy.Revision+1
	call(r, torrent.SetPolicy, r.policy)
}

// In each of these a stopped comes after the next run's, and the counter takes it for a whole run.
func TestRareHistoriesWithTrackerIDs(t *testing.T) {
	for _, seed := range []uint64{300013135, 300079024} {
		checkHistory(t, echoingAs(latest, clients[seed%uint64(len(clients))])[0], networks[2], seed, 150)
	}
}

// In each a stopped is overtaken by a later run. In some a replay from an old address passes for a second machine.
func TestAnOvertakenStoppedIsNoWholeRun(t *testing.T) {
	const delays, losses = 2, 3
	for n, seeds := range map[int][]uint64{delays: {300076413, 340024747}, losses: {340024747, 340060039, 340028626, 5035, 5430}} {
		for _, seed := range seeds {
			checkHistory(t, echoingAs(latest, clients[seed%uint64(len(clients))])[0], networks[n], seed, 150)
		}
	}
	r := readRecording(t, "libtorrent-seeder-two-addresses")
	if got := replays[2].disturbed(t, &r, 1025); r.excess(&got) != "" {
		t.Error(r.describe(r.excess(&got), &got))
	}
}

// An earlier run's request over the other address family comes late, and its reply is read.
func TestALateReplyToTransmissionCountsNothingTwice(t *testing.T) {
	for _, seed := range []uint64{340001301, 340092013} {
		checkHistory(t, echoingAs(latest, clients[seed%uint64(len(clients))])[0], networks[2], seed, 150)
	}
}

// In the first, rTorrent's backup URL hears only each run's stopped. In the others a stopped of aria2 is late.
func TestRareHistoriesOfRecordedHabits(t *testing.T) {
	const perfect, delays = 0, 2
	for seed, n := range map[uint64]int{488: perfect, 7449: delays, 12719: delays} {
		if p := playRecordedHabit(t, networks[n], seed); p.got.exceeds(p.want) || n == perfect && p.want.exceeds(p.got) {
			t.Errorf("seed %d: counted %v of %v", seed, p.got, p.want)
		}
	}
}

// The URLs are one tier's. Each is down once, and every start is answered in the end.
func TestALostReplySpoilsNoLaterFailover(t *testing.T) {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{1, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{1000, 2, start, 0, 0, 0}, said{1900, 2, stop, 80, 0, 0}, said{2000, 3, start, 0, 0, 0}, said{2900, 3, stop, 10, 0, 0})
	replyLost(0)(requests)
	toSecondURL(1, 4, 5, 6)(requests)
	requireTwin(t, 190, 110, requests)
}

// After the lost reply there may be two tiers, but the first URL's periodic announce shows that it slept through the pause.
func TestALostReplySpoilsNoReturnInMidRun(t *testing.T) {
	requests := echoed(transmission, said{0, 1, start, 0, 0, 0}, said{1, 1, start, 0, 0, 0}, said{1800, 1, periodic, 40, 0, 0}, said{3600, 1, periodic, 90, 0, 0},
		said{4000, 1, stop, 110, 0, 0}, said{4100, 2, start, 0, 0, 0}, said{5900, 2, periodic, 80, 0, 0}, said{6500, 2, stop, 100, 0, 0})
	replyLost(0)(requests)
	toSecondURL(1, 4, 5)(requests)
	if got := newHistoryRig(t).play(requests, 4).uploaded; got != 210 {
		t.Errorf("counted %d of 210", got)
	}
}
