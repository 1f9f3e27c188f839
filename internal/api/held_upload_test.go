package api_test

import (
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/held"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
)

func (s site) tokenWith(scopes ...string) string {
	return call(s, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: strings.Join(scopes, "-")}, Scopes: scopes}).Token
}

func (s site) totals(member model.MemberID) api.Totals {
	return call(s, api.GetMember, api.MemberRef{ID: member}).Totals
}

// playBesideAnAudit has member 1 claim upload on two torrents, whose leecher reports late on one. If auditAt is not negative, a witness
// is sent to it then, and never reports. It returns the site's reply and staff's, for each twelfth of an interval.
func playBesideAnAudit(t *testing.T, kind model.AuditKind, auditAt int) (told, staffs []string) {
	s, other := start(t), model.InfoHash{2}
	s.want("POST /v1/import", fmt.Sprintf(`{"type":"torrent","info_hash":"%s","size":%d,"piece_length":1048576}`, other, 100*torrentBytes), 200, "")
	s.want("POST /v1/witness-machines", `{"name":"m"}`, 200, "")
	token := s.tokenWith("read")
	s.announce(model.Announce{Member: 2, InfoHash: other, Event: model.EventStarted, Left: 100 * torrentBytes})
	for interval := range 14 {
		if interval == auditAt {
			task := torrent.Assignments{{
				ID: 1, Number: 1, Kind: kind, InfoHash: other, Member: 1, Host: 1, Witness: "w", Shown: true, Addr: netip.MustParseAddrPort("198.18.0.1:1"), TakeBytes: 4096,
				Period: model.Period{FromMs: s.Engine.NowMs(), ToMs: s.Engine.NowMs() + apitest.IntervalMs/2},
			}}
			if _, err := torrent.Assign.Call(s.Engine.Caller(), s.Engine.Layout().TorrentGroup(other), &task); err != nil {
				t.Fatal(err)
			}
		}
		s.announce(model.Announce{Member: 1, Uploaded: int64(interval) * (9<<20 + 1)})
		s.announce(model.Announce{Member: 1, InfoHash: other, Uploaded: int64(interval) * (11<<20 + 7)})
		if interval == 6 {
			s.announce(model.Announce{Member: 2, InfoHash: other, Downloaded: torrentBytes, Left: 99 * torrentBytes})
		}
		for range 12 {
			if err := s.Engine.Advance(s.Engine.NowMs() + apitest.IntervalMs/12); err != nil {
				t.Fatal(err)
			}
			_, statement := s.send(token, "GET /v1/members/1/held", "")
			_, holds := s.send(apitest.Token, "GET /v1/members/1/holds", "")
			told, staffs = append(told, statement), append(staffs, holds)
		}
	}
	return told, staffs
}

func TestTwoHistoriesThatDifferOnlyInAPendingAuditGetTheSameAnswer(t *testing.T) {
	plain, plainStaffs := playBesideAnAudit(t, "", -1)
	for _, kind := range []model.AuditKind{model.AuditTrial, model.AuditServing, model.AuditPossession} {
		for _, auditAt := range []int{4, 6} {
			audited, staffs := playBesideAnAudit(t, kind, auditAt)
			// The audit's window ends one interval later, is due after 1.27 more, and waits for two.
			pending, staffCouldTell := (auditAt+1)*12+15+24, false
			for i := range pending {
				if staffCouldTell = staffCouldTell || staffs[i] != plainStaffs[i]; audited[i] != plain[i] {
					t.Fatalf("%v in interval %d: at step %d the site is told\n%s and without it\n%s", kind, auditAt, i, audited[i], plain[i])
				}
			}
			if !staffCouldTell || !strings.Contains(audited[pending-1], `"code":"`) {
				t.Errorf("%v in interval %d delayed no verdict, or nothing is held: %s", kind, auditAt, audited[pending-1])
			}
		}
	}
	for i, reply := range plain {
		for _, secret := range []string{"pending", "next_look", "check", "witness", "audit", "suspect", `"member":2`} {
			if strings.Contains(reply, secret) {
				t.Fatalf("the answer says %q: %s", secret, reply)
			}
		}
		if i > 0 && reply != plain[i-1] && reply != plain[min(i+11, len(plain)-1)] {
			t.Fatalf("the answer changes at step %d, and again within a window", i)
		}
	}
}

