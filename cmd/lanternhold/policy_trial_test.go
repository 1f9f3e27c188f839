package main

import (
	"encoding/json"
	"fmt"
	"net/netip"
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
	"github.com/lanternhold/lanternhold/internal/trace"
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
		return ledger.Outcome{Standing: m.Standing, Credited: m.Credited, Held: m.Held, Forfeited: m.Forfeited, Compensated: m.Compensated}
	}
	observing := start("observe")
	for enforcement, changed := range map[string]int{"observe": 0, "hold": 1, "convict": 2} {
		var report api.TrialReport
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
	for _, bad := range []string{`{"enforcment":"hold"}`, `{"enforcement":"ban"}`, `{"held_expiry_ms":1}`, `{"allowance_percent":101}`, `{"allowance_bytes":-1}`, `{"allowance_floor_bytes":-1}`, "missing.json"} {
		if got := runAgainst(t, observing, "replay --all --policy "+bad); !strings.Contains(got, "error: policy:") {
			t.Errorf("%s gave %s", bad, got)
		}
	}
	exported := runAgainst(t, observing, "verdicts")
	if count := strings.Count(exported, `{"member":`); uint64(count) != apitest.Call(t, observing, api.GetStats, api.None{}).Verdicts || !strings.Contains(exported, `{"member":2,"n":1500,`) {
		t.Errorf("exported %d verdicts: %.300s", count, exported)
	}
}

func TestAReplayUnderAnotherAllowanceForetellsASiteThatHasIt(t *testing.T) {
	// Member 1 sends 1,000 MiB that member 2 reports, and 400 MiB more after which that one is never heard again.
	start := func(flags string) (_ *apitest.Site, credited int64) {
		site, hash := apitest.Start(t), model.InfoHash{1}
		runAgainst(t, site, "policy set "+flags)
		apitest.Call(t, site, api.Import, api.Lines{Body: fmt.Appendf(nil, `{"type":"member","id":1,"passkey":"%032d"}`+"\n"+`{"type":"member","id":2,"passkey":"%032d"}`+"\n"+
			`{"type":"torrent","info_hash":"%s","size":%d,"piece_length":262144}`, 1, 2, hash, 2000<<20)})
		announce := func(a model.Announce) {
			a.InfoHash, a.PeerID, a.Addr = hash, model.PeerID{byte(a.Member)}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(a.Member)}), 4000)
			if err := site.Engine.Feed(&trace.Line{Type: trace.TypeAnnounce, AtMs: site.Engine.NowMs(), Announce: a}); err != nil {
				t.Fatal(err)
			}
		}
		pass := func(intervals int64) {
			if err := site.Engine.Advance(site.Engine.NowMs() + intervals*apitest.IntervalMs); err != nil {
				t.Fatal(err)
			}
		}
		for i, sent := range []int64{0, 1000 << 20, 1400 << 20, 1400 << 20, 1400 << 20} {
			event := map[bool]model.Event{true: model.EventStarted}[i == 0]
			announce(model.Announce{Member: 1, Event: event, Uploaded: sent})
			if i < 2 {
				announce(model.Announce{Member: 2, Event: event, Downloaded: sent, Left: 2000<<20 - sent})
			}
			pass(1)
		}
		pass(8)
		return site, apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 1}).Credited
	}
	_, backed := start("--allowance-bytes 0") // which includes the slack
	usual, _ := start("--enforcement convict")
	for _, c := range []struct {
		name            string
		value, advanced int64
	}{{"percent", 0, 0}, {"percent", 25, backed / 4}, {"bytes", 7 << 20, 7 << 20}} {
		twin, credited := start(fmt.Sprintf("--allowance-%s %d", c.name, c.value))
		var report api.TrialReport
		printed := runAgainst(t, usual, fmt.Sprintf(`replay --all --json --policy {"allowance_%s":%d}`, c.name, c.value))
		if err := json.Unmarshal([]byte(printed), &report); err != nil || len(report.Changed) != 1 {
			t.Fatalf("%v: %s", c, printed)
		}
		if credited != backed+c.advanced || report.Changed[0].WouldBe.Credited != credited {
			t.Errorf("%v: foretold %+v, and the twin credited %d", c, report.Changed, credited)
		}
		if replayed := runAgainst(t, twin, "replay --all"); strings.Contains(replayed, "error") {
			t.Errorf("%v: %s", c, replayed)
		}
	}
}

func TestTheAllowanceIsFixedBeforeLevel4(t *testing.T) {
	site := apitest.StartUnder(t, func(windowMs, intervalMs int64) model.Policy {
		policy := model.DefaultPolicy(windowMs, intervalMs)
		policy.Level = model.Level3
		return policy
	})
	for _, flag := range []string{"--allowance-percent", "--allowance-bytes"} {
		if got := runAgainst(t, site, "policy set "+flag+" 0"); !strings.Contains(got, "feature level 4") {
			t.Errorf("%s gave %s", flag, got)
		}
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

func TestTheAllowancesFloorCanBeSetFromLevel6(t *testing.T) {
	const set = "policy set --allowance-floor-bytes 5000"
	if got := runAgainst(t, apitest.StartUnder(t, model.FifthLevelPolicy), set); !strings.Contains(got, "feature level 6") {
		t.Errorf("level 5 gave %s", got)
	}
	site := apitest.Start(t)
	runAgainst(t, site, set)
	if got := apitest.Call(t, site, api.GetRules, api.None{}).Allowance; got != (model.Allowance{Percent: 10, Bytes: 10 << 30, FloorBytes: 5000}) {
		t.Errorf("the allowance is %+v", got)
	}
}
