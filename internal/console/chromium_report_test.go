//go:build debian

package console_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/console"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/report"
	"github.com/lanternhold/lanternhold/internal/upkeep"
)

func TestATrialsReportInChromium(t *testing.T) {
	site, _ := apitest.StartWithCheats(t)
	nowMs := site.Engine.NowMs()
	site.Service.Upkeep.Describe = func(node *upkeep.Node) {
		node.StartedAtMs, node.Announces = nowMs-model.DayMs, map[string]int64{report.Acknowledged: 98_500, "unregistered": 1000, "disabled": 500}
		node.Backups.Places = map[string]int64{"s3://bucket/site": nowMs - model.DayMs/4}
		node.Certificates = []upkeep.Certificate{{Node: 1, Port: "announce", Names: []string{"tracker.example.org"}, ExpiresAtMs: nowMs + 60*model.DayMs, RenewsAtMs: nowMs + 30*model.DayMs}}
	}
	var comparison *report.Comparison
	for hour := range int64(24) {
		next := report.Compare(map[model.MemberID]report.Amounts{1: {Uploaded: hour << 34, Downloaded: hour << 33}, 2: {Uploaded: hour << 30}},
			map[model.MemberID]report.Amounts{1: {Uploaded: hour << 34, Downloaded: hour << 33}, 2: {Uploaded: hour << 31}})
		next.Follow(comparison, nowMs-(24-hour)*model.DayMs/24)
		comparison = next
	}
	apitest.Call(t, site, api.NoteBridge, upkeep.BridgeNote{Comparison: comparison})
	loser := apitest.Call(t, site, api.GetReport, api.None{}).Report.Losers[0].Member
	apitest.Call(t, site, api.ChangeMember, api.MemberChange{MemberRef: api.MemberRef{ID: loser}, Name: new("<b>eve</b>")})
	apitest.Call(t, site, api.ChangePolicy, api.PolicyChange{Enforcement: new(model.EnforceObserve)})

	c := startChromium(t)
	requirePlots := func(links bool) {
		t.Helper()
		plots := do(c, chromedp.Evaluate[int](`[...document.querySelectorAll("svg.chart")].filter(s => s.querySelector("polygon, circle").getBBox().width > 0).length`))
		if linked := do(c, chromedp.Evaluate[bool](`!!document.querySelector("#losers a[href]")`)); plots != 4 || linked != links {
			t.Errorf("the page has %d plots, and links: %v", plots, linked)
		}
	}
	do(c, chromedp.EmulateViewport(1280, 2400))
	c.visit("sign-in-for-report", "Your staff token", chromedp.Navigate(site.URL))
	c.visit("observing", "See what would be held", enter("#token", addStaff(t, site, "viewer")+"\r"))
	c.visit("report", "99.00% of 100000 announces were understood", click(`a[href="/console/report"]`))
	requirePlots(true)
	if good := do(c, chromedp.Text(chromedp.CSS("#good-losers tbody"))); !strings.Contains(good, "good") || strings.Contains(good, "convicted") {
		t.Errorf("the members in good standing are:\n%s", good)
	}
	c.visit("loser", fmt.Sprintf("<b>eve</b> #%d", loser), click("#losers td a"))
	c.visit("upkeep", "The continuous backup at s3://bucket/site has nothing after", click(`nav a[href="/console/cluster"]`))

	var page bytes.Buffer
	if err := console.WriteReport(&page, apitest.Call(t, site, api.GetReport, api.None{}).Report); err != nil {
		t.Fatal(err)
	}
	file := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(page.Bytes()) }))
	defer file.Close()
	c.visit("report-file", "<b>eve</b>", chromedp.Navigate(file.URL))
	requirePlots(false)
	do(c, chromedp.EmulateViewport(400, 1400))
	c.visit("phone-report", "They agree for 1 of 2 members", chromedp.Reload())
}
