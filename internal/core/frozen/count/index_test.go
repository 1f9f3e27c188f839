package count_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Two copies of a record take the same announces, through overflow, expiry and changes of hands.
func TestAnIndexChangesNoResult(t *testing.T) {
	random, policy := rand.New(rand.NewPCG(1, 2)), model.DefaultPolicy(60_000, 60_000)
	var plain, indexed count.Record
	sent, nowMs := []model.Announce{{Key: 1}}, int64(model.DayMs)
	plain.Begin(&sent[0], nowMs, &policy)
	indexed.Begin(&sent[0], nowMs, &policy)
	indexed.UseIndex(count.NewIndex(3))
	replays := 0
	for step := range 9000 {
		nowMs += random.Int64N(int64(step/7000)*400_000 + 10_000)
		a := sent[random.IntN(len(sent))]
		switch random.IntN(10) {
		case 0:
		case 1:
			a.Key = sent[random.IntN(len(sent))].Key
		default: // long entries, so that the history soon overflows
			a = model.Announce{Uploaded: int64(step)<<48 + random.Int64N(1<<50), Downloaded: random.Int64N(1 << 50), Left: random.Int64(), Key: a.Key}
			a.Key += random.Uint64N(4) / 3 * random.Uint64()
		}
		sent = append(sent, a)
		held, seen := indexed.Remembers(&a)
		if wantHeld, wantSeen := plain.Remembers(&a); held != wantHeld || seen != wantSeen {
			t.Fatalf("step %d: remembers %v and %v, want %v and %v", step, held, seen, wantHeld, wantSeen)
		}
		if seen {
			replays++
		}
		at := count.Arrival{NowMs: nowMs, HorizonAtMs: nowMs - policy.HorizonMs(), Policy: &policy}
		if step%50 == 0 {
			plain.Reassign(&a, nowMs, &policy)
			indexed.Reassign(&a, nowMs, &policy)
		} else if got, want := indexed.Observe(&a, &at), plain.Observe(&a, &at); got != want {
			t.Fatalf("step %d: counted %+v, want %+v", step, got, want)
		}
	}
	if replays < 500 || !bytes.Equal(indexed.Encode(), plain.Encode()) {
		t.Errorf("the records differ, or %d replays are too few", replays)
	}
}
