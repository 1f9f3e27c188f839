package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Its leecher reported to the tracker from which the site moved, or to a cluster that was restored from an older backup.
func TestKnownBugUploadWhoseDownloadWasLostStaysHeld(t *testing.T) {
	h := &history{size: 1 << 30, claims: []evidence.Claim{{Member: 1, Period: during(0, 12), Uploaded: 1 << 30, UpPercent: 100}}}
	bytes, _ := paid(h.follow(t, 80, func(_ int64, in *evidence.Inputs) { in.Outages = []model.Period{during(0, 11)} }))
	knownbug.Expect(t, bytes == h.size, "%d MiB are backed", bytes>>20)
}