func TestNoCodeOrSentenceNamesAWitnessOrIsMissingFromTheDescription(t *testing.T) {
	_, document := start(t).send(apitest.Token, "GET /openapi.json", "")
	for code := range holdreason.Count {
		for _, secret := range []string{"witness", "audit", "check", "piece", "suspect"} {
			if strings.Contains(code.String()+code.Reason()+code.Release(), secret) || !strings.Contains(document, code.String()) {
				t.Errorf("%v says %q, or is not described", code, secret)
			}
		}
	}
}

func (s site) hold(member model.MemberID, on model.InfoHash, bytes int64, reason evidence.Hold) {
	s.Deliver(s.T, outbox.Usage{Member: member}, evidence.Finding{InfoHash: on, WindowStartMs: s.Engine.NowMs(), Claimed: bytes, Weighted: 2 * bytes, Hold: reason})
}

func TestALinkOpensOneMembersPageUntilItExpires(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/torrents/"+hash.String(), `{"name":"<i>A film</i>"}`, 200, "")
	s.hold(1, hash, torrentBytes, evidence.HoldOwnTransfer)
	s.wait(5)
	link := call(s, api.HeldLink, api.LinkRequest{MemberRef: api.MemberRef{ID: 1}})
	others := call(s, api.HeldLink, api.LinkRequest{MemberRef: api.MemberRef{ID: 2}, ExpiresIn: "7d"})
	s.wantAs("", "GET "+link.Path+"?utm_source=mail", "", 200, "&lt;i&gt;A film")
	s.wantAs("", "GET "+others.Path, "", 200, "Nothing is held")
	s.wantAs("", "GET "+link.Path+"?after=x", "", 400, "after")
	for i := len(held.PagePrefix); i < len(link.Path); i++ {
		s.wantAs("", "GET "+link.Path[:i], "", 404, "Get a new one")
		if changed := link.Path[:i] + "A" + link.Path[i+1:]; changed != link.Path {
			s.wantAs("", "GET "+changed, "", 404, "Get a new one")
		}
	}
	s.wantAs("", "GET "+held.NewSigner("another cluster's token").Sign(1, link.ExpiresAtMs).Path, "", 404, "Get a new one")
	for _, lifetime := range []string{"8d", "0s", "-1h", "3600"} {
		s.want("GET /v1/members/1/held-link?expires_in="+lifetime, "", 400, "expires_in")
	}
	s.want("GET /v1/members/3/held-link", "", 404, "unknown member")

	s.CutOff.Store(true)
	s.wantAs("", "GET "+link.Path, "", 503, "Try again in a minute")
	s.CutOff.Store(false)
	s.wait(2)
	s.wantAs("", "GET "+link.Path, "", 404, "expired")
	s.want("DELETE /v1/members/2", "", 200, "")
	s.wantAs("", "GET "+others.Path, "", 404, "expired")
}

func (s site) release() {
	s.Helper()
	preview := call(s, api.PreviewRelease, held.Choice{})
	receipt := call(s, api.ReleaseHeld, held.Order{Seen: preview.Seen, Reason: "Honest"})
	if receipt.Released != preview.Released {
		s.Errorf("the preview showed %+v, and the release paid %+v", preview.Released, receipt)
	}
}

