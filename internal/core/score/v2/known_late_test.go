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

// Seventeen honest seeders served a watch, and staff revoked its machine before their window was final.
func TestKnownBugARevokedWatchInACrowdPaysNobody(t *testing.T) {
	const seeders, each = evidence.TakersMax + 1, 8 << 20
	h := &history{size: 1 << 30}
	for member := model.MemberID(1); member <= seeders; member++ {
		h.claims = append(h.claims, evidence.Claim{Member: member, Period: during(0, 0), Uploaded: each, UpPercent: 100})
		h.reports = append(h.reports, evidence.Observation{
			Session: 1, Host: 7, Member: member, Period: during(0, 0), Received: each, Verified: each, TakeBytes: seeders * each,
		})
	}
	var owed int64
	for _, f := range h.follow(t, 1, func(_ int64, in *evidence.Inputs) { in.Policy.RevokedHosts = []model.HostID{7} }) {
		for _, host := range f.Hosts {
			owed += host.Denied
		}
	}
	knownbug.Expect(t, owed == each, "the first is owed %d MiB of %d", owed>>20, each>>20)
}
