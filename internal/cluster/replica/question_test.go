package replica

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

func TestAnAnswerCarriesTheVotersThatMayHaveJoined(t *testing.T) {
	for _, fencing := range []bool{false, true} {
		out := changingAnswer{question: question{fencing: fencing}, knowledge: knowledge{From: changeID(1), Proposed: joinsThree.after}, Unproven: true}
		var in changingAnswer
		if err := codec.Decode(codec.Encode(&out), &in); err != nil {
			t.Fatal(err)
		}
		if in.fencing != fencing || !in.Unproven || !slices.Equal(in.Proposed.voting(), joinsThree.after.voting()) {
			t.Errorf("%+v is read as %+v", out, in)
		}
	}
}
