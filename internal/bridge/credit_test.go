package bridge

import (
	"math/rand/v2"
	"testing"
)

// A member uploads a byte for each that it downloads, and every verdict takes the longest
// that it can. A cheat downloads as much, and its upload is never credited.
func TestAnHonestRatioNeverDipsAndNoDownloadWaitsForLong(t *testing.T) {
	const delay, steps = 10, 300
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		var honest, cheat account
		moved := make([]int64, 2*delay+1, steps) // running totals, after a quiet start
		for now := len(moved); now < steps; now++ {
			moved = append(moved, moved[now-1])
			if now < steps-3*delay && random.IntN(4) == 0 {
				moved[now] += random.Int64N(1000)
			}
			judged := moved[now-delay]
			honest.ledgerAwarded, honest.ledgerCharged, honest.pending = judged, moved[now], moved[now]-judged
			cheat.ledgerCharged, cheat.pending = moved[now], 1<<40
			honest.pay(int64(now), delay)
			cheat.pay(int64(now), delay)
			if honest.awarded < honest.charged {
				t.Fatalf("seed %d: at %d the site sees %d up and %d down", seed, now, honest.awarded, honest.charged)
			}
			if cheat.awarded != 0 || cheat.charged < moved[now-delay-delay/4] {
				t.Fatalf("seed %d: at %d the cheat has %d up and %d down", seed, now, cheat.awarded, cheat.charged)
			}
		}
		if total := moved[steps-1]; honest.awarded != total || honest.charged != total || cheat.charged != total {
			t.Fatalf("seed %d: of %d bytes the site ends with %+v and %+v", seed, total, honest, cheat)
		}
	}
}
