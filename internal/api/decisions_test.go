package api_test

import (
	"math"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// deliverFindings gives a member's shard claims of 1 GiB, each on a new torrent and in a new
// window, from a source that no real finding has. It works once for each shard.
func (s site) deliverFindings(member model.MemberID, count int, edit func(*evidence.Finding)) {
	s.Helper()
	batch := outbox.Batch{Source: fsm.Directory, Seq: 1, Usage: []outbox.Usage{{Member: member, Uploaded: int64(count) << 30}}}
	for i := range count {
		f := evidence.Finding{
			Version: evidence.Version2, Member: member, InfoHash: model.InfoHash{byte(i)}, WindowStartMs: int64(i + 1), Claimed: 1 << 30, Weighted: 1 << 30,
		}
		edit(&f)
		batch.Findings = append(batch.Findings, f)
	}
	if _, err := ledger.Deliver.Call(s.Engine.Caller(), backtest.Layout.MemberGroup(member), &batch); err != nil {
		s.Fatal(err)
	}
}

func (s site) makeSuspect(member model.MemberID) {
	s.Helper()
	s.deliverFindings(member, 10, func(*evidence.Finding) {})
}

func TestStaffBanASuspectOnlyOnTheirOwnJudgment(t *testing.T) {
	s, member := start(t), api.MemberRef{ID: 1}
	s.makeSuspect(1)
	s.want("POST /v1/members/1/ban", `{"reason":"fakes"}`, 409, "on_judgment")
	s.want("POST /v1/members/2/ban", `{"reason":"rude","on_judgment":true}`, 409, "not a suspect")
	s.want("POST /v1/members/1/ban", `{"reason":"fakes","on_judgment":true}`, 200, `"banned":true,"referral":"banned_on_judgment"`)
	s.want("GET /v1/members/1/entries", "", 200, `"cause":"ban_on_judgment"`)
	s.round()
	if cases := call(s, api.ListCases, api.CaseListing{}); !s.refused(member) || cases.Open != 0 || cases.Closed != 1 {
		t.Errorf("refused is %t, and the cases are %+v", s.refused(member), cases)
	}
	dismissed := call(s, api.Dismiss, api.Decision{MemberRef: member, Reason: "second tracker"})
	s.round()
	if s.refused(member) || dismissed.Banned || dismissed.Awarded != 0 {
		t.Errorf("refused is %t after %+v", s.refused(member), dismissed.Totals)
	}
}

// interrupted is a cluster in which something happens just before one write to the directory.
type interrupted struct {
	api.Cluster
	// skip is how many writes go first.
	skip      int
	meanwhile func()
}

func (c *interrupted) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if group == fsm.Directory {
		c.skip--
		if c.skip == -1 {
			c.meanwhile()
		}
	}
	return c.Cluster.Propose(group, command)
}

func TestALateCopyUndoesNoDecision(t *testing.T) {
	member := api.MemberRef{ID: 1}
	decision := api.Decision{MemberRef: member, Reason: "why"}
	t.Run("a round's ban after a pardon", func(t *testing.T) {
		s := start(t)
		s.makeSuspect(1)
		// The node that took this ban died before it told the directory.
		ban := ledger.Decision{ID: 1, Member: 1, Kind: ledger.StepBanOnJudgment, Actor: "ada"}
		if _, err := ledger.Decide.Call(s.Engine.Caller(), backtest.Layout.MemberGroup(1), &ban); err != nil {
			t.Fatal(err)
		}
		cluster := &interrupted{Cluster: s.Service.Cluster, meanwhile: func() { call(s, api.Pardon, decision) }}
		s.Service.Cluster = cluster
		s.round()
		if cluster.skip >= 0 || s.refused(member) {
			t.Errorf("the pardoned member is refused: %t", s.refused(member))
		}
	})
	t.Run("a dismissal's copy after a ban", func(t *testing.T) {
		s := start(t)
		s.makeSuspect(1)
		s.Service.Cluster = &interrupted{Cluster: s.Service.Cluster, skip: 1, meanwhile: func() {
			batch := outbox.Batch{Source: fsm.Roster, Seq: 1, Usage: []outbox.Usage{{Member: 1, Uploaded: 1 << 60}}, Findings: []evidence.Finding{
				{Version: evidence.Version2, Member: 1, Claimed: 1 << 60, Backed: 1 << 60, LogRate: 1 << 12},
			}}
			if _, err := ledger.Deliver.Call(s.Engine.Caller(), backtest.Layout.MemberGroup(1), &batch); err != nil {
				t.Error(err)
			}
			call(s, api.Ban, api.BanDecision{Decision: decision, OnJudgment: true})
		}}
		call(s, api.Dismiss, decision)
		if !s.refused(member) {
			t.Error("the banned member is let in")
		}
	})
}

