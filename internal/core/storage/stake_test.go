package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestSeedingTimeCanBeAddedLate(t *testing.T) {
	const intervalMs = 1000
	advanced := 0
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 2))
		var prompt, late Tally
		for atMs := int64(0); atMs < 40*intervalMs; atMs += intervalMs {
			waiting, verifiedMs := late.Stake(), prompt.VerifiedMs
			for range 1 + random.IntN(8) {
				hash, ms, secret := model.InfoHash{byte(random.IntN(5))}, 1+random.Int64N(1<<random.IntN(24)), random.Uint64()
				one := prompt.Stake()
				one.Seed(hash, ms, secret)
				prompt.Raise(&one)
				waiting.Seed(hash, ms, secret)
			}
			if late.Raise(&waiting); late != prompt {
				t.Fatalf("seed %d at %d:\n%+v, and not\n%+v", seed, atMs, late, prompt)
			}
			if prompt.VerifiedMs > verifiedMs {
				advanced++
			}
			draw, try := prompt.Draw(atMs, intervalMs, random.Uint64(), seed%2 == 0).Draw, Try{Result: GoodPiece}
			if random.IntN(5) == 0 {
				try.Result = Junk
			}
			prompt.Take(&draw, try, atMs, intervalMs)
			late = prompt
		}
	}
	if advanced < 100 {
		t.Errorf("seeding time was verified in advance only %d times", advanced)
	}
}
