package torrent_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// countAcrossSwitch has level 2 count the requests before a position, and level 3 the rest.
func countAcrossSwitch(t *testing.T, requests []request, at int) totals {
	r, requests := newSecondLevelRig(t), slices.Clone(requests)
	got := r.play(requests[:at], -1)
	r.raiseToLevel3()
	return got.plus(r.play(requests[at:], -1))
}

// The switch comes before each request in turn, also between the two tiers' reports of one pause.
func TestTransmissionsTiersCountOnceAcrossTheSwitchOfLevel(t *testing.T) {
	for _, prefix := range []string{third, fourth} {
		for _, h := range []tierHabits{{tiers: 1}, {tiers: 2}, {tiers: 2, slow: true}} {
			h.prefix, h.echoes = prefix, true
			for _, seed := range []uint64{21, 108, 109} {
				sent := h.history(rand.New(rand.NewPCG(seed, 27))).sent
				for at := range sent {
					if got, want := countAcrossSwitch(t, sent, at), told(sent); got.uploaded != want.uploaded || got.downloaded != want.downloaded {
						t.Errorf("%+v, seed %d, switched before %d: counted %v, want %v", h, seed, at, got, want)
					}
				}
			}
		}
	}
}

// The chain has not seen the launch, so the backup URL may be a second tier. The first URL's stopped may then carry the run before.
func TestKnownBugAFailoverSoonAfterTheSwitchOfLevelLosesBytes(t *testing.T) {
	requests := echoed(transmission4, said{0, 1, start, 0, 0, 0}, said{340, 1, stop, 220, 0, 0}, said{341, 1, start, 0, 0, 0},
		said{443, 1, stop, 25, 0, 0}, said{651, 1, start, 0, 0, 0}, said{1475, 1, stop, 455, 0, 0}, said{1476, 1, start, 0, 0, 0})
	toSecondURL(3, 4)(requests)
	for _, at := range []int{0, len(requests)} {
		if got := countAcrossSwitch(t, requests, at).uploaded; got != 700 {
			t.Fatalf("one level alone counts %d of 700", got)
		}
	}
	got := countAcrossSwitch(t, requests, 2).uploaded
	knownbug.Expect(t, got == 700, "counted %d of 700", got)
}

// The second tier's start is slow, and is the first request at level 3. It passes for that of a tier that has just been added.
func TestKnownBugASlowTiersStartAtTheSwitchOfLevelCountsBytesTwice(t *testing.T) {
	requests := stepsOf(t, transmission4, "0 a started 0, 2 a - 110, 13 b started 0, 15 a stopped 220, 16 b - 110, 18 a started 0, 20 b stopped 220")
	for _, at := range []int{0, len(requests)} {
		if got := countAcrossSwitch(t, requests, at).uploaded >> 20; got != 220 {
			t.Fatalf("one level alone counts %d of 220", got)
		}
	}
	got := countAcrossSwitch(t, requests, 2).uploaded >> 20
	knownbug.Expect(t, got == 220, "counted %d of 220", got)
}
