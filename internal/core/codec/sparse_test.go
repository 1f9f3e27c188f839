package codec

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSparseAmountsComeBackBetweenOtherFields(t *testing.T) {
	random, values := rand.New(rand.NewPCG(1, 1)), []int64{0, 1, -1, 1 << 40, math.MaxInt64, math.MinInt64}
	for round := range 500 {
		amounts, usual := make([]int64, 1+round%20), make([]int64, 20)
		for i := range amounts {
			amounts[i], usual[i] = values[random.IntN(len(values))], values[random.IntN(len(values))]
		}
		code := func(c Coder, amounts []int64) ([]byte, error) {
			c.SetSparse()
			for i := range amounts {
				if i%5 == 4 {
					Int(&c, &amounts[i])
				} else {
					Near(&c, &amounts[i], usual[i])
				}
			}
			return c.Buffer(), c.Finish()
		}
		encoded, _ := code(Encoder(nil), amounts)
		got := make([]int64, len(amounts))
		if _, err := code(Decoder(encoded), got); err != nil || !slices.Equal(got, amounts) {
			t.Fatalf("%v near %v came back as %v, error %v", amounts, usual, got, err)
		}
		if _, err := code(Decoder(encoded[:random.IntN(len(encoded))]), got); err == nil {
			t.Fatalf("a part of %x was decoded", encoded)
		}
	}
}
