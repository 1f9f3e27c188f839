package window

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestPinsStayInTheOrderOfTheirKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 7))
	h := History{keptFromDay: 1, lastDay: 4}
	var want []ID
	for range 100 {
		ids := make([]ID, random.IntN(8))
		for i := range ids {
			ids[i] = ID{model.InfoHash{byte(random.IntN(20))}, random.Int64N(24) * model.DayMs / 4}
			if day := dayOf(ids[i].StartMs); day >= 1 && day <= 4 && !slices.Contains(want, ids[i]) {
				want = append(want, ids[i])
			}
		}
		slices.SortFunc(want, func(a, b ID) int { return bytes.Compare(a.key(), b.key()) })
		h.Keep(ids)
		if !slices.Equal(h.pinned, want) {
			t.Fatalf("after %v: %v, want %v", ids, h.pinned, want)
		}
	}
}
