package v1

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The stories that need both stages are in package judge.

const (
	testWindowMs = 30 * 60 * 1000
	testStartMs  = 1_000_000 * testWindowMs
)

// crowd returns a window in which every peer downloads a copy, and the first
// cheats claim factor times their upload. One witness meets each hundred.
func crowd(peers, cheats int, factor int64) *evidence.Inputs {
	const size = 1 << 30
	random := rand.New(rand.NewPCG(1, 2))
	in := &evidence.Inputs{
		Version: 1, Policy: model.FirstLevelPolicy(testWindowMs, testWindowMs), Size: size, PieceLength: 1 << 20,
		Window: model.Period{FromMs: testStartMs, ToMs: testStartMs + testWindowMs},
	}
	speeds, total := make([]float64, peers), 0.0
	for i := range speeds {
		speeds[i] = math.Exp(1.3 * random.NormFloat64())
		total += speeds[i]
	}
	for i, speed := range speeds {
		sent := int64(speed / total * float64(peers) * size)
		claim := evidence.Claim{
			Member: model.MemberID(i + 1), Period: model.Period{FromMs: testStartMs + random.Int64N(1000), ToMs: in.Window.ToMs - random.Int64N(1000)},
			Uploaded: sent, Downloaded: size, LeftBefore: size, UpPercent: 100, DownPercent: 100,
		}
		if i < cheats {
			claim.Uploaded *= factor
		}
		in.Claims, in.Priors = append(in.Claims, claim), append(in.Priors, evidence.Prior{Member: claim.Member})
		in.Observations = append(in.Observations, evidence.Observation{
			Session: uint64(i % max(1, peers/100)), Host: 1, Member: claim.Member, Period: in.Window,
			Received: sent / 1000, Verified: sent / 1000, WantedMs: testWindowMs, UnchokedMs: 10_000,
		})
	}
	return in
}

func mustScore(t testing.TB, in *evidence.Inputs) evidence.Result {
	t.Helper()
	result, err := Window(in)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestARingDoesNotMoveTheBaseline(t *testing.T) {
	honest, colluding := mustScore(t, crowd(50, 0, 1)), mustScore(t, crowd(50, 20, 11))
	if moved := float64(colluding.BaselineBytesPerSec) / float64(honest.BaselineBytesPerSec); !(moved > 0.95 && moved < 1.05) {
		t.Errorf("the baseline moved %.2f times", moved)
	}
}

func TestMembersListsEveryoneWithAFinding(t *testing.T) {
	in := crowd(50, 20, 11)
	result := mustScore(t, in)
	next := &evidence.Inputs{Version: 1, Policy: in.Policy, Size: in.Size, ScorerState: result.ScorerState}
	next.Window = model.Period{FromMs: in.Window.ToMs, ToMs: in.Window.ToMs + testWindowMs}
	if members := Members(next); len(members) != 50 || result.RevisitAtMs > next.Window.ToMs {
		t.Errorf("the revisit at %d reads the priors of %v", result.RevisitAtMs, members)
	}
}

func TestADamagedScorerStateIsAnError(t *testing.T) {
	in := crowd(10, 4, 11)
	scorerState := mustScore(t, in).ScorerState
	for cut := 1; cut < len(scorerState); cut++ {
		in.ScorerState = scorerState[:cut]
		if _, err := Window(in); !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("books cut to %d bytes gave %v", cut, err)
		}
	}
}

func TestTimelineMatchesItsNaiveTwin(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	anyPeriod := func() model.Period {
		from := testStartMs + random.Int64N(100)
		return model.Period{FromMs: from, ToMs: from + 1 + random.Int64N(50)}
	}
	for round := range 1000 {
		period, transfers := anyPeriod(), make([]transfer, random.IntN(20)+round/990*largeItems)
		var most, likely float64
		for i := range transfers {
			transfers[i] = transfer{Period: anyPeriod(), bytes: float64(random.IntN(1e9))}
			likely += transfers[i].bytes * transfers[i].share(period)
			if transfers[i].touches(period) {
				most += transfers[i].bytes
			}
		}
		line := newTimeline(transfers, testStartMs)
		if line.most(period) != most || math.Abs(line.likely(period)-likely) > 1 {
			t.Fatalf("%v in %v: at most %v and likely %v, want %v and %v", transfers, period, line.most(period), line.likely(period), most, likely)
		}
	}
}

func BenchmarkStorm(b *testing.B) {
	in := crowd(60_000, 24_000, 11)
	for b.Loop() {
		mustScore(b, in)
	}
}
