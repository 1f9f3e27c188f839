package console_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAModeratorSeesWhichRevocationLiftedABanLongAgo(t *testing.T) {
	b, site := startSignedIn(t, 1)
	member := api.MemberRef{ID: 1}
	for range 4 {
		apitest.Call(t, site, api.AddHost, api.NewHost{Name: "rented"})
	}
	site.Inflate(t, 1, true)
	apitest.Call(t, site, api.Ban, api.BanDecision{Decision: api.Decision{MemberRef: member, Reason: "Convicted"}})
	var lifting string
	for i, reason := range []string{"It was stolen", "It lied", "It was sold", "It was hacked"} {
		apitest.Call(t, site, api.RevokeHost, api.HostRevocation{HostRef: api.HostRef{ID: model.HostID(1 + i)}, Reason: reason})
		site.VoidRevoked(t)
		if lifting == "" && !apitest.Call(t, site, api.GetMember, member).Banned {
			lifting = reason
		}
	}
	site.ClaimUnbacked(t, 1, 2100)
	b.signIn(addStaff(t, site, "moderator"))
	b.want(b.open("/console/members/1", nil), 200, "rented, was revoked: "+lifting+"</p>")
}
