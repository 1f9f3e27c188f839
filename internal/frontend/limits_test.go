package frontend

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/limit"
)

func TestAMemberOverItsRateReachesNoShardExceptToStop(t *testing.T) {
	f := start(t)
	// A flood dated an hour ahead leaves no token to come back during the test.
	ahead := time.Now().Add(time.Hour)
	for range limit.AnnounceBurst + limit.ReservePerTorrent {
		f.server.limits.Announce(&model.Announce{Member: 1, InfoHash: model.InfoHash([]byte(hashA))}, ahead)
	}
	f.expect(announce, 503, "too many requests with this passkey, try again", "8:intervali")
	if n := f.submitted.Load(); n != 0 {
		t.Fatalf("%d were submitted", n)
	}
	f.expect(announce+"&event=stopped", 200, "d8:complete")

	scrape := "/scrape/" + passkey + "?info_hash=" + hashA
	f.expect(scrape, 200, "d5:files")
	f.server.limits.Scrape(1, limit.ScrapedBurst, ahead)
	f.expect(scrape, 503, "too many requests")
	f.expect(strings.Replace(scrape, "0123", "ffff", 1), 200, "this passkey is not valid")
}
