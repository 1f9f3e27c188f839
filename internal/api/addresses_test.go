package api_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

func (s site) wantAddresses(id model.MemberID, want api.Addresses) {
	s.Helper()
	if got := call(s, api.GetEvidence, api.MemberRef{ID: id}).Addresses; got != want {
		s.Errorf("member %d has %+v, want %+v", id, got, want)
	}
}

func TestTheSiteGivesAndTakesBackItsWordOnAnAddress(t *testing.T) {
	s := start(t)
	s.want("PUT /v1/members/1/addresses/::ffff:192.0.2.1", "", 200, `"ok":true`)
	s.want("PUT /v1/members/1/addresses/2001:DB8::1", "", 200, "")
	s.want("PUT /v1/members/1/addresses/2001:db8:0::1", "", 200, "")
	s.trade()
	s.wantAddresses(1, api.Addresses{Confirmed: 2, InUseConfirmed: true, OneEndpoint: true})
	s.wantAddresses(2, api.Addresses{OneEndpoint: true})
	s.want("DELETE /v1/members/1/addresses/192.0.2.1", "", 200, "")
	s.wantAddresses(1, api.Addresses{Confirmed: 1, OneEndpoint: true})
	s.want("DELETE /v1/members/1/addresses", "", 200, "")
	s.wantAddresses(1, api.Addresses{OneEndpoint: true})

	for _, ip := range []string{"192.0.2", "192.0.2.1:80", "192.0.2.0%2F24", "0.0.0.0", "::", "fe80::1%25eth0", "example.org"} {
		s.want("PUT /v1/members/1/addresses/"+ip, "", 400, "ip: must be one")
	}
	s.want("PUT /v1/members/3/addresses/192.0.2.1", "", 404, "unknown member")

	_, log := s.send(apitest.Token, "GET /v1/audit-log", "")
	if strings.Count(log, "/v1/members/1/addresses/(hidden)") != 4 || strings.Contains(log, "192.0.2") || strings.Contains(strings.ToLower(log), "2001:db8") {
		t.Errorf("the audit log: %s", log)
	}
}

func TestAddressesAreConfirmedInBulk(t *testing.T) {
	s := start(t)
	addresses := []client.MemberAddress{{Member: 1, IP: netip.IPv4Unspecified()}, {Member: 1, IP: netip.MustParseAddr("192.0.2.1")}}
	for n := range client.AddressesMax {
		addresses = append(addresses, client.MemberAddress{Member: model.MemberID(2 + n), IP: netip.MustParseAddr("2001:db8:1111:2222:3333:4444:5555:6666")})
	}
	for range 2 {
		if skipped, err := s.Client.ConfirmAddresses(t.Context(), addresses); err != nil || skipped != client.AddressesMax {
			t.Fatalf("%d were skipped: %v", skipped, err)
		}
	}
	s.trade()
	s.wantAddresses(1, api.Addresses{Confirmed: 1, InUseConfirmed: true, OneEndpoint: true})
	s.wantAddresses(2, api.Addresses{Confirmed: 1, OneEndpoint: true})
	s.want("POST /v1/member-addresses", `{"addresses":[{"member":1}]}`, 400, "item 1 needs")
	s.want("POST /v1/member-addresses", `{"addresses":[{"member":1,"ip":"192.0.2"}]}`, 400, "addresses")
	s.want("POST /v1/member-addresses", `{"addresses":[]}`, 200, `"skipped":0`)
	if _, log := s.send(apitest.Token, "GET /v1/audit-log", ""); !strings.Contains(log, "addresses.confirm") || strings.Contains(log, "192.0.2") {
		t.Errorf("the audit log: %s", log)
	}
}

func TestAnErasureThatWasCutShortStillErasesTheAddresses(t *testing.T) {
	s := start(t)
	s.trade()
	s.want("PUT /v1/members/1/addresses/192.0.2.1", "", 200, "")
	s.want("PUT /v1/members/2/addresses/192.0.2.2", "", 200, "")
	s.want("DELETE /v1/members/2", "", 200, "")
	s.wantAddresses(2, api.Addresses{})
	s.want("PUT /v1/members/2/addresses/192.0.2.2", "", 409, "erased")

	s.Down.Store(new(backtest.Layout.MemberGroup(1)))
	s.want("DELETE /v1/members/1", "", 503, "")
	s.Down.Store(nil)
	if err := s.Service.Round(); err != nil {
		t.Fatal(err)
	}
	s.wantAddresses(1, api.Addresses{})
}

func TestAddressesWaitForLevel4(t *testing.T) {
	s := site{apitest.StartUnder(t, model.ThirdLevelPolicy), t}
	s.want("POST /v1/import", memberLine(1), 200, "")
	s.want("PUT /v1/members/1/addresses/192.0.2.1", "", 409, "feature level 4")
	s.wantAddresses(1, api.Addresses{})
	s.want("DELETE /v1/members/1", "", 200, "")
}
