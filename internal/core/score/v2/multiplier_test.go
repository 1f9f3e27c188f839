package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAFractionalMultiplierWeighsUploadExactly(t *testing.T) {
	for _, millionths := range []int64{5000, 125_000, 1000 * model.Million} {
		h, span := &history{size: 1 << 30}, model.Period{FromMs: firstMs, ToMs: firstMs + windowMs/2}
		h.claims = []evidence.Claim{{Member: 1, Period: span, Uploaded: 8 * model.Million, UpPercent: model.PercentOf(millionths)}}
		if got := mustScore(t, h.inputs(0, nil)).Findings[0].Weighted; got != 8*millionths {
			t.Errorf("at %d millionths the claim weighs %d", millionths, got)
		}
	}
}
