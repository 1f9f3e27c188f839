package api_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The first leecher has crashed. The second starts after the first claim, in the same window.
func TestAPardonLeavesTheNextDownloadToTheNextClaim(t *testing.T) {
	h := haunt(t)
	startMs := h.site.Engine.NowMs() / apitest.IntervalMs * apitest.IntervalMs
	at := func(tenths int64, a model.Announce, event model.Event) {
		h.check(h.site.Engine.Advance(startMs + tenths*apitest.IntervalMs/10))
		h.announce(a, event)
	}
	second := h.ghost
	second.Member, second.Addr = 3, netip.MustParseAddrPort("10.0.0.3:1")
	at(11, h.seeder, model.EventNone)
	at(16, second, model.EventStarted)
	at(21, h.seeder, model.EventNone)
	second.Downloaded, second.Left, h.seeder.Uploaded = hauntedBytes, 0, 2*hauntedBytes
	at(31, second, model.EventStopped)
	at(31, h.seeder, model.EventNone)
	at(41, h.seeder, model.EventNone)
	pardoned := apitest.Call(t, h.site, api.Pardon, api.Decision{MemberRef: api.MemberRef{ID: hauntedSeeder}, Reason: "Its leecher crashed."})
	h.silent = true
	if h.settle(); pardoned.Credited != hauntedBytes || h.totals(hauntedSeeder).Credited != 2*hauntedBytes {
		t.Errorf("the pardon paid %d, and the seeder has %+v", pardoned.Credited, h.totals(hauntedSeeder))
	}
}
