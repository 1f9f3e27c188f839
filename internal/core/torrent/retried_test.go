package torrent_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// retriedRun is one run of a deaf client. After its start, a third of its requests are late by up to ten intervals, and some come twice.
func retriedRun(random *rand.Rand, prefix string, intervalMs int64) (arrived []request, uploaded int64) {
	var nowMs int64
	for last, i := 2+random.IntN(12), 0; i <= last; i++ {
		event := periodic
		switch {
		case i == 0:
			event = start
		case i == last && random.IntN(2) == 0:
			event = stop
		}
		if nowMs += intervalMs; i > 0 {
			uploaded += 1 + random.Int64N(1<<28)
		}
		q := said{0, 1, event, uploaded, 0, 0}.request(prefix)
		q.atMs, q.sentAtMs, q.serial = nowMs, nowMs, i
		if i > 0 && random.IntN(3) == 0 {
			q.atMs, q.replyLost = q.atMs+1+random.Int64N(10*intervalMs), true
		}
		if arrived = append(arrived, q); i > 0 && random.IntN(5) == 0 {
			q.atMs, q.again = q.atMs+1+random.Int64N(10*intervalMs), true
			arrived = append(arrived, q)
		}
	}
	slices.SortStableFunc(arrived, byTime)
	return arrived, uploaded
}

func TestOneRunIsExactHoweverLateItsAnnouncesAre(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{libtorrent, transmission, transmission4, "-lt0D80-", "-UT3550-"} {
		for _, intervalMs := range []int64{10_000, 300_000, usualIntervalMs} {
			for seed := range uint64(60) {
				arrived, want := retriedRun(rand.New(rand.NewPCG(seed, 21)), prefix, intervalMs)
				for i := range arrived {
					arrived[i].Unread = seed%3 == 0 // as behind a mirror
				}
				if got := newRig(t, intervalMs).play(arrived, len(arrived)/2).uploaded; got != want {
					t.Errorf("%s at %d ms, seed %d: counted %d of %d", prefix, intervalMs, seed, got, want)
				}
			}
		}
	}
}

func TestADeafClientThatResumesJustBeforeTheSwitchToLevel5LosesNothing(t *testing.T) {
	requests := requestsOf("-UT3550-", said{0, 1, start, 0, 0, 0}, said{20, 1, stop, 500, 0, 0}, said{40, 1, start, 0, 0, 0}, said{60, 1, stop, 100, 0, 0})
	r := newRigAt(t, model.Level4, 10_000)
	got := r.play(requests[:3], -1).uploaded
	r.policy.Raise(model.Level5)
	r.raiseToLevel4() // it sends the policy
	if got += r.play(requests[3:], -1).uploaded; got != 600 {
		t.Errorf("counted %d of 600", got)
	}
}

// fromALog follows no redirect, as in a backtest.
func fromALog(all []request) {
	for i := range all {
		all[i].Unread = true
	}
}

func TestAPauseOrACrashLosesNoRunWithoutRedirects(t *testing.T) {
	requireCount(t, 250, after(requestsOf("-UT2210-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 80, 0, 0},
		said{3000, 1, stop, 100, 0, 0}, said{6600, 1, start, 0, 0, 0}, said{8400, 1, periodic, 150, 0, 0}), fromALog))
	crash := requestsOf(transmission4, said{0, 1, start, 0, 0, 900}, said{420, 1, completed, 100, 900, 0},
		said{2700, 1, start, 0, 0, 0}, said{4500, 1, periodic, 150, 0, 0})
	crash[2].Key, crash[3].Key = 2, 2
	requireCount(t, 250, after(crash, fromALog))
}

func TestAResumeAtANewAddressLosesNoRunWithoutRedirects(t *testing.T) {
	requests := after(requestsOf("-UT355W-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 80, 0, 0}, said{3000, 1, stop, 100, 0, 0},
		said{6600, 1, start, 0, 0, 0}, said{8400, 1, periodic, 30, 0, 0}, said{10200, 1, periodic, 60, 0, 0}, said{12000, 1, stop, 150, 0, 0}), fromALog)
	if got := newRig(t, usualIntervalMs).play(requests, -1).uploaded; got != 250 {
		t.Errorf("counted %d of 250 at one address", got)
	}
	for i := 3; i < len(requests); i++ {
		requests[i].Addr = addrOf(2)
	}
	requireCount(t, 250, requests)
}

