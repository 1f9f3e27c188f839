package payment

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/posterior"
)

// inputOf has claims of 100 MB, each honest with some probability and otherwise all false.
func inputOf(received float64, age int64, honest ...float64) *Input {
	in := &Input{Gap: &balance.Gap{Bytes: 1e8*float64(len(honest)) - received, Received: received}, Budget: received, Age: age}
	for _, chance := range honest {
		in.Claims, in.Payees = append(in.Claims, posterior.Claim{Claimed: 1e8, Most: 1e8}), append(in.Payees, Payee{})
		in.Results = append(in.Results, posterior.Result{Posterior: belief.Weights{belief.Honest: chance, belief.Faker: 1 - chance}})
	}
	return in
}

func TestTheLikeliestBytesArePaidFirst(t *testing.T) {
	convicted := inputOf(1e8, 1, 0.9, 0.001)
	convicted.Payees[1].Convicted = true
	// A leecher has vanished with a tenth of the bytes.
	vanished := func(holdsData bool) *Input {
		in := inputOf(2.7e8, 0, 0.999, 0.999, 0.8)
		in.Gap.Excuse, in.Payees[2].HoldsData = 1e8, holdsData
		return in
	}
	// A member with a record has never served a witness, unlike the others.
	unseen := inputOf(2.7e8, 0, 0.999, 0.999, 0.9999)
	unseen.Gap.Excuse, unseen.Witnessed, unseen.Payees[0].HoldsData, unseen.Payees[1].HoldsData = 1e8, true, true, true
	// The only download is a known faker's.
	unlikely := inputOf(0, 200, 0.15)
	unlikely.Budget, unlikely.Unlikely = 1e8, 1e8
	// Convicted members make up most of a gap that dwarfs the swarm.
	crowded := inputOf(1e8, 200, 0.3, 0.001, 0.001, 0.001, 0.001, 0.001, 0.001, 0.001)
	crowded.Level3 = true
	for i := 1; i < len(crowded.Payees); i++ {
		crowded.Payees[i].Convicted = true
	}
	small := inputOf(1.01e8, 0, 0.999, 0.1, 0.7)
	small.Claims[2] = posterior.Claim{Claimed: 1e6, Most: 1e6}
	for name, c := range map[string]struct {
		in               *Input
		backed, believed []float64
	}{
		"balanced books":                       {inputOf(2e8, 0, 0.6, 0.4), []float64{100, 0}, []float64{100, 0}},
		"an excused gap is shared":             {vanished(true), []float64{90, 90, 90}, []float64{100, 100, 100}},
		"but not with a stranger":              {vanished(false), []float64{100, 100, 0}, []float64{100, 100, 0}},
		"a small claim does not wait":          {small, []float64{100, 0, 1}, []float64{100, 0, 1}},
		"nor with one who serves no witness":   {unseen, []float64{100, 100, 70}, []float64{100, 100, 100}},
		"a faker gets no benefit of the doubt": {unlikely, []float64{0}, []float64{0}},
		"nor from the convicted":               {crowded, make([]float64, 8), make([]float64, 8)},
		"a gap waits":                          {inputOf(1e8, 0, 0.9, 0.1), []float64{0, 0}, []float64{0, 0}},
		"and then pays":                        {inputOf(1e8, 30, 0.9, 0.1), []float64{100, 0}, []float64{100, 0}},
		"sooner on a conviction":               {convicted, []float64{100, 0}, []float64{100, 0}},
		"a tie never":                          {inputOf(1e8, 200, 0.5, 0.5), []float64{0, 0}, []float64{0, 0}},
		"the trusted go first":                 {inputOf(1.5e8, 30, 0.999, 0.9), []float64{100, 50}, []float64{100, 100}},
		"equals share a shortfall":             {inputOf(1.5e8, 0, 0.9999, 0.99999), []float64{75, 75}, []float64{100, 100}},
	} {
		for i, share := range Pay(c.in) {
			if math.Abs(share.Backed/1e6-c.backed[i]) > 0.01 || math.Abs(share.Believed/1e6-c.believed[i]) > 0.01 {
				t.Errorf("%s: claim %d gets %+v", name, i, share)
			}
		}
	}
}

func TestSharesFitTheBudgetAndTakeNothingBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		honest := make([]float64, 1+random.IntN(10))
		for i := range honest {
			honest[i] = 1 - math.Pow(random.Float64(), 6)
		}
		in := inputOf(random.Float64()*1e8*float64(len(honest)), random.Int64N(100), honest...)
		in.Payees[0].Paid = random.Float64() * min(1e8, in.Budget)
		shares, total := Pay(in), 0.0
		for _, share := range shares {
			total += share.Backed
		}
		if total > in.Budget || shares[0].Backed < in.Payees[0].Paid {
			t.Fatalf("%+v gave %+v", in, shares)
		}
	}
}
