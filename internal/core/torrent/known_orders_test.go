package torrent_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Nothing is lost or delayed, and no restart could be a replay. checkHistory allows these clients their crossedBytes.
func TestKnownBugGeneratedHistoriesWithoutFaultsLoseBytes(t *testing.T) {
	t.Parallel()
	for echo, worst := range map[echoing]int{never: 17} {
		all, low := echoingAs(echo, clients...), 0
		for seed := range uint64(400) {
			if p := playHistory(t, all[seed%uint64(len(all))], networks[0], seed, 150); !p.ambiguous && p.want.exceeds(p.got) {
				low++
			}
		}
		knownbug.Expect(t, low, knownbug.Bound[int]{Worst: worst}, "with echo %d, %d of 400 histories are too low", echo, low)
	}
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
	knownbug.Expect(t, low, knownbug.Bound[int]{Worst: 1}, "%d of 300 histories are too low", low)
}
