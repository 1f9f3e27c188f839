package console_test

import (
	"fmt"
	"html"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/console"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// startSignedIn serves members from 1 to count, named "user 1" and so on, to the operator's browser.
func startSignedIn(t *testing.T, count int) (browser, *apitest.Site) {
	return signInTo(t, apitest.Start(t), count)
}

func signInTo(t *testing.T, site *apitest.Site, count int) (browser, *apitest.Site) {
	var lines strings.Builder
	for id := 1; id <= count; id++ {
		fmt.Fprintf(&lines, `{"type":"member","id":%d,"passkey":"%032[1]d","name":"user %[1]d"}`+"\n", id)
	}
	apitest.Call(t, site, api.Import, api.Lines{Body: []byte(lines.String())})
	b := newBrowser(t, site)
	b.signIn(apitest.Token)
	return b, site
}

var filledInput = regexp.MustCompile(`<input type="(?:hidden|checkbox)" name="([^"]+)" value="([^"]*)"`)

// form opens a page, and returns what its forms would send for an action.
func (b browser) form(path, action string) url.Values {
	values := url.Values{"action": {action}, "reason": {"Why"}}
	for _, input := range filledInput.FindAllStringSubmatch(b.open(path, nil).text, -1) {
		values.Set(input[1], html.UnescapeString(input[2]))
	}
	return values
}

func (b browser) lacks(p page, part string) {
	b.Helper()
	if p.StatusCode != http.StatusOK || strings.Contains(p.text, part) {
		b.Errorf("%s: got %d, want 200 without %q", p.Request.URL, p.StatusCode, part)
	}
}

func TestAtLevel3APardonPaysWhatItsButtonSaidOrNothing(t *testing.T) {
	b, site := signInTo(t, apitest.StartUnder(t, model.ThirdLevelPolicy), 1)
	site.ClaimUnbacked(t, 1, 10)
	stale := b.form("/console/members/1/pardon", "pardon")
	site.ClaimUnbacked(t, 1, 1)
	b.want(b.open("/console/decide", stale), 409, "now pays 11.8 GB, and you were shown 10.7 GB")
	if paid := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 1}).Awarded; paid != 0 {
		t.Errorf("the stale pardon paid %d", paid)
	}
	b.want(b.open("/console/decide", b.form("/console/members/1/pardon", "pardon")), 200, "Pardoned: user 1 #1 (11.8 GB).")
}

func TestAStalePageLiftsNoColleaguesBan(t *testing.T) {
	for _, path := range []string{"/console/", "/console/members/1", "/console/cases/1"} {
		b, site := startSignedIn(t, 1)
		site.ClaimUnbacked(t, 1, 10)
		stale := b.form(path, "dismiss")
		b.want(b.open("/console/decide", b.form(path, "judge")), 200, "Banned on your own judgment")
		b.want(b.open("/console/decide", stale), 409, "has been banned since you looked")
		b.want(b.open("/console/decide", b.form("/console/members/1", "audit")), 409, "no peer to audit")
		b.lacks(b.open("/console/members/1", nil), "ends by itself")
		b.want(b.open("/console/decide", b.form("/console/members/1", "dismiss")), 200, "Dismissed")
	}
}

func TestAStalePreviewRevokesNothing(t *testing.T) {
	b, site := startSignedIn(t, 1)
	var stale []url.Values
	for id := 1; id <= 4; id++ {
		apitest.Call(t, site, api.AddHost, api.NewHost{Name: "w"})
		stale = append(stale, b.form(fmt.Sprint("/console/witnesses/", id), ""))
	}
	site.Inflate(t, 1, true)
	// No preview showed a conviction, so the first revocation that would lift it is refused.
	for i, form := range stale {
		path := fmt.Sprint("/console/witnesses/", i+1)
		if p := b.open(path+"/revoke", form); p.StatusCode != http.StatusOK {
			b.want(p, 409, "than you were shown")
			b.want(b.open(path+"/revoke", b.form(path, "")), 200, "was convicted and is")
			return
		}
		site.VoidRevoked(t)
	}
	t.Error("every stale form was taken")
}

func TestAMembersPageAgreesWithEachStageOfEnforcement(t *testing.T) {
	for _, stage := range []model.Enforcement{model.EnforceObserve, model.EnforceHold, model.EnforceConvict} {
		b, site := startSignedIn(t, 1)
		apitest.Call(t, site, api.ChangePolicy, api.PolicyChange{Enforcement: &stage})
		site.Inflate(t, 1, false)
		before := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 1})
		site.ClaimUnbacked(t, 1, 1)
		paid := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 1}).Awarded > before.Awarded
		for _, path := range []string{"/console/members/1", "/console/"} {
			p := b.open(path, nil)
			b.want(p, 200, "needs new passkey")
			b.lacks(p, "ends by itself")
			if strings.Contains(p.text, "Credit is stopped") == paid || strings.Contains(p.text, "The tracker only observes") != paid {
				t.Errorf("under %s, paid is %v, and %s says:\n%s", stage, paid, path, p.text)
			}
		}
	}
}

