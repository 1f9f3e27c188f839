package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestSharedScansVisitWhatSeparateOnesDo(t *testing.T) {
	const keys = 100_000
	var archive fsm.MemoryArchive
	for n := uint64(0); n < keys; n += 2 {
		archive.Put(fsm.Key('k', n), nil)
	}
	shortened := false
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 5))
		var ranges []keyRange
		var want, got []string
		for n, gap := uint64(0), 1+random.Uint64N(4000); n < keys+gap; {
			from := n + random.Uint64N(gap)
			n = from + random.Uint64N(12)
			ranges = append(ranges, keyRange{fsm.Key('k', from), fsm.Key('k', n)})
		}
		wantsMore := func(key []byte) bool { return key[len(key)-1]%6 != 0 }
		for _, r := range ranges {
			_ = archive.Scan(r.from, r.to, func(key, _ []byte) bool { want = append(want, string(r.from)+string(key)); return wantsMore(key) })
		}
		for len(ranges) > 0 {
			done, err := scanRanges(&archive, ranges, func(i int, key, _ []byte) bool {
				got = append(got, string(ranges[i].from)+string(key))
				return wantsMore(key)
			})
			if err != nil || done == 0 {
				t.Fatalf("seed %d: %d ranges done, %v", seed, done, err)
			}
			ranges, shortened = ranges[done:], shortened || done < len(ranges)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("seed %d: visited %d rows, want %d", seed, len(got), len(want))
		}
	}
	if !shortened {
		t.Error("no scan ran out of seeks")
	}
}
