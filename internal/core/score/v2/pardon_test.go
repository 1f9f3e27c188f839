package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A pardon follows the first claim and another the last, and all downloads are reported at the end.
func TestClaimsOfSeveralPardonsAreNotReleasedAgain(t *testing.T) {
	for _, claims := range []int64{2, 4, 30} {
		h := &history{size: 1 << 30}
		for n := range claims {
			span := model.Period{FromMs: firstMs + 2*n*windowMs, ToMs: firstMs + 2*n*windowMs + 1000}
			h.claims = append(h.claims, evidence.Claim{Member: 1, Period: span, Uploaded: h.size, UpPercent: 100})
		}
		for n := range claims {
			span := model.Period{FromMs: firstMs, ToMs: firstMs + (2*claims+3)*windowMs}
			h.claims = append(h.claims, evidence.Claim{Member: model.MemberID(2 + n), Period: span, Downloaded: h.size, DownPercent: 100})
		}
		var released int64
		var result evidence.Result
		for n := range 2*claims + 8 {
			in := h.inputs(n, result.ScorerState)
			if n > 0 {
				in.Priors = []evidence.Prior{{Member: 1, ForgivenMs: firstMs}}
				if n >= 2*claims-1 {
					in.Priors[0].ForgivenMs += 2 * (claims - 1) * windowMs
				}
			}
			result = mustScore(t, in)
			for _, f := range result.Findings {
				released += f.Released
			}
		}
		if released != 0 {
			t.Errorf("of %d pardoned claims, %d MiB are released", claims, released>>20)
		}
	}
}