func TestACopyDoesNotCostADeafClientItsNextRun(t *testing.T) {
	requests := requestsOf("", said{0, 1, start, 0, 0, 0}, said{1, 1, periodic, 5, 0, 0}, said{2, 1, periodic, 10, 0, 0},
		said{130, 1, periodic, 45, 0, 0}, said{131, 1, periodic, 5, 0, 0}, said{132, 1, periodic, 80, 0, 0},
		said{186, 1, stop, 100, 0, 0}, said{187, 1, start, 0, 0, 0}, said{190, 1, stop, 20, 0, 0})
	requests[4].followUpLost = true
	if got := newRig(t, 300_000).play(after(requests, sentAt(4, 1), copyOf(1, 4)), -1).uploaded; got != 120 {
		t.Errorf("counted %d of 120", got)
	}
}

func TestALateRequestAroundAStartCountsOnce(t *testing.T) {
	for name, c := range map[string]struct {
		want    int64
		history []said
	}{
		"the first run's only announce comes in the second": {298, []said{
			{0, 1, start, 0, 0, 0}, {20, 1, stop, 270, 0, 0}, {25, 1, start, 0, 0, 0}, {30, 1, periodic, 263, 0, 0},
			{35, 1, periodic, 20, 0, 0}, {45, 1, periodic, 28, 0, 0},
		}},
		"it comes after one of the second": {140, []said{
			{0, 1, start, 0, 0, 0}, {3, 1, periodic, 50, 0, 0}, {6, 1, stop, 120, 0, 0}, {9, 1, start, 0, 0, 0},
			{12, 1, periodic, 10, 0, 0}, {15, 1, periodic, 100, 0, 0}, {18, 1, stop, 20, 0, 0},
		}},
		"a stopped comes in the next run": {170, []said{
			{0, 1, start, 0, 0, 0}, {10, 1, periodic, 100, 0, 0}, {15, 1, start, 0, 0, 0}, {25, 1, periodic, 20, 0, 0}, {27, 1, stop, 150, 0, 0},
		}},
		"the only start comes after the base": {200, []said{
			{10, 1, periodic, 100, 0, 0}, {20, 1, periodic, 200, 0, 0}, {25, 1, start, 0, 0, 0}, {30, 1, periodic, 300, 0, 0},
		}},
		"a partial seed's is late": {400, []said{
			{0, 1, paused, 0, 0, 9}, {20, 1, paused, 200, 0, 9}, {24, 1, paused, 100, 0, 9}, {30, 1, paused, 300, 0, 9}, {40, 1, paused, 400, 0, 9},
		}},
		"a start is copied, and the first stopped is late": {395, []said{
			{0, 1, start, 0, 0, 0}, {10, 1, periodic, 81, 0, 0}, {13, 1, start, 0, 0, 0}, {23, 1, periodic, 66, 0, 0},
			{24, 1, start, 0, 0, 0}, {25, 1, stop, 127, 0, 0}, {34, 1, periodic, 268, 0, 0},
		}},
		"a start with bytes comes after its stopped": {50, []said{{0, 1, start, 0, 0, 600}, {7, 1, stop, 50, 100, 500}, {9, 1, start, 10, 40, 560}}},
		"a completed comes after the next start": {280, []said{
			{0, 1, start, 0, 0, 600}, {9, 1, stop, 250, 600, 0}, {10, 1, start, 0, 0, 0}, {15, 1, completed, 100, 600, 0}, {20, 1, periodic, 30, 0, 0},
		}},
		"more files were chosen before the stopped": {100, []said{
			{0, 1, start, 0, 0, 100}, {20, 1, stop, 100, 100, 500}, {24, 1, periodic, 90, 100, 0},
		}},
		"an announce just before the stopped comes off the pace": {3161, []said{
			{0, 1, start, 0, 0, 0}, {10, 1, periodic, 103, 0, 0}, {20, 1, periodic, 211, 0, 0}, {26, 1, stop, 3107, 0, 0}, {33, 1, start, 0, 0, 0},
			{37, 1, periodic, 3001, 0, 0}, {43, 1, periodic, 10, 0, 0}, {53, 1, periodic, 21, 0, 0}, {57, 1, stop, 54, 0, 0},
		}},
		"an announce comes long after a copied start": {713, []said{
			{0, 1, start, 0, 0, 0}, {10, 1, periodic, 331, 0, 0}, {14, 1, stop, 713, 0, 0}, {20, 1, start, 0, 0, 0}, {85, 1, periodic, 458, 0, 0},
		}},
		"an announce comes after an empty run": {21, []said{
			{0, 1, start, 0, 0, 0}, {3, 1, stop, 21, 0, 0}, {4, 1, start, 0, 0, 0}, {6, 1, stop, 0, 0, 0}, {9, 1, periodic, 20, 0, 0},
		}},
		"left shows that an announce is the first run's": {960, []said{
			{0, 1, start, 0, 0, 9000}, {9, 1, stop, 800, 6000, 3000}, {10, 1, start, 0, 0, 3000}, {20, 1, periodic, 40, 600, 2400},
			{22, 1, start, 0, 0, 2000}, {26, 1, stop, 120, 200, 1800}, {29, 1, periodic, 500, 1800, 7200},
		}},
		"a later run makes up for late announces that were believed": {1800, []said{
			{0, 1, start, 0, 0, 0}, {9, 1, stop, 800, 0, 0}, {10, 1, start, 0, 0, 0}, {20, 1, periodic, 500, 0, 0}, {24, 1, stop, 100, 0, 0},
			{25, 1, start, 0, 0, 0}, {29, 1, stop, 200, 0, 0}, {30, 1, start, 0, 0, 0}, {39, 1, stop, 700, 0, 0},
		}},
		"left has risen since": {400, []said{
			{0, 1, start, 0, 0, 90}, {20, 1, periodic, 200, 40, 70}, {24, 1, periodic, 100, 41, 49}, {30, 1, periodic, 400, 60, 50},
		}},
	} {
		if got := newRig(t, 10_000).playToTheEnd(requestsOf(libtorrent, c.history...), 3).uploaded; got != c.want {
			t.Errorf("%s: counted %d of %d", name, got, c.want)
		}
	}
}

