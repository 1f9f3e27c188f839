package pipeline

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestPriorsThatDoNotFitGoOrdinaryOnesFirst(t *testing.T) {
	priors := []evidence.Prior{{Member: 1, Convicted: true}, {Member: 2}, {Member: 3, ForgivenMs: 1}, {Member: 4}}
	each := len(codec.Encode(&priors[0]))
	for capacity, want := range [][]model.MemberID{nil, {3}, {1, 3}, {1, 3, 4}, {1, 2, 3, 4}} {
		var got []model.MemberID
		for _, p := range fitPriors(slices.Clone(priors), capacity*each) {
			got = append(got, p.Member)
		}
		if !slices.Equal(got, want) {
			t.Errorf("with room for %d: %v", capacity, got)
		}
	}
}
