package torrent_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Level 3 counts most of these exactly. The ordinary tests of the same histories allow a loss, or have changed the history.

// The second tier is first heard by its late stopped. Up to that, one URL and two plain runs send the same.
func TestKnownBugADeafTransmissionWithTwoTiersUnderOneNameCountsTooMuch(t *testing.T) {
	requests := requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 100, 0, 0},
		said{905, 2, start, 0, 0, 0}, said{1230, 2, stop, 110, 0, 0}, said{2700, 2, periodic, 30, 0, 0})
	got := newRig(t, usualIntervalMs).play(requests, -1).uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 130, Worst: 240}, "counted %d of 130", got)
}

// Nothing is lost or delayed, and no restart could be a replay. checkHistory allows these clients their crossedBytes.
func TestKnownBugGeneratedHistoriesWithoutFaultsLoseBytes(t *testing.T) {
	t.Parallel()
	for echo, worst := range map[echoing]int{never: 55, latest: 6} {
		all, low := echoingAs(echo, clients...), 0
		for seed := range uint64(400) {
			if p := playHistory(t, all[seed%uint64(len(all))], networks[0], seed, 150); !p.ambiguous && p.want.exceeds(p.got) {
				low++
			}
		}
		knownbug.Expect(t, low, knownbug.Bound[int]{Worst: worst}, "with echo %d, %d of 400 histories are too low", echo, low)
	}
}

// Its URLs never change. checkTieredHistories allows it a loss of 4%.
func TestKnownBugADeafTransmissionLosesBytesWithoutFaults(t *testing.T) {
	t.Parallel()
	const seeds = 110
	var histories, low int
	for _, h := range tieredClients {
		if h.echoes = true; !h.keepsItsIDs() || h.fails {
			continue
		}
		h.echoes = false
		for seed := range uint64(seeds) {
			_, want, got := h.play(t, seed)
			if histories++; want.exceeds(got) {
				low++
			}
		}
	}
	knownbug.Expect(t, low, knownbug.Bound[int]{Worst: histories * 22 / 100}, "%d of %d histories are too low", low, histories)
}

// Each run has a key of its own, as those of the black-box test's deaf traders have. TestALongLivedPeerLosesNoByte takes its time.
func TestKnownBugQuickRunsUnderFreshKeysAreLost(t *testing.T) {
	r, random, a := newRig(t, usualIntervalMs), rand.New(rand.NewPCG(1, 7)), seeder(1, 1)
	var want int64
	for run := range 100 {
		a.Key, a.Event, a.Uploaded = uint64(2*run+1), model.EventStarted, 0
		for range 20 {
			r.nowMs++
			r.follow(a)
			a.Event, a.Uploaded = model.EventNone, a.Uploaded+1+random.Int64N(1<<20)
		}
		r.follow(a)
		want += a.Uploaded
	}
	got := r.totals().uploaded
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: want, Worst: want / 100}, "counted %d of %d", got, want)
}

// While it gets no tracker id, only time orders its runs. The measured clients are in TestRefusalsCostAnEchoingClientNoBytes.
func TestKnownBugRefusalsCostAnUnknownClientBytes(t *testing.T) {
	low := 0
	for seed := range uint64(300) {
		requests := refusedClient{prefix: "-XX1000-"}.history(rand.New(rand.NewPCG(seed, 5)))
		got, want := newRig(t, usualIntervalMs).play(requests, len(requests)/2), reported(requests)
		if got.exceeds(want) || want.exceeds(got.plus(crossedBytes(requests))) {
			t.Errorf("seed %d: counted %v, want %v", seed, got, want)
		}
		if got != want {
			low++
		}
	}
	knownbug.Expect(t, low, knownbug.Bound[int]{Worst: 6}, "%d of 300 histories are too low", low)
}

// The oracle's twins of these are no histories of real clients, or it finds none.
func TestKnownBugResumesAtABackupURLLoseBytesWithoutARealTwin(t *testing.T) {
	// The twin has two announces under way at once, which rTorrent has not been seen to do.
	expectLoss(t, 400<<20, 300<<20, stepsOf(t, "-lt0D80-", "0 a started 0, 1800 a - 100, 1830 b - 0, 3630 b - 200, 4000 b stopped 300"))
	// The twins ignore left, so they do not have the same requests.
	for _, c := range []struct {
		mebibytes knownbug.Bound[int64]
		steps     string
		lefts     []int64
	}{
		{knownbug.Bound[int64]{Right: 230, Worst: 130}, "0 a started 0, 900 a stopped 100, 905 a started 0, 1230 b stopped 130", []int64{900, 800, 800, 668}},
		{knownbug.Bound[int64]{Right: 8, Worst: 4}, "0 a started 0, 20 a stopped 4, 35 b started 0, 36 b stopped 4", []int64{900, 896, 896, 892}},
	} {
		got := newRig(t, usualIntervalMs).play(asLeecher(stepsOf(t, transmission4, c.steps), c.lefts...), -1).downloaded >> 20
		knownbug.Expect(t, got, c.mebibytes, "counted %d MiB of %d", got, c.mebibytes.Right)
	}
}

// A start has no bytes from before its peer id, so no history with these requests has fewer than 60.
func TestKnownBugAStoppedAheadOfItsRunLosesBytes(t *testing.T) {
	expectLoss(t, 70, 50, after(requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{900, 1, periodic, 20, 0, 0},
		said{1000, 2, stop, 50, 0, 0}, said{1001, 2, start, 0, 0, 0}, said{1020, 2, periodic, 40, 0, 0}), sentAt(3, 950), sentAt(4, 980)))
}