func TestAReleaseThatIsCutShortOrSentAgainPaysOnce(t *testing.T) {
	const members, bytes = 20, 10 << 20
	s := start(t)
	for member := 1; member <= members; member++ {
		s.want("POST /v1/import", memberLine(member), 200, "")
		s.hold(model.MemberID(member), hash, bytes, evidence.HoldGap)
	}
	s.ClaimUnbacked(t, members, 10)
	order := held.Order{Seen: call(s, api.PreviewRelease, held.Choice{}).Seen, Reason: "Honest"}
	s.wait(1)
	s.hold(1, hash, bytes, evidence.HoldGap)

	shards := s.Engine.Layout().MemberGroups()
	s.Down.Store(&shards[len(shards)-1])
	if _, err := api.ReleaseHeld.Call(t.Context(), s.Client, &order); err == nil || !strings.Contains(err.Error(), "the same request completes it") {
		t.Errorf("without a shard the release ends with %v", err)
	}
	s.want("GET /v1/audit-log?last=1", "", 200, `"action":"held.release"`)
	s.Down.Store(nil)
	receipt := call(s, api.ReleaseHeld, order)
	s.want(fmt.Sprintf("POST /v1/members/%d/dismiss", members), `{"reason":"r"}`, 200, `"standing":"good"`)
	if again := call(s, api.ReleaseHeld, order); again != receipt || receipt.Members != members-1 || receipt.Awarded != (members-1)*2*bytes {
		t.Errorf("the release paid %+v, and then %+v", receipt, again)
	}
	for member := model.MemberID(1); member <= members; member++ {
		if got, want := s.totals(member), min(1, members-int64(member))*bytes; got.Credited != want || got.Awarded != 2*want {
			t.Errorf("member %d has %+v", member, got)
		}
	}
	_, log := s.send(apitest.Token, "GET /v1/audit-log?brief", "")
	if strings.Count(log, `"held.release"`) != 1 || strings.Count(log, `"held.paid"`) != 1 || !strings.Contains(log, fmt.Sprint(receipt.Awarded)) {
		t.Errorf("the audit log is %s", log)
	}
	s.want("GET /v1/members/2/entries", "", 200, `"cause":"staff_release"`)
	s.want("GET /v1/members/2/export", "", 200, `"outcome":"credited"`)
	s.want("GET /v1/members/2/holds", "", 200, fmt.Sprintf(`"in_doubt":0,"released":%d`, bytes))
}

func TestAMemberThatQualifiesAfterThePreviewIsNotPaid(t *testing.T) {
	const members, bytes = 8, 10 << 20
	for late := model.MemberID(1); late <= members; late++ {
		s := start(t)
		for member := 1; member <= members; member++ {
			s.want("POST /v1/import", memberLine(member), 200, "")
			s.hold(model.MemberID(member), hash, bytes, evidence.HoldGap)
		}
		s.want(fmt.Sprintf("POST /v1/members/%d/ban", late), `{"reason":"r","without_case":true}`, 200, "")
		preview := call(s, api.PreviewRelease, held.Choice{})
		s.want(fmt.Sprintf("POST /v1/members/%d/dismiss", late), `{"reason":"r"}`, 200, "")
		receipt := call(s, api.ReleaseHeld, held.Order{Seen: preview.Seen, Reason: "Honest"})
		if got := s.totals(late); got.Credited != 0 || receipt.Released != preview.Released || receipt.Members != members-1 {
			t.Errorf("the release paid %+v, and member %d has %+v", receipt, late, got)
		}
		if s.release(); s.totals(late).Credited != bytes {
			t.Errorf("after a second release member %d has %+v", late, s.totals(late))
		}
	}
}

func TestAPreviewThatTakesSeveralCommandsIsReleasedWhole(t *testing.T) {
	const torrents, bytes = 6000, 3 << 20
	s := start(t)
	findings := make([]evidence.Finding, torrents)
	for i := range findings {
		findings[i] = evidence.Finding{InfoHash: model.InfoHash{byte(i), byte(i >> 8), 1}, WindowStartMs: s.Engine.NowMs(), Claimed: bytes, Weighted: bytes, Hold: evidence.HoldGap}
	}
	s.Deliver(t, outbox.Usage{Member: 1}, findings...)
	if s.release(); s.totals(1).Credited != torrents*bytes {
		t.Errorf("the member has %+v", s.totals(1))
	}
}

