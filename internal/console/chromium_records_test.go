//go:build debian

package console_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternhold/lanternhold/internal/announcelog"
	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const reasonField = `input[name="reason"]`

func (d desk) text(selector string) string {
	return do(d.chromium, chromedp.Text(chromedp.CSS(selector)))
}

func (d desk) lacks(text string) {
	if d.Helper(); strings.Contains(d.text("main"), text) {
		d.Errorf("the page says %q:\n%s", text, d.text("main"))
	}
}

func (d desk) pass(ms int64) {
	if err := d.site.Engine.Advance(d.site.Engine.NowMs() + ms); err != nil {
		d.Fatal(err)
	}
}

func (d desk) addTorrent() model.InfoHash {
	hash := model.InfoHash{9}
	d.send("POST /v1/import", fmt.Sprintf(`{"type":"torrent","info_hash":"%s","size":1048576,"piece_length":16384}`, hash))
	return hash
}

func TestARepricingNamesItsMultipliersAndCanBeNarrowedInChromium(t *testing.T) {
	d := startDesk(t)
	hash, times, claims := d.addTorrent(), []string{}, []evidence.Finding{}
	for _, change := range [][2]string{{"settings", "200"}, {"members/1", "1000"}, {"members/1", "100"}, {"settings", "100"}} {
		d.pass(2000)
		d.send("PATCH /v1/"+change[0], `{"up_percent":`+change[1]+`}`)
		times = append(times, time.UnixMilli(d.site.Engine.NowMs()).UTC().Format("2006-01-02T15:04:05"))
		claims = append(claims, d.site.PricedNow(t, 1, hash, 1000))
	}
	d.site.Deliver(t, outbox.Usage{Member: 1}, claims[1])
	d.open("reprice?from="+times[0]+"&to="+times[3], "up percent: 200")
	d.visit("too-wide", "Members corrected: 1", enter(reasonField, "A slip"), click("#reprice"))

	address, _ := slowLine(t, d.site)
	d.visit("narrowed", "This takes back the repricing", chromedp.Navigate(address+"/console/reprice?from="+times[1]+"&to="+times[2]))
	d.lacks("up percent: 200")
	do(d.chromium, enter(reasonField, "Only the member"))
	d.doubleClick("#reprice", "Members corrected: 1")
	d.open("members/1", "2.0 kB after corrections")
}

func TestTwoGhostsShareOneGapAndAChargeIsOnRecordInChromium(t *testing.T) {
	d := startDesk(t)
	d.send("POST /v1/import", fmt.Sprintf(`{"type":"member","id":3,"passkey":"%032d"}`, 3))
	hash, settle := d.site.Haunt(t)
	charge := func(notice string) {
		t.Helper()
		d.visit("charge", notice, click(`input[name="torrent"]`), enter(reasonField, "No web seed"), click(`button[value="charge"]`))
	}
	d.open("cases/2", "See the hidden downloads")
	d.open("members/3/hidden-downloads", "100.0 MB")
	do(d.chromium, chromedp.EmulateViewport(360, 800))
	d.open("members/2/hidden-downloads", "a freeleech download costs nothing")
	if !do(d.chromium, chromedp.Evaluate[bool](`document.querySelector("td.open").getBoundingClientRect().right <= innerWidth`)) {
		t.Error("the amount is off a phone's screen")
	}
	do(d.chromium, chromedp.EmulateViewport(1280, 1600))
	charge("for up to 100.0 MB in all before multipliers")
	charge("ordered already")
	d.open("members/3/hidden-downloads", "No hidden downloads")

	d.open("members/2/hidden-downloads", "ordered")
	settle()
	d.visit("stale-dismissal", "no such open hidden download", click(`input[name="torrent"]`), enter(reasonField, "Late"), click(`button[value="dismiss"]`))
	d.open("members/3/hidden-downloads", "No hidden downloads")
	if d.open("log", "bytes: 100.0 MB"); strings.Count(d.text("main"), "hidden: charge") != 1 {
		t.Errorf("the log has %s", d.text("main"))
	}
	d.open("torrents/"+hash.String(), "100.0 MB charged as hidden")

	d.send("POST /v1/members/2/corrections", `{"download":-80000000,"reason":"A refund"}`)
	d.open("members/2", "download of up to 100.0 MB")
	var request api.MemberListing
	request.ID = 2
	export := apitest.Call(t, d.site, api.ExportMember, request)
	if d.text("#charged") != "20.0 MB" || len(export.Entries) != 2 || export.Entries[0].Ordered != apitest.HauntedBytes || export.Entries[1].DownloadRemoved != 80_000_000 {
		t.Errorf("the page shows %s as charged, and the export has %+v", d.text("#charged"), export.Entries)
	}
}

