package blame

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/exact"
)

const gB = 1e9

func newcomer(claimed float64) Claim {
	return Claim{Claimed: claimed, Most: claimed, Prior: new(MemberBelief).Belief().Conduct()}
}

// naiveHonesty draws each claim's level and false bytes from its prior, and
// weighs each draw by the gap that it leaves.
func naiveHonesty(random *rand.Rand, claims []Claim, gap *Gap, width float64) []float64 {
	honest, levels := make([]float64, len(claims)), make([]int, len(claims))
	var total float64
	for range 60_000 {
		left := gap.Bytes
		for i := range claims {
			level := 0
			for draw := random.Float64(); level < Faker && draw > claims[i].Posterior[level]; level++ {
				draw -= claims[i].Posterior[level]
			}
			fake := claims[i].fake(level)
			levels[i], left = level, left-fake.low-random.Float64()*(fake.high-fake.low)
		}
		weight := gap.within(left, width)
		total += weight
		for i, level := range levels {
			if level == Honest {
				honest[i] += weight
			}
		}
	}
	for i := range honest {
		honest[i] /= total
	}
	return honest
}

func TestConvolutionMatchesItsNaiveTwin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for run := range 40 {
		claims := make([]Claim, 2+random.IntN(6))
		gap := Gap{Copy: gB}
		for i := range claims {
			claims[i] = newcomer(gB * math.Exp(random.NormFloat64()))
			claims[i].Posterior = Weights{1 + 9*random.Float64(), 1, 1, 1, 1, 1}.Normalized()
			share := TrueShare(random.IntN(Levels))
			if i < 2 {
				share = 1 - 0.8*float64(i)
			}
			gap.Received, gap.Bytes = gap.Received+share*claims[i].Claimed, gap.Bytes+(1-share)*claims[i].Claimed
		}
		gap.Timing = gap.Bytes / 15 // wider than the grid's own blur
		want := naiveHonesty(random, claims, &gap, gap.Bytes/bins)
		convolve(claims, &gap)
		for i := range claims {
			if got := claims[i].Posterior[Honest]; math.Abs(got-want[i]) > 0.05 { // sampling error and the grid
				t.Errorf("run %d: claim %d is honest with probability %.3f, and its twin says %.3f", run, i, got, want[i])
			}
		}
	}
}

func TestAKnownCheatExplainsTheGapAway(t *testing.T) {
	for _, known := range []bool{false, true} {
		claims := []Claim{newcomer(gB), newcomer(gB)}
		if known {
			claims[1].Prior = new(MemberBelief{}.Known()).Belief().Conduct()
		}
		Apportion(claims, &Gap{Bytes: gB, Received: gB, Copy: gB})
		if honest := claims[0].Posterior[Honest]; known && honest < 0.95 || !known && math.Abs(honest-0.5) > 0.1 {
			t.Errorf("beside a known cheat %t: honest with probability %.2f", known, honest)
		}
	}
}

func TestPaymentsKeepToTheirBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 500 {
		claims := make([]Claim, 1+random.IntN(30))
		var least, most float64
		for i := range claims {
			c := &claims[i]
			*c = newcomer(math.Exp(15 + 3*random.NormFloat64()))
			c.Most *= min(1, 4*random.Float64())
			c.Least = c.Most * max(0, 2*random.Float64()-1)
			least, most = least+c.Least, most+c.Most
		}
		budget := least + (most-least)*1.2*random.Float64()
		gap := Gap{Bytes: most - budget, Received: budget, Copy: gB}
		Apportion(claims, &gap)
		var paid float64
		for i, share := range Pay(claims, &gap, budget, math.Exp(2*random.NormFloat64())) {
			const rounding = 1 + 1e-9
			c := &claims[i]
			paid += share.Backed
			if !(share.Backed >= c.Least && share.Backed <= c.Most*rounding &&
				share.Backed+share.Excused <= c.Claimed*rounding && paid <= budget*rounding) {
				t.Fatalf("%+v got %+v, making %v of %v", c, share, paid, budget)
			}
		}
	}
}

func TestWitnessesAloneNeverMakeAMemberSureToCheat(t *testing.T) {
	var shy MemberBelief
	for range 1000 {
		shy.Learn(&BeliefUpdate{Witness: Evidence{10, 20, 40, 80, 200}})
	}
	if honest := shy.Belief()[Honest]; honest < 0.5 {
		t.Errorf("a member with a blocklist is honest with probability %.2f", honest)
	}
}

// Clamping the pending evidence once made its withdrawal count as a clean record.
func TestWithdrawnEvidenceLeavesNoTrace(t *testing.T) {
	var h MemberBelief
	damning := Evidence{exact.One, 0, -exact.One, 0, 5 * exact.One}
	for _, change := range []Evidence{damning, Evidence{}.Minus(damning)} {
		for range 1000 {
			h.Learn(&BeliefUpdate{Revised: change})
		}
	}
	if h != (MemberBelief{}) {
		t.Errorf("left %+v", h)
	}
}

func TestAttendanceStandsOutOnlyWhereOthersAttendLess(t *testing.T) {
	attending := func(gapSwarms, cleanSwarms exact.Fixed) MemberBelief {
		return MemberBelief{GapSwarms: gapSwarms * exact.One, CleanSwarms: cleanSwarms * exact.One}
	}
	for name, c := range map[string]struct {
		others, member MemberBelief
		least, most    float64
	}{
		"like the ring":    {attending(2, 2), attending(20, 0), 3, 5},
		"like the others":  {attending(2, 2), attending(2, 2), -1, -1},
		"races everywhere": {attending(2, 2), attending(20, 20), -1, -1},
		"all are regulars": {attending(20, 0), attending(20, 0), 0, 0},
	} {
		var r Attendance
		for range 5 {
			r.Add(c.others)
			r.Add(attending(20, 0).Known())
		}
		if logOdds := r.Discriminant()(&c.member).Float(); logOdds < c.least || logOdds > c.most {
			t.Errorf("%s: log odds %v, want %v to %v", name, logOdds, c.least, c.most)
		}
	}
}