func TestAReleasePaysNothingIfAnyShardHasForgottenItsPreview(t *testing.T) {
	const members = 8
	s := start(t)
	for member := 1; member <= members; member++ {
		s.want("POST /v1/import", memberLine(member), 200, "")
		s.hold(model.MemberID(member), hash, 10<<20, evidence.HoldGap)
	}
	seen, last := call(s, api.PreviewRelease, held.Choice{}).Seen, s.Engine.Layout().MemberGroup(1)
	for member := range model.MemberID(members) {
		last = max(last, s.Engine.Layout().MemberGroup(member+1))
	}
	large := ledger.PreviewPart{ID: 1, HeldByMs: s.Engine.NowMs(), Count: 1, Pages: [][]byte{make([]byte, ledger.PreviewBytesMax)}}
	if _, err := ledger.KeepPreview.Call(s.Engine.Caller(), last, &large); err != nil {
		t.Fatal(err)
	}
	s.want("POST /v1/held/release", fmt.Sprintf(`{"seen":%q,"reason":"r"}`, seen), 409, "make a new one. This request has paid nothing")
	for member := model.MemberID(1); member <= members; member++ {
		if got := s.totals(member); got.Credited != 0 {
			t.Errorf("member %d has %+v", member, got)
		}
	}
}

func TestAReleaseThatStopsAtAnyStepPaysOnce(t *testing.T) {
	plain := newStage(t)
	preview := call(plain.site, api.PreviewRelease, held.Choice{Standing: "suspect"})
	order := write{"POST /v1/held/release", fmt.Sprintf(`{"standing":"suspect","seen":%q,"reason":"r"}`, preview.Seen)}
	receipt, pardon := order.sendTo(plain.handler), []write{{"POST /v1/members/2/pardon", `{"reason":"r"}`}}
	want, awarded := plain.state(), plain.totals(2).Awarded
	if receipt.status != http.StatusOK || preview.Awarded == 0 || awarded != preview.Awarded {
		t.Fatalf("the preview is %+v, and the release gives %+v", preview, receipt)
	}
	rest := call(plain.site, api.GetEvidence, api.MemberRef{ID: 2}).PardonPays
	for _, resumes := range []bool{false, true} {
		atEveryStep(t, order, func(s *stage, when string) bool {
			if _, log := s.send(apitest.Token, "GET /v1/audit-log", ""); s.totals(2).Awarded > 0 && !strings.Contains(log, "held.release") {
				t.Fatalf("%s: a payment is in no entry of the audit log", when)
			}
			return resumes && order.sendTo(s.handler) == receipt
		}, func(s *stage, when string, first answer) {
			if last := order.sendTo(s.handler); last != receipt || resumes && first != receipt {
				t.Fatalf("%s: the attempts get %+v and %+v, want %+v", when, first, last, receipt)
			}
			s.wantState(when, want)
		})
	}
	atEveryStep(t, order, func(s *stage, _ string) bool {
		s.sendAll(pardon)
		return true
	}, func(s *stage, when string, got answer) {
		if got.status != http.StatusOK || s.totals(2).Awarded != awarded+rest {
			t.Fatalf("%s: beside a pardon it gets %+v, and the member has %+v", when, got, s.totals(2))
		}
	})
}

