package torrent_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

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

// Only the machine that is ahead counts. For other clients one machine with two addresses is a twin, but aria2 has one chain of ids.
func TestKnownBugASecondMachineWithAria2sPeerIDLosesBytes(t *testing.T) {
	expectLoss(t, 440<<20, 400<<20, twoAria2Machines(t))
}

// The twin has two announces under way at once, which rTorrent has not been seen to do.
func TestKnownBugRTorrentsResumeAtABackupURLLosesARun(t *testing.T) {
	expectLoss(t, 400<<20, 300<<20, stepsOf(t, "-lt0D80-", "0 a started 0, 1800 a - 100, 1830 b - 0, 3630 b - 200, 4000 b stopped 300"))
}
