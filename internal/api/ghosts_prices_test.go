package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/reprice"
)

func TestAChargeLeavesOutASurchargeThatHasEnded(t *testing.T) {
	for today, copies := range map[string]int64{`{"down_percent":300}`: 3, `{"down_percent":100}`: 1, `{"down_percent":0}`: 1} {
		s := site{apitest.Start(t), t}
		s.want("PATCH /v1/settings", `{"down_percent":300}`, 200, "")
		h := hauntSite(t, s.Site)
		h.show(0, hauntedBytes)
		h.silent = true
		s.want("PATCH /v1/settings", today, 200, "")
		h.charge()
		if h.settle(); h.totals(hauntedGhost).Charged != copies*hauntedBytes {
			t.Errorf("with %s, one copy costs %d bytes", today, h.totals(hauntedGhost).Charged)
		}
	}
}

// The download had the plain price. Staff charge it while a later freeleech is off by mistake.
func TestARepricingLeavesATrueChargeThatWasMadeDuringItsBlunder(t *testing.T) {
	h := haunt(t)
	s := site{h.site, t}
	h.show(0, hauntedBytes)
	h.silent = true
	s.want("PATCH /v1/settings", `{"down_percent":0,"transfer_feed":true}`, 200, "")
	h.settle()
	period := reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
	s.want("PATCH /v1/settings", `{"down_percent":100}`, 200, "")
	h.charge()
	h.settle()
	s.want("PATCH /v1/settings", `{"down_percent":0}`, 200, "")
	h.pass(1000)
	period.To = s.clock()
	if refund, charged := call(s, api.Reprice, period).DownloadRemoved, h.totals(hauntedGhost).Charged; refund != 0 || charged != hauntedBytes {
		t.Errorf("%d bytes of a true charge of %d are refunded", refund, charged)
	}
}

// hideADownloadInABlunder has a ghost download while the full price stands, by mistake, in place of the site's settings.
func hideADownloadInABlunder(t *testing.T, settings string) (site, *haunted, reprice.RepricingRequest) {
	s := site{apitest.Start(t), t}
	s.want("PATCH /v1/settings", settings, 200, "")
	s.wait(4)
	period := reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
	s.want("PATCH /v1/settings", `{"down_percent":100}`, 200, "")
	h := hauntSite(t, s.Site)
	h.show(0, hauntedBytes)
	h.silent = true
	s.want("PATCH /v1/settings", settings, 200, "")
	h.pass(1000)
	period.To = s.clock()
	return s, h, period
}

func TestARepricingRefundsALateChargeOfADownloadThatRanDuringItsBlunder(t *testing.T) {
	s, h, period := hideADownloadInABlunder(t, `{"down_percent":0,"transfer_feed":true}`)
	h.charge()
	h.settle()
	if refund := call(s, api.Reprice, period).DownloadRemoved; refund != hauntedBytes {
		t.Errorf("%d of %d bytes are refunded", refund, h.totals(hauntedGhost).Charged)
	}
}

func TestAHiddenDownloadThatIsChargedAfterItsRepricingIsRefundedUnasked(t *testing.T) {
	s, h, period := hideADownloadInABlunder(t, `{"down_percent":50}`)
	call(s, api.Reprice, period)
	h.charge()
	h.settle()
	if err := s.Service.Round(); err != nil {
		t.Fatal(err)
	}
	if ghost := h.totals(hauntedGhost); ghost.Charged != hauntedBytes || ghost.DownloadRemoved != hauntedBytes/2 {
		t.Errorf("%d of %d bytes are refunded", ghost.DownloadRemoved, ghost.Charged)
	}
}
