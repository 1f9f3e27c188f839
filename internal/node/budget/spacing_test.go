package budget

import (
	"slices"
	"testing"
	"time"
)

// collections runs 24 beats of a node with 4 cores, and returns those after the first 8 that collected, with the most garbage.
func collections(liveMiB, budgetMiB, garbageMiBPerBeat uint64, busyCores float64) (beats []int, mostMiB uint64) {
	var s spacing
	u := usage{live: liveMiB * mib}
	var garbage uint64
	for i := range 24 {
		since := time.Duration(i) * collectionBeat
		s.note(beat{time.Unix(0, 0).Add(since), time.Duration(busyCores * float64(since)), uint64(i) * garbageMiBPerBeat * mib}, 4)
		garbage += garbageMiBPerBeat * mib
		if mostMiB = max(mostMiB, garbage/mib); garbage > s.garbageAllowed(u, budgetMiB*mib) {
			if garbage = 0; i >= 8 {
				beats = append(beats, i)
			}
		}
	}
	return beats, mostMiB
}

func TestOnlyABusyNodeWithRoomCollectsMoreRarely(t *testing.T) {
	for name, test := range map[string]struct {
		live, budget, perBeat uint64
		cores                 float64
		beats                 []int
		mostMiB               uint64
	}{
		"calm":              {600, 8000, 110, 1, []int{9, 11, 13, 15, 17, 19, 21, 23}, 220},
		"busy":              {600, 8000, 110, 2, []int{8, 16}, 1024},
		"much garbage":      {600, 8000, 220, 2, []int{8, 12, 16, 20}, 1024},
		"a small budget":    {600, 1600, 220, 2, []int{8, 10, 12, 14, 16, 18, 20, 22}, 500},
		"the largest sites": {3400, 7400, 110, 2, []int{10, 21}, 3400/3 + 110},
	} {
		if beats, most := collections(test.live, test.budget, test.perBeat, test.cores); !slices.Equal(beats, test.beats) || most > test.mostMiB {
			t.Errorf("%s: it collected on %v, with up to %d MiB of garbage", name, beats, most)
		}
	}
}
