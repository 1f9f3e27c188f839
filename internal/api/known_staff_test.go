package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugRepricedUploadThatWasWithheldIsPaidAtTheWrongPrice(t *testing.T) {
	s, twin := start(t), start(t)
	twin.tradeThrough(1000, "", "")
	call(s, api.Reprice, s.tradeThrough(1000, "PATCH /v1/settings", `{"up_percent":1000}`))
	for _, each := range []site{s, twin} {
		each.want("POST /v1/members/1/pardon", `{"reason":"appeal"}`, 200, "")
	}
	extra := (s.siteFigures()[0][0] - twin.siteFigures()[0][0]) >> 20
	knownbug.Expect(t, extra, knownbug.Bound[int64]{Right: 0, Worst: 13_500}, "the pardon pays %d MiB too much", extra)
}