func TestASitesTokenSeesNoMoreThanItsScopes(t *testing.T) {
	s := start(t)
	s.trade()
	token := func(scopes ...string) string {
		return call(s, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: strings.Join(scopes, "-")}, Scopes: scopes}).Token
	}
	ada := call(s, api.PutStaff, api.StaffAccount{NameRef: api.NameRef{Name: "ada"}, Role: "moderator"}).Token
	s.wantAs(ada, "POST /v1/members/1/dismiss", `{"reason":"tipped off by member 2"}`, 200, `"standing"`)
	for _, c := range []struct{ scope, further, route, body, secret string }{
		{"read", "review", "GET /v1/members/1/entries", "", "ada"},
		{"read", "review", "GET /v1/members/1/entries", "", "tipped"},
		{"manage", "read", "PATCH /v1/members/1", `{}`, `"standing"`},
		{"moderate", "read", "POST /v1/members/1/dismiss", `{"reason":"curious"}`, `"claimed"`},
	} {
		if status, reply := s.send(token(c.scope), c.route, c.body); status != 200 || strings.Contains(reply, c.secret) {
			t.Errorf("%s with the scope %s: %d %s", c.route, c.scope, status, reply)
		}
		s.wantAs(token(c.scope, c.further), c.route, c.body, 200, c.secret)
	}
}

func TestPendingIsWhatWaitsForItsVerdict(t *testing.T) {
	s := start(t)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.wait(1)
	s.announce(model.Announce{Member: 1, Uploaded: torrentBytes})
	s.wait(1)
	if m := call(s, api.GetMember, api.MemberRef{ID: 1}); m.Held != torrentBytes || m.Pending != torrentBytes {
		t.Errorf("before the verdict: %+v", m)
	}
	s.wait(4)
	if m := call(s, api.GetMember, api.MemberRef{ID: 1}); m.Held < torrentBytes*9/10 || m.Pending != 0 {
		t.Errorf("after the verdict: %+v", m)
	}
}

func TestACircleIsClosedOnlyIfItsTakersDependOnIt(t *testing.T) {
	for downloaded, want := range map[int64]int{4 << 30: 1, 100 << 30: 0} {
		s := start(t)
		s.deliverFindings(1, 4, func(f *evidence.Finding) {
			f.Backed, f.Takers = f.Claimed, []evidence.Part{{Member: 2, Bytes: f.Claimed}}
		})
		batch := outbox.Batch{Source: fsm.Roster, Seq: 1, Usage: []outbox.Usage{{Member: 2, Downloaded: downloaded}}}
		if _, err := ledger.Deliver.Call(s.Engine.Caller(), backtest.Layout.MemberGroup(2), &batch); err != nil {
			t.Fatal(err)
		}
		if list := call(s, api.ListCircles, api.CircleListing{}); list.Count != want || want > 0 && list.Circles[0].Takers[0].Swarms != 4 {
			t.Errorf("with %d bytes downloaded in all: %+v", downloaded, list)
		}
		s.want("GET /v1/members/1", "", 200, `"standing":"good","claimed":4294967296,"credited":4294967296`)
	}
}

func TestAVerdictGivesItsClaimsScore(t *testing.T) {
	s := start(t)
	s.deliverFindings(1, 1, func(f *evidence.Finding) { f.ClaimScore = evidence.ClaimScore(exact.Fix(math.Log(200))) })
	v := call(s, api.Verdicts, api.MemberListing{MemberRef: api.MemberRef{ID: 1}}).Verdicts[0]
	if v.Score != 0 || *v.ClaimScore != 2.3 || math.Abs(*v.ClaimConfidence-0.995) > 1e-4 {
		t.Errorf("got a score of %v, and for the claim %v with confidence %v", v.Score, *v.ClaimScore, *v.ClaimConfidence)
	}
}