func TestAChargeTakesNoMoreThanItsPageShowedInChromium(t *testing.T) {
	d := startDesk(t)
	d.send("POST /v1/import", fmt.Sprintf(`{"type":"member","id":3,"passkey":"%032d"}`, 3))
	_, settle := d.site.Haunt(t)
	d.open("members/2/hidden-downloads", "100.0 MB")
	// This makes it the form of a page that was loaded when only 20 MB were open.
	const age = `{ const amount = document.querySelector('input[name^="up_to_"]'), shown = amount.value; amount.value = "20000000"; shown }`
	if shown := do(d.chromium, chromedp.Evaluate[string](age)); shown != fmt.Sprint(apitest.HauntedBytes) {
		t.Errorf("the form has the amount %s", shown)
	}
	d.visit("stale-charge", "for up to 20.0 MB", click(`input[name="torrent"]`), enter(reasonField, "No web seed"), click(`button[value="charge"]`))
	settle()
	if d.open("members/2", "download of up to 20.0 MB"); d.text("#charged") != "20.0 MB" {
		t.Errorf("the page shows %s as charged", d.text("#charged"))
	}
}

func TestTheLogIsSiftedForBlundersInChromium(t *testing.T) {
	d := startDesk(t)
	site := d.site.ClientOf(t, apitest.Call(t, d.site, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: "site"}, Scopes: []string{"manage"}}).Token)
	for i := range 300 {
		body := fmt.Sprintf(`{"passkey":"%032d"}`, 1000+i)
		if i == 0 {
			body = `{"up_percent":1000}`
		}
		if _, err := site.Do(t.Context(), "PATCH", "/v1/members/1", "application/json", []byte(body)); err != nil {
			t.Fatal(err)
		}
	}
	d.open("log/all", "passkey")
	d.lacks("up percent")
	d.visit("sifted", "up percent: 100 → 1000", click("#sift"))
	d.lacks("passkey")
}

func TestASecretIsShownOnceAndGoingBackWorksInChromium(t *testing.T) {
	d := startDesk(t)
	goBackTo := func(heading string) {
		t.Helper()
		d.open("cluster", "Nodes")
		do(d.chromium, chromedp.Evaluate[chromedp.Void](`history.back()`))
		for shown := ""; !strings.Contains(shown, heading); {
			// The browser fails a question that comes while it replaces the page.
			shown, _ = chromedp.Run(d.ctx, chromedp.Evaluate[string](`document.readyState == "complete" ? document.body.innerText : ""`))
			if strings.Contains(shown, "ERR_") || strings.Contains(shown, "whsec_") || !sleep.For(d.ctx, 20*time.Millisecond) {
				t.Fatalf("going back shows %s", shown)
			}
		}
	}
	d.open("rotation", "No rotation is under way")
	d.visit("new-token", "shown only now", click("#rotate"))
	d.visit("token-gone", "A rotation is under way", chromedp.Reload())
	d.lacks("lh_")

	add := func(name, shown string) {
		t.Helper()
		d.open("webhooks", "Webhooks")
		d.visit("webhook", shown, enter(`input[name="name"][required]`, name), enter(`input[name="url"]`, d.site.URL), click(`button[value="add"]`))
	}
	add("a", "whsec_")
	d.visit("secret-gone", "Deliveries", chromedp.Reload())
	d.lacks("whsec_")
	add("b", "whsec_")
	goBackTo("Deliveries")
	add("not a name", "name: must")
	goBackTo("Deliveries")
}

