package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAReplayUnderAPolicyForetellsASiteThatHasIt(t *testing.T) {
	start := func(enforcement string) *apitest.Site {
		site := apitest.Start(t)
		runAgainst(t, site, "policy set --enforcement "+enforcement)
		runAgainst(t, site, "member set 1 --passkey "+strings.Repeat("a", 32))
		runAgainst(t, site, "member set 2 --passkey "+strings.Repeat("b", 32))
		site.Inflate(t, 1, true)
		site.ClaimUnbacked(t, 2, 1500)
		return site
	}
	outcome := func(site *apitest.Site, id model.MemberID) ledger.Outcome {
		m := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: id})
		return ledger.Outcome{Standing: m.Standing, Credited: m.Credited, Held: m.Held, Forfeited: m.Forfeited}
	}
	observing := start("observe")
	for enforcement, changed := range map[string]int{"observe": 0, "hold": 2, "convict": 2} {
		var report trialReport
		printed, twin := runAgainst(t, observing, `replay --all --json --policy {"enforcement":"`+enforcement+`"}`), start(enforcement)
		if err := json.Unmarshal([]byte(printed), &report); err != nil || len(report.Changed) != changed {
			t.Fatalf("%s: %s", enforcement, printed)
		}
		for _, c := range report.Changed {
			if c.Is != outcome(observing, c.Member) || c.WouldBe != outcome(twin, c.Member) {
				t.Errorf("%s: foretold %+v, and the twin has %+v", enforcement, c, outcome(twin, c.Member))
			}
		}
	}
	for _, bad := range []string{`{"enforcment":"hold"}`, `{"enforcement":"ban"}`, `{"held_expiry_ms":1}`, "missing.json"} {
		if got := runAgainst(t, observing, "replay --all --policy "+bad); !strings.Contains(got, "error: policy:") {
			t.Errorf("%s gave %s", bad, got)
		}
	}
	exported := runAgainst(t, observing, "verdicts")
	if count := strings.Count(exported, `{"member":`); uint64(count) != apitest.Call(t, observing, api.GetStats, api.None{}).Verdicts || !strings.Contains(exported, `{"member":2,"n":1500,`) {
		t.Errorf("exported %d verdicts: %.300s", count, exported)
	}
}
