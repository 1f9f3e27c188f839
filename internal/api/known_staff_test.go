package api_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The first period covers a rightful promotion around the blunder, and so cancels that too.
func TestKnownBugARepricingThatWasTooWideCannotBeNarrowed(t *testing.T) {
	promote := func(s site, route string) (wide, blunder api.RepricingRequest) {
		s.wait(1)
		from := s.clock()
		s.wait(1)
		s.want("PATCH /v1/settings", `{"up_percent":200}`, 200, "")
		blunder = s.tradeThrough(1, route, `{"up_percent":1000}`)
		s.want("PATCH /v1/settings", `{"up_percent":100}`, 200, "")
		s.wait(1)
		wide = api.RepricingRequest{Reason: "a blunder"}
		wide.From, wide.To = from, s.clock()
		s.wait(8)
		return wide, blunder
	}
	s, twin := start(t), start(t)
	promote(twin, "")
	wide, period := promote(s, "PATCH /v1/torrents/"+hash.String())
	call(s, api.Reprice, wide)
	_, err := api.Reprice.Call(t.Context(), s.Client, &period)
	got, want := s.siteFigures(), twin.siteFigures()
	knownbug.ExpectUnsized(t, got == want, "the site shows %v for %v, and the right period gives %v", got, want, err)
}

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

// Two leechers each hide a copy, and the seeder claims only one.
func TestKnownBugTwoGhostsAreEachShownTheWholeGap(t *testing.T) {
	h := haunt(t)
	second := h.ghost
	second.Member, second.PeerID, second.Addr = 3, model.PeerID{3}, netip.MustParseAddrPort("10.0.0.3:1")
	h.offerPorts()
	canaries := h.start(second)
	h.calledAtMs = h.site.Engine.NowMs()
	h.pass(60_000)
	h.show(0, hauntedBytes)
	h.call("10.0.0.3", 0, hauntedBytes, canaries...)
	h.settle()
	var ordered int64
	for _, id := range []model.MemberID{hauntedGhost, second.Member} {
		ref := api.MemberRef{ID: id}
		for _, k := range apitest.Call(t, h.site, api.HiddenDownloads, ref).Downloads {
			decision := api.HiddenDecision{MemberRef: ref, Torrents: []model.InfoHash{hauntedHash}, Reason: "no web seed"}
			if _, err := api.ChargeHiddenDownloads.Call(t.Context(), h.site.Client, &decision); err == nil {
				ordered += k.Open
			}
		}
	}
	_, charged := h.settle()
	charged += h.totals(second.Member).Downloaded
	knownbug.Expect(t, ordered-charged, knownbug.Bound[int64]{Right: 0, Worst: hauntedBytes}, "charges of %d MiB were confirmed, and %d were made", ordered>>20, charged>>20)
}

func TestKnownBugAChargeIsMissingFromTheMembersRecord(t *testing.T) {
	h := haunt(t)
	h.show(0, hauntedBytes)
	h.charge()
	if _, downloaded := h.settle(); downloaded != hauntedBytes {
		t.Fatalf("charged %d", downloaded)
	}
	var request api.MemberListing
	request.ID = hauntedGhost
	entries := apitest.Call(t, h.site, api.ExportMember, request).Entries
	knownbug.ExpectUnsized(t, len(entries) > 0, "the export's entries are %+v", entries)
}