func TestAnAuditThatIsOverIsNotUnderWayInChromium(t *testing.T) {
	d := startDesk(t)
	hash, nowMs := d.addTorrent(), d.site.Engine.NowMs()
	apitest.Call(t, d.site, api.AddHost, api.NewHost{Name: "w"})
	for _, text := range []string{
		fmt.Sprintf(`{"type":"announce","at":%d,"member":1,"info_hash":"%s","peer_id":"%[2]s","ip":"192.0.2.1","port":6881,"event":"started","uploaded":0,"downloaded":0,"left":0}`, nowMs, hash),
		fmt.Sprintf(`{"type":"assignment","at":%d,"id":1,"kind":"serving","info_hash":"%s","member":1,"machine":1,"witness":"w","addr":"198.18.0.1:7000",`+
			`"from":%[1]d,"to":%[3]d,"shown":true,"shown_percent":100,"take_bytes":16384,"seed":1}`, nowMs, hash, nowMs+60_000),
	} {
		d.feed(text)
	}
	d.open("witnesses", "Audits under way\n1")
	d.pass(apitest.IntervalMs)
	d.open("witnesses", "Audits under way\n0")
}

func (d desk) feed(text string) {
	for line, err := range trace.Lines(strings.NewReader(text)) {
		if err != nil || d.site.Engine.Feed(line) != nil {
			d.Fatal(text, err)
		}
	}
}

func TestAForfeitIsChartedWhenItHappensInChromium(t *testing.T) {
	d := startDesk(t)
	d.site.ClaimUnbacked(t, 1, 10)
	trickle := func() { // so that the samples are further apart than all the audits
		for range 4000 {
			d.pass(4000)
			d.site.Deliver(t, outbox.Usage{Member: 1}, evidence.Finding{InfoHash: model.InfoHash{9}, WindowStartMs: d.site.Engine.NowMs(), Claimed: 1, Backed: 1, Weighted: 1})
		}
	}
	trickle()
	d.site.Inflate(t, 1, true)
	trickle()
	d.open("members/1", "Not every closed audit is a bet")
	// The outline of the forfeited bytes has only level and upright edges.
	points := do(d.chromium, chromedp.Evaluate[[][2]float64](`Array.from(document.querySelector("polygon.forfeited").points, p => [p.x, p.y])`))
	for i := 1; i < len(points); i++ {
		if from, to := points[i-1], points[i]; to[0]-from[0] > 1 && from[1]-to[1] > 1 {
			t.Errorf("the forfeit is spread from %v to %v", from, to)
		}
	}
	if !slices.ContainsFunc(points, func(p [2]float64) bool { return points[0][1]-p[1] > 10 }) {
		t.Errorf("nothing is charted as forfeited: %v", points)
	}
}

func TestARefusalNamesItsBanOrClientInChromium(t *testing.T) {
	d := startDesk(t)
	for cause, detail := range map[model.Cause]string{model.CausePortBanned: "ban 2, of port 6881", model.CauseClientDenied: "-XL0012-"} {
		d.site.Announces.Add(1, &announcelog.Entry{AtMicros: d.site.Engine.NowMs() * 1000, Cause: cause, Detail: detail})
	}
	d.open("members/1/announces", "That is ban 2, of port 6881.")
	d.open("members/1/announces", "Its peer id begins with -XL0012-.")
}

func TestARefusedCapIsNamedAsThePageNamesItInChromium(t *testing.T) {
	d := startDesk(t)
	apitest.Call(t, d.site, api.AddHost, api.NewHost{Name: "w"})
	d.open("witnesses", "Coverage")
	const send = `{ const field = document.querySelector("[name=mbit]"); field.value = "0.5"; field.form.submit() }`
	d.visit("small-cap", "The cap in Mbit/s must be from 1", chromedp.Evaluate[chromedp.Void](send))
}
