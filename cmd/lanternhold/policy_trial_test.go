package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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
	for enforcement, changed := range map[string]int{"observe": 0, "hold": 1, "convict": 2} {
		var report trialReport
		printed, twin := runAgainst(t, observing, `replay --all --json --policy {"enforcement":"`+enforcement+`"}`), start(enforcement)
		if err := json.Unmarshal([]byte(printed), &report); err != nil || len(report.Changed) != changed {
			t.Fatalf("%s: %s", enforcement, printed)
		}
		var want []ledger.ChangedOutcome
		for _, id := range []model.MemberID{1, 2} {
			if is, wouldBe := outcome(observing, id), outcome(twin, id); is != wouldBe {
				want = append(want, ledger.ChangedOutcome{Member: id, Is: is, WouldBe: wouldBe})
			}
		}
		if !slices.Equal(report.Changed, want) {
			t.Errorf("%s: foretold %+v, and the twin has %+v", enforcement, report.Changed, want)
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

func TestABacktestUnderAPolicyListsOnlyWhomItChanges(t *testing.T) {
	lines := fmt.Sprintf(`{"type":"member","id":1,"passkey":"%032d"}`+"\n"+`{"type":"member","id":2,"passkey":"%032d"}`+"\n"+
		`{"type":"torrent","info_hash":"%040d","size":9000000000,"piece_length":262144}`+"\n", 1, 2, 1)
	for i, event := range []string{"started", "stopped"} {
		lines += fmt.Sprintf(`{"type":"announce","at":%d,"member":1,"info_hash":"%040d","peer_id":"%040[2]d","ip":"192.0.2.1","port":1,`+
			`"uploaded":%d,"downloaded":0,"left":0,"event":%q}`+"\n", 1_800_000_000_000+i*600_000, 1, i<<30, event)
	}
	command := backtestCommand{Trace: filepath.Join(t.TempDir(), "trace"), Window: time.Hour, Interval: time.Hour, Policy: `{"enforcement":"observe"}`}
	if err := os.WriteFile(command.Trace, []byte(lines), 0o600); err != nil {
		t.Fatal(err)
	}
	report, err := command.tryPolicy(t.Context())
	if err != nil || report.Members != 2 || len(report.Changed) != 1 || report.Changed[0].Is.Held != 1<<30 || report.Changed[0].WouldBe.Credited != 1<<30 {
		t.Errorf("got %+v, %v", report, err)
	}
}
