package balance

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestTimelineAgreesWithSummingEachTransfer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	period := func(lengthMin int64) model.Period {
		toMs := 1_800_000_000_000 + random.Int64N(100)
		return model.Period{FromMs: toMs - lengthMin - random.Int64N(50), ToMs: toMs}
	}
	for range 1000 {
		asked := period(1)
		var transfers []Transfer
		var most, likely float64
		for range random.IntN(20) {
			moved := Transfer{Period: period(0), Bytes: float64(random.IntN(1e9))}
			transfers, likely = append(transfers, moved), likely+moved.Within(asked)
			if moved.Touches(asked) {
				most += moved.Bytes
			}
		}
		if line := NewTimeline(transfers); line.Most(asked) != most || math.Abs(line.Likely(asked)-likely) > 1 {
			t.Fatalf("%v in %v: at most %v and likely %v, want %v and %v", transfers, asked, line.Most(asked), line.Likely(asked), most, likely)
		}
	}
}

func TestSentReadsStraddlingTransfers(t *testing.T) {
	half := Transfer{Period: model.Period{FromMs: 50, ToMs: 150}, Bytes: 100}
	for name, c := range map[string]struct {
		claimed, received float64
		up, down          []Transfer
		sent              float64
	}{
		"steady traffic":         {100, 50, nil, []Transfer{half}, 100},
		"a burst before the end": {100, 0, nil, []Transfer{half}, 100},
		"an inflated claim":      {1000, 50, nil, []Transfer{half}, 150},
		"another's late upload":  {100, 200, []Transfer{half}, nil, 100},
		"a download begun later": {100, 0, nil, []Transfer{{Period: model.Period{FromMs: 120, ToMs: 150}, Bytes: 100}}, 0},
	} {
		var up, down Straddle
		for _, moved := range c.up {
			up.Add(moved, 100, 0)
		}
		for _, moved := range c.down {
			down.Add(moved, 100, 10)
		}
		if got := Sent(c.claimed, c.received, &up, &down); math.Abs(got.Sent-c.sent) > 1e-9 {
			t.Errorf("%s: %+v, want %v sent", name, got, c.sent)
		}
	}
}

func TestHonestGapsAreADistribution(t *testing.T) {
	for _, gap := range []Gap{{Received: 1e9, Copy: 1e9}, {Bytes: 4e8, Received: 1e9, Excuse: 5e8, Timing: 1e7, Copy: 1e8}} {
		if total := gap.Near(0, 1e15); math.Abs(total-1) > 1e-3 {
			t.Errorf("%+v sums to %v", gap, total)
		}
	}
	bare, excused := Gap{Bytes: 4e8, Received: 1e9, Copy: 1e9}, Gap{Bytes: 4e8, Received: 1e9, Copy: 1e9, Excuse: 5e8}
	if excused.Near(4e8, 1e6) < 10*bare.Near(4e8, 1e6) || excused.Residual(0) > 2 || bare.Residual(0) < 40 {
		t.Errorf("an excuse takes the residual from %v to %v", bare.Residual(0), excused.Residual(0))
	}
}

func TestHistoryStaysShortAndLosesNothing(t *testing.T) {
	var h History
	for i := range int64(50) {
		h = h.Append(Bucket{Period: model.Period{FromMs: i, ToMs: i + 1}, Received: 3, Spare: 2, Excuse: 1}, 100)
	}
	h.Draw(7, 60)
	if sum := h.Since(0); len(h) > bucketsMax || sum.Received != 150 || sum.Spare != 93 || sum.Excuse != 0 || h.Since(49).Spare != 0 {
		t.Errorf("got %+v", h)
	}
}
