package lots

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAShareAndItsRestAreTheWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		parts := make([]Lot, random.IntN(12))
		for i := range parts {
			parts[i] = New(model.MemberID(random.IntN(8)), random.Int64N(1<<random.IntN(45)), random.Int64N(1<<random.IntN(45)))
		}
		whole := Sum(parts)
		wanted := random.Int64N(whole.Bytes() + 2)
		share := whole.Share(wanted)
		if share.Bytes() != min(wanted, whole.Bytes()) || !slices.Equal(Sum(share, whole.Minus(share)), whole) {
			t.Fatalf("%d bytes of %v are %v", wanted, whole, share)
		}
		var decoded List
		if err := codec.Decode(codec.Encode(&whole), &decoded); err != nil || !slices.Equal(decoded, whole) {
			t.Fatalf("%v decodes to %v, %v", whole, decoded, err)
		}
	}
}
