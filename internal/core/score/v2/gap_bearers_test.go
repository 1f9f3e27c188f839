package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Both uploaders have good records, and the first claims a twentieth more than the books have room for.
func TestAMemberWithMuchHeldBearsAGapOnlyAcrossAnOutage(t *testing.T) {
	const size = 1 << 30
	percent := func(muchHeld model.MemberID, outages ...model.Period) int64 {
		h := &history{size: size, claims: []evidence.Claim{
			{Member: 1, Period: during(0, 1), Uploaded: size / 20, UpPercent: 100},
			{Member: 2, Period: during(0, 1), Uploaded: size, UpPercent: 100},
			{Member: 3, Period: during(0, 1), Downloaded: size, LeftBefore: size, DownPercent: 100},
		}}
		bytes, _ := paid(h.follow(t, 80, func(_ int64, in *evidence.Inputs) {
			in.Outages = outages
			for i := range in.Priors {
				in.Priors[i].MuchHeld = in.Priors[i].Member == muchHeld
				for level := range in.Priors[i].MemberBelief.Final {
					in.Priors[i].MemberBelief.Final[level] = -5 * exact.One
				}
			}
		}))
		return 100 * bytes / (size / 20)
	}
	if usual, other, own := percent(1), percent(2, during(0, 1)), percent(1, during(0, 1)); usual < 30 || other < 99 || own > 0 {
		t.Errorf("it is paid %d%% without an outage, %d%% if the other has much held, and %d%% if it has", usual, other, own)
	}
}
