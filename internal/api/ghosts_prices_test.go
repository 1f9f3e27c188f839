package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/knownbug"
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
func TestKnownBugARepricingDatesAHiddenDownloadByItsCharge(t *testing.T) {
	h := haunt(t)
	s := site{h.site, t}
	h.show(0, hauntedBytes)
	h.silent = true
	s.want("PATCH /v1/settings", `{"down_percent":0,"transfer_feed":true}`, 200, "")
	h.settle()
	period := api.RepricingRequest{From: s.clock(), Reason: "a blunder"}
	s.want("PATCH /v1/settings", `{"down_percent":100}`, 200, "")
	h.charge()
	h.settle()
	s.want("PATCH /v1/settings", `{"down_percent":0}`, 200, "")
	h.pass(1000)
	period.To = s.clock()
	refund := call(s, api.Reprice, period).DownloadRemoved
	knownbug.Expect(t, refund, knownbug.Bound[int64]{Right: 0, Worst: hauntedBytes}, "%d bytes of a true charge are refunded", refund)
}