func TestAReleaseThatCouldBeMisreadPaysNothing(t *testing.T) {
	s := start(t)
	s.hold(1, hash, torrentBytes, evidence.HoldGap)
	seen := call(s, api.PreviewRelease, held.Choice{Members: []model.MemberID{2, 1}}).Seen
	for body, cause := range map[string]string{
		`"members":[1]`: "seen: is not from a preview of this choice", `"members":[1,2],"standing":"suspect"`: "seen: is not from",
		`"members":[]`: "members: must have 1 to 1000", `"members":[3]`: "members: unknown member 3", `"standing":"convicted"`: "only a pardon",
		`"torrents":["` + strings.Repeat("0", 40) + `"]`: "torrents: ", `"codes":["gap"]`: "codes: \\\"gap\\\" is not one of",
	} {
		s.want("POST /v1/held/release", fmt.Sprintf(`{"seen":%q,"reason":"r",%s}`, seen, body), 400, cause)
	}
	order := fmt.Sprintf(`{"seen":%q,"reason":"r","members":[1,2]}`, seen)
	s.want("POST /v1/held/release", strings.Replace(order, `"r"`, `""`, 1), 400, "reason")
	s.want("POST /v1/held/release", strings.Replace(order, seen, "x", 1), 400, "seen")
	s.Restores.Add(1)
	s.want("POST /v1/held/release", order, 400, "in this cluster")
	s.Restores.Store(0)
	s.wait(intervalsPerDay + 1)
	s.want("POST /v1/held/release", order, 409, "over a day old")
	if _, log := s.send(apitest.Token, "GET /v1/audit-log", ""); s.totals(1).Credited != 0 || strings.Contains(log, "held.") {
		t.Errorf("the member has %+v, and the log is %s", s.totals(1), log)
	}
}

func TestADownloadThatIsReportedAfterAReleasePaysNothingMore(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/torrents/"+hash.String(), `{"up_percent":300}`, 200, "")
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
	s.wait(1)
	s.announce(model.Announce{Member: 1, Uploaded: torrentBytes})
	s.wait(4)
	s.want("PATCH /v1/torrents/"+hash.String(), `{"up_percent":100}`, 200, "")
	s.hold(1, model.InfoHash{9}, torrentBytes, evidence.HoldOwnTransfer)
	s.release()
	s.announce(model.Announce{Member: 2, Event: model.EventCompleted, Downloaded: torrentBytes})
	s.wait(20)
	if got := s.totals(1); got.Credited != torrentBytes || got.Awarded != 3*torrentBytes || got.Held != torrentBytes {
		t.Errorf("the seeder has %+v", got)
	}
	if replay := call(s, api.ReplayMember, api.MemberRef{ID: 1}); replay.Differences != 1 { // the made-up finding has no window
		t.Errorf("the replay is %+v", replay)
	}
}

// The verdict says only that downloads are awaited, so it takes the swarm to know better.
func TestAReleaseLeavesOutAFreeDownloadThatWasReportedAfterTheVerdict(t *testing.T) {
	for downPercent, want := range map[int]int64{0: 0, 100: torrentBytes} {
		s := start(t)
		s.want("PATCH /v1/settings", fmt.Sprintf(`{"down_percent":%d}`, downPercent), 200, "")
		s.announce(model.Announce{Member: 1, Event: model.EventStarted})
		s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
		seeder := model.Announce{Member: 1, Uploaded: torrentBytes}
		s.waitAudited(8, seeder)
		s.waitAudited(8, seeder, model.Announce{Member: 2, Downloaded: torrentBytes})
		out := call(s, api.PreviewRelease, held.Choice{}).LeftOut
		if s.release(); s.totals(1).Credited != want || out.FreeDownloads != torrentBytes-want {
			t.Errorf("at %d%% the seeder has %+v, and %+v is left out", downPercent, s.totals(1), out)
		}
	}
}

// releaseIn returns, for honest members and then for cheats, the bytes that those in good standing had held, and what a release paid them.
func releaseIn(t *testing.T, community string, members int, intervals int64) (withheld, paid [2]int64) {
	started, all := apitest.StartAfter(t, community, members, intervals*apitest.IntervalMs)
	s := site{started, t}
	sum := func() (withheld, credited [2]int64) {
		for _, m := range all {
			if got, i := s.totals(m.Member), map[bool]int{false: 1}[m.Role == truth.Honest]; got.Standing == judge.Good {
				withheld[i], credited[i] = withheld[i]+got.Held-got.Pending, credited[i]+got.Credited
			}
		}
		return withheld, credited
	}
	withheld, before := sum()
	s.release()
	_, after := sum()
	paid = [2]int64{after[0] - before[0], after[1] - before[1]}
	t.Logf("%s: honest members are paid %d of %d MB, and cheats %d of %d", community, paid[0]/1e6, withheld[0]/1e6, paid[1]/1e6, withheld[1]/1e6)
	return withheld, paid
}

