package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestTheReportAgreesWithTheLedgerOnTheStageInForce(t *testing.T) {
	t.Parallel()
	holding, _ := apitest.StartAfterUnder(t, func(windowMs, intervalMs int64) model.Policy {
		policy := model.DefaultPolicy(windowMs, intervalMs)
		policy.Enforcement = model.EnforceHold
		return policy
	}, "fakers+ring-everywhere", 200, 12*apitest.IntervalMs)
	r := apitest.Call(t, holding, api.GetReport, api.None{}).Report
	var withheld int64
	for _, m := range apitest.Call(t, holding, api.ListMembers, api.Listing{}).Members {
		totals := apitest.Call(t, holding, api.GetMember, api.MemberRef{ID: m.ID})
		withheld += totals.Held - totals.Pending + totals.Forfeited
	}
	if r.Stages[1].Withheld != withheld || withheld == 0 {
		t.Errorf("the ledger withholds %d, and the report says %+v", withheld, r.Stages)
	}
}

func TestASiteChoosesTheEnforcementOnlyBeforeAnyBytesAreCounted(t *testing.T) {
	s := start(t)
	token := call(s, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: "site"}, Scopes: []string{"read", "manage"}}).Token
	s.wantAs(token, "PATCH /v1/settings", `{"enforcement":"strict"}`, 400, "must be observe, hold or convict")
	s.wantAs(token, "PATCH /v1/settings", `{"enforcement":"hold"}`, 200, `"enforcement":"hold"`)
	s.trade()
	s.wantAs(token, "PATCH /v1/settings", `{"moving_in":true,"loading":true,"earlier_totals_applied":true}`, 200, "")
	s.wantAs(token, "PATCH /v1/settings", `{"enforcement":"observe"}`, 403, "only an admin")
	s.want("PATCH /v1/settings", `{"enforcement":"observe"}`, 200, `"enforcement":"observe"`)
}

func TestABridgesWarningEndsUnlessItIsRepeated(t *testing.T) {
	s := start(t)
	s.want("POST /v1/bridge-note", `{"lasts_ms":-1}`, 400, "lasts_ms")
	s.want("POST /v1/bridge-note", `{"lasts_ms":60000,"warnings":["No calls."]}`, 200, "")
	s.want("GET /v1/cluster/upkeep", "", 200, `"warnings":["No calls.",`)
	s.wait(1)
	s.want("GET /v1/cluster/upkeep", "", 200, `"warnings":["This node is alone`)
}