func TestLongListsSayWhatTheyLeaveOut(t *testing.T) {
	b, site := startSignedIn(t, 210)
	for id := range model.MemberID(210) {
		site.ClaimUnbacked(t, id+1, 10)
	}
	first, second := b.open("/console/", nil), b.open("/console/?after=200", nil)
	if a, z := strings.Count(first.text, "<article"), strings.Count(second.text, "<article"); a != 200 || z != 10 {
		t.Errorf("the pages have %d and %d cases", a, z)
	}
	b.want(first, 200, "More cases")
	b.lacks(second, "More cases")
	b.want(first, 200, "Fewer than three witness machines are live")

	b.want(b.open("/console/find?q=user", nil), 200, "only the first 50 matches")
	b.lacks(b.open("/console/find?q=user+20", nil), "only the first 50 matches")
	b.want(b.open("/console/find?q="+url.QueryEscape("User 17 #17"), nil), 200, "<title>Member user 17 #17")

	site.ClaimUnbacked(t, 1, 2100)
	member := b.open("/console/members/1", nil)
	b.want(member, 200, "Verdicts <small>2,110</small>")
	b.want(member, 200, "200 of 2,100 torrents")
	b.want(member, 200, "among the latest 2,000 verdicts")
	_, holds, _ := strings.Cut(member.text, "Upload by torrent <small>")
	if holds, _, _ = strings.Cut(holds, "</section>"); !strings.Contains(holds, fmt.Sprintf("?from=%d", site.Engine.NowMs()-24*apitest.IntervalMs)) {
		t.Error("a held torrent's link does not lead to its claim")
	}
}

func TestPagesSayThatAShardIsMissing(t *testing.T) {
	b, site := startSignedIn(t, 1)
	site.Down.Store(new(backtest.Layout.MemberGroup(1)))
	b.want(b.open("/console/", nil), 200, "A shard does not answer")
	b.want(b.open("/console/witnesses", nil), 200, "A shard does not answer")
	site.Down.Store(new(backtest.Layout.TorrentGroups()[0]))
	b.want(b.open("/console/members/1", nil), 200, "A shard does not answer")
	b.want(b.open("/console/witnesses", nil), 200, "A shard does not answer")
}

func TestAnAutomaticBanIsShownAsTheClusters(t *testing.T) {
	b, site := startSignedIn(t, 1)
	apitest.Call(t, site, api.ChangePolicy, api.PolicyChange{AutomaticBans: new(true)})
	site.Inflate(t, 1, true)
	if err := site.Service.Round(); err != nil {
		t.Fatal(err)
	}
	b.want(b.open("/console/members/1", nil), 200, "Convicted while automatic bans were on.")
	b.want(b.open("/console/log", nil), 200, "automatic bans are on")
	b.want(b.open("/console/", nil), 200, "Cases with a banned member: 1")
}

func TestTheClusterPageGivesTheAdviceOfTheStatus(t *testing.T) {
	b, site := startSignedIn(t, 1)
	for advice, edit := range map[string]func(*overview.NodeStatus){
		"cluster vouch --write-off 3":        func(n *overview.NodeStatus) { n.NeedsWriteOff = 3 },
		"lanternhold cluster vouch --config": func(n *overview.NodeStatus) { n.NeedsVouch = true },
		"has a full disk":                    func(n *overview.NodeStatus) { n.DiskFull = true },
		"has a slow disk":                    func(n *overview.NodeStatus) { n.SlowDisk = true },
		"9000 ms off":                        func(n *overview.NodeStatus) { n.BadClock, n.ClockOffsetMs = true, 9000 },
		"its link with node 1":               func(n *overview.NodeStatus) { n.Reachable, n.HeardByOthers = false, true },
	} {
		b.lacks(b.open("/console/cluster", nil), advice)
		site.EditStatus.Store(new(func(s *overview.Status) { edit(&s.Nodes[1]) }))
		b.want(b.open("/console/cluster", nil), 200, advice)
	}
}

func TestASessionEndsAfterTwelveHoursAndALinkOnSigningOut(t *testing.T) {
	b, site := startSignedIn(t, 1)
	const signInForm, hourMs = "Your staff token", model.DayMs / 24
	for _, afterMs := range []int64{12*hourMs - 1000, 1000} {
		b.lacks(b.open("/console/", nil), signInForm)
		if err := site.Engine.Advance(site.Engine.NowMs() + afterMs); err != nil {
			t.Fatal(err)
		}
	}
	b.want(b.open("/console/", nil), 200, signInForm)

	link := console.SignInURL("", apitest.Token)
	b.want(b.open("/console/sign-out", b.form(link, "")), 200, signInForm)
	b.want(b.open(link, nil), 401, "This link has expired")
}
