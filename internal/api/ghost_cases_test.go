package api_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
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

func TestAGhostsCaseEndsOnceAnotherIsChargedForTheirGap(t *testing.T) {
	h := haunt(t)
	second := h.ghost
	second.Member, second.PeerID, second.Addr = 3, model.PeerID{3}, netip.MustParseAddrPort("10.0.0.3:1")
	h.offerPorts()
	canaries := h.start(second)
	h.calledAtMs = h.site.Engine.NowMs()
	h.pass(60_000)
	h.show(0, hauntedBytes)
	h.call("10.0.0.3", 0, hauntedBytes, canaries...)
	h.silent = true
	h.settle()
	h.wantGhostCases("before the charge", hauntedGhost, 3)
	h.charge()
	h.settle()
	h.wantGhostCases("after it", hauntedGhost)
}
