package proof_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestABriefRecordDecodesAsTheWholeOne(t *testing.T) {
	prefixes := []string{"-qB4520-", "-lt0D80-", "A2-1-36-", "-TR3000-", "-TR4060-", unmeasured}
	for seed := range uint64(6000) {
		random := rand.New(rand.NewPCG(seed, 11))
		rules := model.DefaultPolicy(intervalMs, []int64{30_000, intervalMs}[random.IntN(2)])
		a := announceOf(prefixes[random.IntN(len(prefixes))], model.EventStarted, 0)
		a.Key, a.URL, a.Left, a.PeerID[19] = random.Uint64()|1, random.Uint32(), random.Int64N(2)*random.Int64N(1<<36), byte(seed)
		plainStart := seed%2 == 0
		if !plainStart {
			upset(&a, []model.Announce{a}, random)
		}
		var r proof.Record
		for step := range 3 {
			r.Observe(&a, proof.Arrival{NowMs: epochMs + int64(step)*random.Int64N(intervalMs), Policy: &rules})
			c := codec.Encoder(nil)
			c.SetSparse()
			r.EncodeBriefly(&c)
			brief, whole := c.Buffer(), codec.Encoder(nil)
			whole.SetSparse()
			r.Code(&whole)
			head := codec.Decoder(brief)
			if head.SetSparse(); !bytes.Equal(canonical(brief), whole.Buffer()) || proof.ReadLatest(&head) != r.Latest() {
				t.Fatalf("seed %d: %x stands for %x, and not %x", seed, brief, canonical(brief), whole.Buffer())
			}
			if plainStart && step == 0 && len(brief) > 42 {
				t.Fatalf("seed %d: the start of %q takes %d bytes: %x", seed, a.PeerID[:8], len(brief), brief)
			}
			_, _, _, _, _ = observeStored(flipped(brief, random), &a, proof.Arrival{NowMs: epochMs, Policy: &rules}) // it must not panic
			upset(&a, []model.Announce{a}, random)
		}
	}
}
