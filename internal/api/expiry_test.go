package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestATokenExpires(t *testing.T) {
	s := start(t)
	issued := call(s, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: "site"}, Scopes: []string{"read", "metrics"}, Expiry: api.Expiry{ExpiresIn: "1d"}})
	restored := directory.New(model.Policy{}, nil)
	if err := restored.Restore(s.Engine.Directory().Snapshot(nil)); err != nil {
		t.Fatal(err)
	}
	if kept := restored.Credentials(directory.HolderSite)[0].ExpiresAtMs; kept != issued.ExpiresAtMs || kept != s.Engine.NowMs()+model.DayMs {
		t.Errorf("it expires at %d, and after a restart at %d", issued.ExpiresAtMs, kept)
	}
	s.wait(47)
	s.wantAs(issued.Token, "GET /v1/members/1", "", 200, "")
	s.wait(1)
	for _, route := range []string{"GET /v1/members/1", "GET /v1/policy", "GET /metrics"} {
		s.wantAs(issued.Token, route, "", 401, "expired at 2027-01-16T08:00:00Z")
	}
	for _, bad := range []string{"0s", "-1h", "90", "d", "99999d", "1h1d"} {
		s.want("PUT /v1/staff/ada", `{"role":"viewer","expires_in":"`+bad+`"}`, 400, "expires_in")
	}
}

func TestOnlyTheOperatorRotatesItsToken(t *testing.T) {
	s := start(t)
	admin := call(s, api.PutStaff, api.StaffAccount{NameRef: api.NameRef{Name: "ada"}, Role: "admin"})
	s.wantAs(admin.Token, "POST /v1/operator-token/rotation", "", 409, "operator's token")
	next := call(s, api.RotateOperatorToken, api.Rotation{Overlap: "1h"})
	s.wantAs(next.Token, "GET /v1/staff", "", 200, "ada")
	s.wantAs(next.Token, "DELETE /v1/operator-token/rotation", "", 409, "node 1")
	s.wait(2)
	s.wantAs(next.Token, "GET /v1/staff", "", 401, "expired")
	for _, route := range []string{"GET /v1/staff", "GET /v1/members/1", "POST /v1/cluster/vouch"} {
		s.want(route, "", 401, "must restart with the operator's new token")
	}
	s.wantAs(admin.Token, "DELETE /v1/operator-token/rotation?abandon", "", 409, "ended for good")
	s.wantAs(admin.Token, "GET /v1/cluster", "", 200, "Restart node 1")
}

func TestAReplacedOperatorTokenReadsNoMember(t *testing.T) {
	s := start(t)
	s.Service.AdmitOperator = func(bool) error { return api.ErrUnknownToken }
	s.want("GET /v1/members/1", "", 401, "token")
}

func startInAnEarlierReleasesRotation(t *testing.T) site {
	s := site{apitest.StartUnder(t, model.FifthLevelPolicy), t}
	s.want("POST /v1/import", memberLine(1), 200, "")
	if err := directory.PutExpiring.Do(s.Service.Cluster, directory.Act{ID: 1}, &directory.Expiring{LifetimeMs: 1000, Credentials: []directory.Credential{
		{Holder: directory.HolderOperator, Name: "new", Hash: directory.HashSecret("forgotten")},
		{Holder: directory.HolderOperator, Name: "old", Hash: directory.HashSecret(s.Service.OperatorToken)},
	}}); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestARotationThatOutlastsAnUpgradeEndsTheOldToken(t *testing.T) {
	s := startInAnEarlierReleasesRotation(t)
	if err := s.Service.Round(); err != nil {
		t.Fatal(err)
	}
	s.want("GET /v1/members/1", "", 200, "")
	s.wait(1)
	s.want("GET /v1/members/1", "", 401, "must restart with the operator's new token")
}

func TestARotationThatLapsedUnderAnEarlierReleaseEndsItsOldTokenAtTheSwitch(t *testing.T) {
	for _, abandoned := range []bool{false, true} {
		s := startInAnEarlierReleasesRotation(t)
		round := func() {
			if err := s.Service.Round(); err != nil {
				t.Fatal(err)
			}
		}
		s.wait(1)
		round()
		s.want("GET /v1/cluster", "", 200, "which ends at feature level 6")
		s.want("DELETE /v1/operator-token/rotation", "", 409, "the old token still works")
		if abandoned {
			s.want("DELETE /v1/operator-token/rotation?abandon", "", 200, "")
		}
		if err := s.Service.RaiseLevel(model.Level6); err != nil {
			t.Fatal(err)
		}
		if round(); abandoned {
			s.want("GET /v1/cluster", "", 200, `"repairs":[]`)
			continue
		}
		s.want("GET /v1/members/1", "", 401, "must restart with the operator's new token")

		// An operator that has lost the rotation's token restarts the nodes with any other.
		config := s.Service.Config
		config.OperatorToken = "another token"
		*s.Service = *api.New(config)
		s.wantAs(config.OperatorToken, "GET /v1/cluster", "", 200, `"repairs":[]`)
		s.want("GET /v1/members/1", "", 401, "")
		s.wantAs(config.OperatorToken, "DELETE /v1/operator-token/rotation", "", 200, "")
	}
}