func TestAReleaseInGoodStandingPaysLittleToInventorsOfFreeDownloads(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if withheld, paid := releaseIn(t, "ring-known", 200, 48); withheld[1] < 1<<30 || paid[1] > withheld[1]/100 {
		t.Errorf("the ring had %d bytes held, and the release pays it %d", withheld[1], paid[1])
	}
}

func TestAReleasePaysHonestMembersWhatDoesNotRestOnARingsFreeDownloads(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if withheld, paid := releaseIn(t, "ring-freeleech", 250, 96); withheld[0] < 1<<30 || paid[0] < withheld[0]/3 || paid[1] > 1<<20+withheld[1]/100 {
		t.Errorf("honest members and cheats had %d bytes held, and the release pays them %d", withheld, paid)
	}
}

func TestMembersAreListedByHeldBytesAndByUnprovenSeedingTime(t *testing.T) {
	const members = 205
	s := start(t)
	for member := 1; member <= members; member++ {
		s.want("POST /v1/import", memberLine(member), 200, "")
		s.hold(model.MemberID(member), hash, int64(member), evidence.HoldGap)
		s.Deliver(t, outbox.Usage{Member: model.MemberID(member), InfoHash: hash, SeededMs: int64(1000 - member)})
	}
	s.ClaimUnbacked(t, 7, 10)
	first := call(s, api.ListHeld, api.RankingListing{Standing: "good"})
	rest := call(s, api.ListHeld, api.RankingListing{Standing: "good", After: first.Next})
	if first.Count != members-1 || first.Members[0].InDoubt != members || len(rest.Members) != 4 || rest.Members[3].Member != 1 || rest.Next != "" {
		t.Errorf("of %d members the first is %+v, and the rest are %+v", first.Count, first.Members[0], rest)
	}
	if top := call(s, api.ListHeld, api.RankingListing{}).Members[0]; top.Member != 7 || top.Standing != judge.Suspect {
		t.Errorf("in any standing the first is %+v", top)
	}
	if top := call(s, api.ListUnprovenSeeding, api.RankingListing{}).Members[0]; top.Member != 1 || top.UnprovenMs != 999 {
		t.Errorf("by seeding time the first is %+v", top)
	}
	s.want("GET /v1/held?standing=bad", "", 400, "standing")
	s.want("GET /v1/held?after=1.2x", "", 400, "after")
	s.Down.Store(&s.Engine.Layout().MemberGroups()[0])
	s.want("GET /v1/held", "", 200, `"delayed":true`)
}

func TestTheToolsOfLevel6AreRefusedBeforeIt(t *testing.T) {
	s := site{apitest.StartUnder(t, func(windowMs, intervalMs int64) model.Policy {
		policy := model.DefaultPolicy(windowMs, intervalMs)
		policy.Level = model.Level5
		return policy
	}), t}
	s.want("POST /v1/import", memberLine(1), 200, "")
	for route, body := range map[string]string{
		"GET /v1/members/1/held": "", "GET /v1/members/1/held-link": "", "GET /v1/held": "", "GET /v1/unproven-seeding": "", "POST /v1/held/preview": "",
		"POST /v1/held/release": `{"seen":"s","reason":"r"}`, "PATCH /v1/wording": `{"banned":"b"}`, "GET /v1/traffic": "",
		"POST /v1/members/1/notes": `{"text":"t"}`, "DELETE /v1/members/1/notes/1": "", "PUT /v1/cases/1/owner": `{"owner":""}`,
		"POST /v1/members/1/ban": `{"reason":"r","without_case":true}`,
	} {
		s.want(route, body, 409, "feature level 6")
	}
	if _, reply := s.send(apitest.Token, "PUT /v1/torrents/"+hash.String(), torrentFile); strings.Contains(reply, `"name"`) {
		t.Errorf("a node of the last release could not read %s", reply)
	}
}
