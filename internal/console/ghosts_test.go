package console_test

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestStaffChargeAGhostLeecherInTheConsole(t *testing.T) {
	site, _ := apitest.StartAfter(t, "ghost-leechers+canaries", 200, 24*apitest.IntervalMs)
	ghosts := apitest.Call(t, site, api.ListGhosts, api.GhostListing{}).Ghosts
	i := slices.IndexFunc(ghosts, func(g canary.Ghost) bool { return g.Open > 0 })
	if i < 0 {
		t.Fatalf("no open case among %+v", ghosts)
	}
	b, member := newBrowser(t, site), fmt.Sprint("/console/members/", ghosts[i].Member)
	path, csrf := member+"/hidden-downloads", b.signIn(addStaff(t, site, "moderator"))
	b.want(b.open("/console/ghosts", nil), 200, path)
	b.want(b.open(member, nil), 200, path)
	boxes := regexp.MustCompile(`name="up_to_(\w+)" value="(\d+)"`).FindStringSubmatch(b.open(path, nil).text)
	if boxes == nil {
		t.Fatal("there is nothing to tick")
	}
	form := url.Values{"csrf": {csrf}, "next": {path}, "action": {"charge"}, "reason": {"no web seed"}}
	b.want(b.open(path, form), 400, "at least one torrent")
	form.Set("torrent", boxes[1])
	b.want(b.open(path, form), 400, "lacks the amount")
	form.Set("up_to_"+boxes[1], boxes[2])
	b.want(b.open(path, form), 200, "pill ordered")
	form.Set("csrf", b.signIn(addStaff(t, site, "viewer")))
	b.want(b.open(path, form), 403, "may not")
}

func TestTheConsoleGivesTheAmountsOfAChargeInTwoPartsAndOfItsCancellation(t *testing.T) {
	site, _ := apitest.StartAfter(t, "ghost-leechers+canaries", 200, 24*apitest.IntervalMs)
	ghosts := apitest.Call(t, site, api.ListGhosts, api.GhostListing{}).Ghosts
	ghost := ghosts[slices.IndexFunc(ghosts, func(g canary.Ghost) bool { return g.Open > 0 })].Member
	cases := apitest.Call(t, site, api.HiddenDownloads, api.MemberRef{ID: ghost}).Downloads
	k := cases[slices.IndexFunc(cases, func(k canary.Case) bool { return k.Open > 0 })]
	b, member := newBrowser(t, site), fmt.Sprint("/console/members/", ghost)
	path, csrf := member+"/hidden-downloads", b.signIn(addStaff(t, site, "moderator"))
	decide := func(action string, upTo int64) page {
		return b.open(path, url.Values{
			"csrf": {csrf}, "next": {path}, "action": {action}, "reason": {"r"}, "torrent": {k.InfoHash.String()}, "up_to_" + k.InfoHash.String(): {fmt.Sprint(upTo)},
		})
	}
	b.want(b.open(path, nil), 200, "and "+model.FormatBytes(k.OpenCost)+" for what is open")
	b.want(decide("charge", k.Open/5), 200, "ordered</span> <small>"+model.FormatBytes(k.Open/5))
	b.want(decide("charge", k.Open), 200, "for up to "+model.FormatBytes(k.Open-k.Open/5))
	b.want(decide("dismiss", k.Open), 200, "cancelled a charge of up to "+model.FormatBytes(k.Open))
	b.want(b.open(member, nil), 200, "takes back an order of up to "+model.FormatBytes(k.Open))
}
