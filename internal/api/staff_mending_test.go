package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/reprice"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The first period covers a rightful promotion around the blunder, and so cancels that too.
func TestARepricingThatWasTooWideCanBeNarrowed(t *testing.T) {
	promote := func(s site, route string) (wide, blunder reprice.RepricingRequest) {
		s.wait(1)
		from := s.clock()
		s.wait(1)
		s.want("PATCH /v1/settings", `{"up_percent":200}`, 200, "")
		blunder = s.tradeThrough(1, route, `{"up_percent":1000}`)
		s.want("PATCH /v1/settings", `{"up_percent":100}`, 200, "")
		s.wait(1)
		wide = reprice.RepricingRequest{Reason: "a blunder"}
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
	if got != want || err != nil {
		t.Errorf("the site shows %v for %v, and the right period gives %v", got, want, err)
	}
	if again := call(s, api.Reprice, period); again.Members != 0 || len(again.Cancelled) != 1 {
		t.Errorf("a repeat gives %+v", again)
	}
	call(s, api.Reprice, wide)
	if call(s, api.Reprice, period); s.siteFigures() != want {
		t.Errorf("after both again, the site shows %v for %v", s.siteFigures(), want)
	}
}

// Two leechers each hide a copy, and the seeder claims only one.
func TestTwoGhostsShareOneGap(t *testing.T) {
	h := haunt(t)
	second := h.hideTwoCopies()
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
	if ordered != hauntedBytes || charged != hauntedBytes {
		t.Errorf("charges of %d MiB were confirmed, and %d were made", ordered>>20, charged>>20)
	}
}

func TestAChargeIsInTheMembersRecord(t *testing.T) {
	h := haunt(t)
	h.show(0, hauntedBytes)
	h.charge()
	if _, downloaded := h.settle(); downloaded != hauntedBytes {
		t.Fatalf("charged %d", downloaded)
	}
	var request api.MemberListing
	request.ID = hauntedGhost
	entries := apitest.Call(t, h.site, api.ExportMember, request).Entries
	if len(entries) != 1 || entries[0].Ordered != hauntedBytes {
		t.Errorf("the export's entries are %+v", entries)
	}
	if replay := apitest.Call(t, h.site, api.ReplayMember, request.MemberRef); replay.Differences != 0 {
		t.Errorf("the replay gives %+v", replay)
	}
}
