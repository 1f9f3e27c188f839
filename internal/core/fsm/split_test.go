package fsm

import (
	"errors"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The oracle keeps each torrent's shard and history in a table, and knows only who splits into whom.
func TestASplitMovesTorrentsOnlyFromItsParentToItsChild(t *testing.T) {
	for _, founding := range []int{1, 2, 3, 12} {
		layout, held := Layout{TorrentShards: founding, MemberShards: 1}, make([][]Group, 2000)
		hashOf := func(i int) model.InfoHash { return model.InfoHash{byte(i), byte(i >> 8)} }
		for i := range held {
			held[i] = []Group{layout.TorrentGroup(hashOf(i))}
		}
		for split := 1; split <= 7*founding; split++ {
			parent, child := layout.Sides(split)
			for _, shard := range layout.TorrentGroups() {
				first := split
				for p := parent; p != shard; p, _ = layout.Sides(first) {
					first++
				}
				if got := layout.NextSplit(shard); got != first {
					t.Fatalf("%+v: %v splits next at %d, not %d", layout, shard, first, got)
				}
			}
			if layout = layout.Including(child); layout.Splits != split || layout.SplitOf(child) != split {
				t.Fatalf("%+v follows split %d", layout, split)
			}
			moved := 0
			for i, before := range held {
				now := layout.TorrentGroup(hashOf(i))
				if now == child && before[len(before)-1] == parent {
					held[i], moved = append(before, child), moved+1
				}
				if lineage := layout.Lineage(now); !slices.Equal(lineage, held[i]) {
					t.Fatalf("%+v: torrent %d was in %v, not %v", layout, i, held[i], lineage)
				}
				if plain := (Layout{TorrentShards: layout.TorrentShards}); layout.Modulus() == layout.TorrentShards && plain.TorrentGroup(hashOf(i)) != now {
					t.Fatalf("%+v differs from a cluster that was founded with as many", layout)
				}
			}
			if moved == 0 {
				t.Errorf("%+v: nothing moved", layout)
			}
		}
	}
}

func TestSteadyRepeatsWorkThatMetASplit(t *testing.T) {
	for splits, want := range map[int]int{0: 1, 2: 3, steadyAttemptsMax: 0} {
		layout, runs := Layout{TorrentShards: 1}, 0
		got, err := Steady(func() Layout { return layout }, func() (int, error) {
			runs++
			layout = layout.AfterSplits(min(runs, splits))
			return runs, nil
		})
		if got != want || errors.Is(err, ErrUnavailable) != (want == 0) {
			t.Errorf("with %d splits it gave run %d and %v", splits, got, err)
		}
	}
}
