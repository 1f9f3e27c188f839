package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Past six periods that hold bytes, neighbours merge, and the backing goes first to what a pardon has paid.
func TestKnownBugLateBackingGoesToAPardonedClaimInTheSamePeriod(t *testing.T) {
	h := &history{size: 1 << 30}
	h.claims = []evidence.Claim{
		{Member: 1, Period: during(0, 0), Uploaded: h.size, UpPercent: 100},
		{Member: 1, Period: during(4, 4), Uploaded: h.size, UpPercent: 100},
		{Member: 2, Period: during(3, 50), Downloaded: h.size, LeftBefore: h.size, DownPercent: 100},
	}
	for n := int64(6); n < 45; n += 3 {
		h.claims = append(h.claims, evidence.Claim{Member: 3, Period: during(n, n), Uploaded: 1 << 20, UpPercent: 100})
	}
	bytes, _ := paid(h.follow(t, 120, func(n int64, in *evidence.Inputs) {
		if n >= 3 {
			editPrior(in, 1, func(p *evidence.Prior) { p.ForgivenMs = firstMs + windowMs })
		}
	}))
	knownbug.Expect(t, bytes == h.size, "%d MiB of the claim after the pardon are backed", bytes>>20)
}

// Its leecher reported to the tracker from which the site moved, or to a cluster that was restored from an older backup.
func TestKnownBugUploadWhoseDownloadWasLostStaysHeld(t *testing.T) {
	h := &history{size: 1 << 30, claims: []evidence.Claim{{Member: 1, Period: during(0, 12), Uploaded: 1 << 30, UpPercent: 100}}}
	bytes, _ := paid(h.follow(t, 80, func(_ int64, in *evidence.Inputs) { in.Outages = []model.Period{during(0, 11)} }))
	knownbug.Expect(t, bytes == h.size, "%d MiB are backed", bytes>>20)
}
