package outbox

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestUsageIsAddedUpAsWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var q queue
	var order []Usage
	sums, backlogs, drained := map[Usage]int64{}, 0, 0
	for round := range 300 {
		for range random.IntN(4*BatchUsageMax) >> random.IntN(10) {
			kind := Usage{
				Member: model.MemberID(1 + random.IntN(100)), InfoHash: model.InfoHash{19: byte(random.IntN(8))},
				SiteID: random.Uint64N(2), UpPercent: model.Percent(random.IntN(2)), DownPercent: model.Percent(random.IntN(2)),
			}
			if sums[kind]++; sums[kind] == 1 {
				order = append(order, kind)
			}
			kind.Uploaded = 1
			q.addUsage(&kind)
		}
		if random.IntN(8) == 0 {
			if err := codec.Decode(codec.Encode(&q), &q); err != nil {
				t.Fatal(err)
			}
		}
		want := order[:min(len(order), BatchUsageMax)]
		for i, kind := range want {
			want[i].Uploaded = sums[kind]
			delete(sums, kind)
		}
		if got := q.seal(0).Usage; !slices.Equal(got, want) {
			t.Fatalf("batch %d differs, with %d usages for %d", round, len(got), len(want))
		}
		if order = order[len(want):]; len(order) > 0 {
			backlogs++
		} else {
			drained++
		}
	}
	if backlogs == 0 || drained == 0 {
		t.Errorf("%d batches left a backlog, and %d none", backlogs, drained)
	}
}
