package api_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

func (h *haunted) wantGhostCases(when string, want ...model.MemberID) {
	h.Helper()
	var members []model.MemberID
	for _, k := range apitest.Call(h, h.site, api.ListCases, api.CaseListing{}).Cases {
		if slices.Contains(k.Concerns, ledger.ConcernHiddenDownload) {
			members = append(members, k.Members...)
		}
	}
	if slices.Sort(members); !slices.Equal(members, want) {
		h.Errorf("%s, members %v have a case, and not %v", when, members, want)
	}
}

func TestAGhostsCaseEndsOnceItHasReportedEverything(t *testing.T) {
	h := haunt(t)
	h.show(0, hauntedBytes)
	h.silent = true
	h.settle()
	h.wantGhostCases("while it is silent", hauntedGhost)
	h.ghost.Downloaded, h.ghost.Left, h.silent = hauntedBytes, 0, false
	h.settle()
	h.wantGhostCases("once it has reported")
	site{h.site, t}.want("POST /v1/members/2/ban", `{"reason":"r","on_judgment":true}`, 409, "")
}

func TestAGhostsCaseOutlastsASplitThatComesToLightDuringARound(t *testing.T) {
	h := haunt(t)
	h.show(0, hauntedBytes)
	h.settle()
	engine := h.site.Engine
	known := engine.Layout()
	for engine.Layout().TorrentGroup(hauntedHash) == known.TorrentGroup(hauntedHash) {
		h.check(engine.Split())
	}
	lagging := func() (layout fsm.Layout) {
		layout, known = known, engine.Layout()
		return layout
	}
	h.check(pipeline.SpreadGhosts(h.site.Service.Cluster, nil, lagging, new(engine.Directory().Policy())))
	h.wantGhostCases("after that round", hauntedGhost)
}

// hideTwoCopies has the leecher and a second one, which it returns, each hide a copy.
func (h *haunted) hideTwoCopies() model.Announce {
	second := h.ghost
	second.Member, second.PeerID, second.Addr = 3, model.PeerID{3}, netip.MustParseAddrPort("10.0.0.3:1")
	h.offerPorts()
	canaries := h.start(second)
	h.calledAtMs = h.site.Engine.NowMs()
	h.pass(60_000)
	h.show(0, hauntedBytes)
	h.call("10.0.0.3", 0, hauntedBytes, canaries...)
	return second
}

func TestAGhostsCaseEndsOnceAnotherIsChargedForTheirGap(t *testing.T) {
	h := haunt(t)
	h.hideTwoCopies()
	h.silent = true
	h.settle()
	h.wantGhostCases("before the charge", hauntedGhost, 3)
	h.charge()
	h.settle()
	h.wantGhostCases("after it", hauntedGhost)
}

func TestAHiddenDownloadShowsWhatItCost(t *testing.T) {
	for _, percent := range []int64{0, 50, 200} {
		s := site{apitest.Start(t), t}
		s.want("PATCH /v1/settings", fmt.Sprintf(`{"down_percent":%d}`, percent), 200, "")
		h := hauntSite(t, s.Site)
		h.show(0, hauntedBytes)
		if k, _ := h.settle(); k.OpenCost != hauntedBytes*percent/100 {
			t.Errorf("at %d%% the open case is %+v", percent, k)
		}
		h.charge(hauntedBytes / 4)
		h.settle()
		s.want("PATCH /v1/settings", fmt.Sprintf(`{"down_percent":%d}`, percent/2), 200, "") // which the rest gets
		h.charge()
		if k, _ := h.settle(); k.Charged != hauntedBytes || k.Cost != h.totals(hauntedGhost).Charged || k.Cost != hauntedBytes*percent*5/800 {
			t.Errorf("at %d%% the member has paid %d for %+v", percent, h.totals(hauntedGhost).Charged, k)
		}
	}
}

func TestTheOrdersAndCancellationsOfAChargeAddUp(t *testing.T) {
	h := haunt(t)
	h.show(0, hauntedBytes)
	h.settle()
	decision := api.HiddenDecision{MemberRef: api.MemberRef{ID: hauntedGhost}, Torrents: []model.InfoHash{hauntedHash}, Reason: "r"}
	for _, step := range []struct{ upTo, adds int64 }{{hauntedBytes / 4, hauntedBytes / 4}, {hauntedBytes, hauntedBytes * 3 / 4}} {
		decision.UpTo = []int64{step.upTo}
		if list := apitest.Call(t, h.site, api.ChargeHiddenDownloads, decision); list.Ordered != step.adds || list.Downloads[0].OrderedBytes != step.upTo {
			t.Errorf("an order of up to %d is answered %+v", step.upTo, list)
		}
	}
	if list := apitest.Call(t, h.site, api.DismissHiddenDownloads, decision); list.Cancelled != hauntedBytes {
		t.Errorf("the dismissal is answered %+v", list)
	}
	site{h.site, t}.want("GET /v1/audit-log", "", 200, fmt.Sprintf(`cancelled_bytes\":%d`, hauntedBytes))
	_, charged := h.settle()
	var request api.MemberListing
	request.ID = hauntedGhost
	var record []string
	for _, entry := range apitest.Call(t, h.site, api.ExportMember, request).Entries {
		record = append(record, fmt.Sprint(entry.Cause, " ", entry.Ordered>>20))
	}
	if want := []string{"charge_order 256", "charge_order 768", "charge_cancelled -1024"}; charged != 0 || !slices.Equal(record, want) {
		t.Errorf("%d bytes are charged, and the record is %q", charged, record)
	}
}