func TestALeecherThatKeepsItsTotalsAndUploadsNothingCountsOnce(t *testing.T) {
	requests := requestsOf("", said{0, 1, start, 0, 0, 600}, said{9, 1, stop, 0, 100, 500}, said{10, 1, start, 0, 100, 500}, said{20, 1, periodic, 0, 305, 300})
	if got := newRig(t, 10_000).playToTheEnd(requests, -1).downloaded; got != 305 {
		t.Errorf("counted %d of 305", got)
	}
}

func TestALateAnnounceLeavesNoTermsForLaterBytes(t *testing.T) {
	r, requests := newRig(t, 10_000), requestsOf(libtorrent, said{0, 1, start, 0, 0, 900}, said{20, 1, periodic, 30, 300, 600},
		said{21, 1, start, 0, 0, 900}, said{24, 1, periodic, 10, 100, 800}, said{30, 1, periodic, 50, 500, 400})
	requests[4].Terms.DownPercent = 0
	for _, q := range requests {
		r.pass(epochMs + q.atMs - r.nowMs)
		r.mustAnnounce(&q.Announce)
	}
	var got replayed
	if got.add(r.deliver()); got.charged != 300 {
		t.Errorf("charged %d of 300", got.charged)
	}
}

func TestANewPeerIDUnderTheSameKeyLosesNoRise(t *testing.T) {
	history := []said{{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 100, 0, 0}, {3600, 2, periodic, 200, 0, 0}, {5400, 3, stop, 300, 0, 0}}
	requireCount(t, 300, requestsOf("-qB4520-", history...))
	late := slices.Insert(history, 3, said{3700, 1, periodic, 150, 0, 0}, said{3800, 2, periodic, 210, 0, 0})
	requireCount(t, 300, after(requestsOf("-qB4520-", late...), sentAt(3, 2700)))
	copiedStart := slices.Insert(history, 3, said{3700, 1, start, 0, 0, 0}, said{3800, 1, periodic, 50, 0, 0})
	skippedID := slices.Concat(history[:2], []said{{7200, 3, periodic, 300, 0, 0}, {7300, 2, periodic, 150, 0, 0}, {7400, 2, periodic, 250, 0, 0}})
	for _, history := range [][]said{copiedStart, skippedID} {
		if got := newRig(t, usualIntervalMs).playToTheEnd(after(requestsOf("", history...), fromALog), -1).uploaded; got > 300 {
			t.Errorf("counted %d of 300 in %v", got, history)
		}
	}
}

