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
		for _, p := range fitPriors(slices.Clone(priors), capacity*each, 0) {
			got = append(got, p.Member)
		}
		if !slices.Equal(got, want) {
			t.Errorf("with room for %d: %v", capacity, got)
		}
	}
}

func TestEachPriorFitsInSomeTurn(t *testing.T) {
	priors := []evidence.Prior{{Member: 1}, {Member: 2}, {Member: 3}, {Member: 4}}
	kept := map[model.MemberID]bool{}
	for turn := range uint64(4) {
		fitted := fitPriors(slices.Clone(priors), 2*len(codec.Encode(&priors[0])), turn)
		if len(fitted) != 2 || !slices.IsSortedFunc(fitted, byMember) {
			t.Fatalf("turn %d keeps %v", turn, fitted)
		}
		kept[fitted[0].Member], kept[fitted[1].Member] = true, true
	}
	if len(kept) != len(priors) {
		t.Errorf("only %v were ever kept", kept)
	}
}
