package console_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// startWithEarlierConviction has member 1 convicted and banned at level 2, by audits that level 3 does not accept.
func startWithEarlierConviction(t *testing.T) (browser, *apitest.Site, api.Member) {
	site := apitest.StartUnder(t, model.SecondLevelPolicy)
	caller := site.Engine.Caller()
	if err := directory.Import(caller, directory.Act{}, &directory.Rows{Members: []directory.MemberRow{{ID: 1, Passkey: model.Passkey{1}}}}); err != nil {
		t.Fatal(err)
	}
	site.ClaimUnbacked(t, 1, 10)
	site.InflateUndialled(t, 1, 1)
	site.InflateUndialled(t, 1, 2)
	_, err := ledger.Decide.Call(caller, backtest.Layout.MemberGroup(1), &ledger.Decision{ID: 1, Member: 1, Kind: ledger.StepBan, Actor: "staff", Reason: "Why"})
	if err := errors.Join(err, directory.RaiseTo(model.Level3).Do(caller, directory.Act{}, &codec.Empty{})); err != nil {
		t.Fatal(err)
	}
	b, _ := signInTo(t, site, 1)
	site.VoidRevoked(t)
	member := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 1})
	if member.Referral != ruling.ReferralEarlierConviction || !member.Banned || member.Forfeited == 0 {
		t.Fatalf("after the switch: %+v", member)
	}
	return b, site, member
}

func TestAnEarlierConvictionWaitsForStaffWhoMayDecideItThreeWays(t *testing.T) {
	for _, c := range []struct {
		page, action string
		banned, pays bool
	}{{"/console/", "judge", true, false}, {"/console/members/1", "dismiss", false, false}, {"/console/members/1/pardon", "pardon", false, true}} {
		t.Run(c.action, func(t *testing.T) {
			b, site, before := startWithEarlierConviction(t)
			for _, path := range []string{"/console/", "/console/?referred=true", "/console/members/1"} {
				p := b.open(path, nil)
				b.want(p, 200, "earlier conviction")
				b.want(p, 200, "Ban on my judgment")
				b.lacks(p, "ends by itself")
				b.lacks(p, "Confirm ban")
			}
			b.want(b.open("/console/decide", b.form(c.page, c.action)), 200, "user 1 #1")
			after := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 1})
			if after.Referral == ruling.ReferralEarlierConviction || after.Banned != c.banned || (after.Awarded >= before.Awarded+before.Forfeited) != c.pays {
				t.Errorf("from %+v\nto %+v", before, after)
			}
			b.want(b.open("/console/?referred=true", nil), 200, "No open cases")
		})
	}
}

func TestDrawnIsolationsAreShownAndConvictNobody(t *testing.T) {
	b, site := startSignedIn(t, 7)
	site.ClaimUnbacked(t, 1, 10)
	b.lacks(b.open("/console/members/1", nil), "Drawn isolations")
	for leecher := model.MemberID(2); leecher <= 7; leecher++ {
		site.Deliver(t, outbox.Usage{Member: 1}, evidence.Finding{WindowStartMs: site.Engine.NowMs(), Trials: []evidence.Trial{{
			Kind: model.AuditIsolation, Member: 1, Shown: leecher < 7, Claimed: 1 << 30, Leechers: []model.MemberID{leecher},
		}}})
	}
	// Five open intervals give 1 - 1/3.1⁵, and the closed one after them takes nothing back.
	member := b.open("/console/members/1", nil)
	for _, part := range []string{"confidence of 99.65%", "in 5 intervals when shown", "in 1 when kept", "user 2", "user 7"} {
		b.want(member, 200, part)
	}
	b.lacks(member, "Confirm ban")
	b.want(b.open("/console/cases/1", nil), 200, "which never convict, give a confidence of 99.65%")
	if standing := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 1}).Standing; standing != judge.Suspect {
		t.Errorf("the member is %s", standing)
	}
}

func TestAStormsPagesAgreeWithTheAPI(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	site, _ := apitest.StartAfter(t, "storm", 1500, 12*apitest.IntervalMs)
	b := newBrowser(t, site)
	b.signIn(apitest.Token)
	torrents, err := directory.ListTorrents.Call(site.Engine.Caller(), fsm.Directory, &directory.Page{Limit: 1})
	if err != nil {
		t.Fatal(err)
	}
	hash := torrents[0].InfoHash
	swarm := apitest.Call(t, site, api.GetSwarm, api.SwarmRequest{TorrentRef: api.TorrentRef{InfoHash: hash}})
	if len(swarm.Members) != 200 {
		t.Fatalf("the storm lists %d members", len(swarm.Members))
	}
	p := b.open("/console/torrents/"+hash.String(), nil)
	b.want(p, 200, fmt.Sprintf("Running totals of %d finalized windows", len(swarm.Windows)))
	b.want(p, 200, "the first 200 only")
	for _, row := range swarm.Members[:20] {
		b.want(p, 200, fmt.Sprintf(`<td class="num">%s</td><td class="num">%s</td>`, model.FormatBytes(row.Uploaded), model.FormatBytes(row.Backed)))
		// The storm is the member's only torrent, so its ledger has the same claim.
		member := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: row.Member})
		if member.Claimed-member.Pending != row.Uploaded {
			t.Errorf("the swarm has %+v, and the ledger %+v", row, member)
		}
		b.want(b.open(fmt.Sprint("/console/members/", row.Member), nil), 200, model.FormatBytes(member.Claimed))
	}
}