func TestTheSeriesCountsTheseExactly(t *testing.T) {
	fetched := []said{{0, 1, start, 0, 0, 600}, {10, 1, periodic, 200, 600, 0}}
	lateCompleted := []said{{19, 1, stop, 250, 600, 0}, {21, 1, completed, 100, 600, 0}}
	for name, c := range map[string]struct {
		history []said
		keys    []uint64
		// event comes before the last request.
		event    string
		up, down int64
	}{
		"a forced announce": {up: 400, history: []said{
			{0, 1, start, 0, 0, 0}, {10, 1, periodic, 100, 0, 0}, {13, 1, periodic, 120, 0, 0}, {23, 1, periodic, 200, 0, 0},
			{25, 1, stop, 250, 0, 0}, {27, 1, start, 0, 0, 0}, {32, 1, periodic, 150, 0, 0},
		}},
		"an empty run between two keys": {up: 430, keys: []uint64{1, 1, 2, 2, 3, 3, 3, 4, 3}, history: []said{
			{0, 1, start, 0, 0, 0}, {5, 1, stop, 100, 0, 0}, {6, 1, start, 0, 0, 0}, {7, 1, stop, 0, 0, 0}, {8, 1, start, 0, 0, 0},
			{18, 1, periodic, 200, 0, 0}, {27, 1, stop, 330, 0, 0}, {28, 1, start, 0, 0, 0}, {33, 1, periodic, 249, 0, 0},
		}},
		"files are left out, and chosen again after a crash": {up: 1300, down: 980, history: []said{
			{0, 1, start, 0, 0, 8192}, {10, 1, periodic, 50, 40, 1152}, {20, 1, periodic, 100, 80, 1112}, {30, 1, start, 0, 0, 1112},
			{40, 1, periodic, 20, 30, 1082}, {50, 1, periodic, 900, 600, 512}, {60, 1, periodic, 1000, 700, 7412}, {65, 1, stop, 1200, 900, 7212},
		}},
		"a run wastes as much as the last has fetched": {up: 1300, down: 1000, history: []said{
			{0, 1, start, 0, 0, 8192}, {10, 1, periodic, 100, 50, 8142}, {20, 1, start, 0, 0, 8142},
			{30, 1, periodic, 20, 10, 8132}, {40, 1, periodic, 900, 600, 7542}, {50, 1, periodic, 1000, 750, 7442}, {55, 1, stop, 1200, 950, 7242},
		}},
		"a stopped with waste fits the run before": {up: 320, down: 200, history: []said{
			{0, 1, start, 0, 0, 8000}, {3, 1, stop, 200, 20, 7980}, {6, 1, start, 0, 0, 7980}, {9, 1, stop, 120, 180, 7820},
		}},
		"idle repeats after a copied start": {up: 200, down: 600, history: slices.Concat(fetched, []said{
			{11, 1, start, 0, 0, 600}, {14, 1, completed, 100, 600, 0}, {20, 1, periodic, 200, 600, 0},
		})},
		"a late completed after the switch": {up: 250, down: 600, event: "switch", history: slices.Concat(fetched, lateCompleted)},
		"a late completed after a restore":  {up: 250, down: 600, event: "restore", history: slices.Concat(fetched, lateCompleted)},
	} {
		r, requests, last := newRig(t, 10_000), requestsOf(libtorrent, c.history...), len(c.history)-1
		for i, key := range c.keys {
			requests[i].Key = key
		}
		if c.event == "switch" {
			r = newRigAt(t, model.Level4, 10_000)
		}
		got := r.play(requests[:last], -1)
		switch c.event {
		case "switch":
			r.policy.Raise(model.Level5)
			r.raiseToLevel4() // it sends the policy
		case "restore":
			r.isDownUntil(c.history[last].atSec, true)
		}
		if got = got.plus(r.playToTheEnd(requests[last:], -1)); got.uploaded != c.up || got.downloaded != c.down {
			t.Errorf("%s: counted %v of %d and %d", name, got, c.up, c.down)
		}
	}
}

