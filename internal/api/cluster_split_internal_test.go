package api

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestASplitTakesOnlyPowerOfTwoMultiples(t *testing.T) {
	founded := fsm.Layout{TorrentShards: 12}
	for splits, want := range map[int][]int{0: {12, 24, 48, 96, 192}, 1: {24, 48, 96, 192}, 12: {24, 48, 96, 192}, 180: {192}} {
		for count := -1; count < 2*fsm.ShardsMax; count++ {
			if err := checkSplit(founded.AfterSplits(splits), count); (err == nil) != slices.Contains(want, count) {
				t.Errorf("after %d splits, %d shards give %v", splits, count, err)
			}
		}
	}
}