// Blocks that were under way still move, and the backup URL gets a second stopped.
func TestAGracefulPauseCountsARunOnce(t *testing.T) {
	requireCount(t, 700<<20, stepsOf(t, libtorrent, "0 b started 0, 1800 a started 100, 2000 a stopped 640, 2030 b stopped 700"))
	requireCount(t, 700<<20, stepsOf(t, libtorrent, "0 b started 0, 1800 a started 100, 2005 b stopped 700, 2010 a stopped 640 @2000"))
}

func TestARunAtAnEditedURLIsNoFailOver(t *testing.T) {
	requireCount(t, 100<<20, stepsOf(t, libtorrent, "0 a started 0, 20 a stopped 30, edit, 30 b started 0, 50 b stopped 70"))
}

func TestADeafClientThatNamesAnyNodeLosesNoRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*retriedHistories) {
		random, c := rand.New(rand.NewPCG(seed, 325)), lateClient{intervalMs: 6000}
		sent := c.sends(random, 5)
		for i := range sent {
			sent[i].URL = 1 + random.Uint32N(3)
		}
		if sent[0].PeerID.IsTransmission() {
			continue // each URL may be a tier
		}
		if got, want := newRig(t, c.intervalMs).playToTheEnd(sent, -1), reported(sent); got.exceeds(want) || want.exceeds(got) {
			t.Errorf("seed %d: counted %v of %v", seed, got, want)
		}
	}
}

func TestADeafClientsPausesAreExactAcrossTheSwitch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*retriedHistories) {
		random := rand.New(rand.NewPCG(seed, 52))
		var requests []request
		var nowMs int64
		for run := 1; run <= 6; run++ {
			var up int64
			for i, last := 0, 2+random.IntN(2); i <= last; i++ {
				event := map[int]model.Event{0: start, last: stop}[i]
				if i > 0 {
					up += 1 + random.Int64N(8<<20)
				}
				if event == stop && run == 1 {
					up += 8 << 20 // so that level 4 sees a fall
				}
				nowMs += 1200 + random.Int64N(30) + 3000*(random.Int64N(6)/5)
				q := said{0, 1, event, up, 0, 0}.request("")
				q.atMs, q.sentAtMs, q.run, q.up, q.URL = nowMs, nowMs, run, up, 1+random.Uint32N(3)
				requests = append(requests, q)
			}
		}
		const twoRuns = 8 // by then the client has been seen to reset
		r, at := newRigAt(t, model.Level3+model.Level(seed%2), 2000), twoRuns+random.IntN(len(requests)-twoRuns-3)
		got := r.play(requests[:at], -1)
		r.policy.Raise(model.Level5)
		r.raiseToLevel4() // it sends the policy
		if got, want := got.plus(r.play(requests[at:], -1)), reported(requests); got != want {
			t.Errorf("seed %d, switched before %v %v of run %d: counted %v of %v", seed, requests[at-1].Event, requests[at].Event, requests[at].run, got, want)
		}
	}
}
