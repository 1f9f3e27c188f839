//go:build debian

package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternhold/lanternhold/internal/announcelog"
	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

func (c chromium) search(name, text, want string) {
	c.Helper()
	c.visit(name, want, enter(`input[name="q"]`, text+"\r"))
}

// goBackTo returns the text of the previous page, which the browser may show without a request.
func (c chromium) goBackTo(part string) string {
	c.Helper()
	do(c, chromedp.Evaluate[int]("setTimeout(() => history.back())"))
	for {
		shown, err := chromedp.Run(c.ctx, chromedp.Evaluate[string](`document.readyState == "complete" ? document.body.innerText : ""`))
		if strings.Contains(shown, part) {
			return shown
		}
		if !sleep.For(c.ctx, 20*time.Millisecond) {
			c.Fatalf("the previous page has not loaded (last error: %v)", err)
		}
	}
}

func (c chromium) wantTyped(selector, want string) {
	c.Helper()
	if got := do(c, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q).value`, selector))); got != want {
		c.Errorf("%s holds %q, want %q", selector, got, want)
	}
}

func TestALeakedPasskeyIsWorkedInChromium(t *testing.T) {
	_, site := startSignedIn(t, 5)
	for n := range 20 {
		site.Seed(t, apitest.Seeder{Member: 1, Torrent: 1, Run: n, Endpoint: fmt.Sprintf("203.0.113.%d:6881", n)})
	}
	site.TakeCensus(t)
	site.Announces.Add(1, &announcelog.Entry{AtMicros: 1000 * site.Engine.NowMs(), InfoHash: model.InfoHash{9}, Cause: model.CauseUnregistered})
	const reason, target, typed = `input[name="reason"]`, `input[name="target"]`, `A "public" <index>`

	c := startChromium(t)
	do(c, chromedp.EmulateViewport(1280, 960))
	c.visit("tools-sign-in", "Your staff token", chromedp.Navigate(site.URL))
	c.visit("leak", "at least 20 networks", enter("#token", addStaff(t, site, "moderator")+"\r"))
	c.search("leak-member", "user.1", "shared passkey")
	c.visit("announces", "unregistered torrent", click("#announces"))
	c.visit("traced", "End the trace", click("#trace"))
	c.visit("leak-member-again", "shared passkey", click("h1 a"))
	if shown := c.goBackTo("End the trace"); strings.Contains(shown, "from now on") {
		t.Errorf("going back shows the notice again:\n%s", shown)
	}
	c.visit("member-peers", "qBittorrent/5.0.1", chromedp.Navigate(site.URL+"/console/members/1/peers"))
	c.visit("by-address", "Peers that match 203.0.113.7", click(`a[href="/console/peers?q=203.0.113.7"]`))
	c.search("by-range", "203.0.113.16/30", "203.0.113.19:6881")
	c.search("no-name", "-qB5010-000100010003", "Nothing matches")
	c.wantTyped(`input[name="q"]`, "-qB5010-000100010003")
	c.visit("by-id", "203.0.113.3:6881", click("#find-peers"))

	c.visit("bans", "No range or port", click(`nav a[href="/console/bans"]`))
	c.visit("bad-ban", "must be an address", enter(target, "203.0.113.0/"), enter(reason, typed), click("#ban"))
	c.visit("bad-ban-again", "must be an address", click("#ban"))
	c.wantTyped(reason, typed)
	do(c, chromedp.Evaluate[string](`document.querySelector("[name=target]").value += "24"`))
	site.CutOff.Store(true)
	c.visit("ban-cut-off", "cannot answer", click("#ban"))
	site.CutOff.Store(false)
	c.wantTyped(target, "203.0.113.0/24")
	c.visit("range-banned", typed, click("#again"))
	c.visit("range-lifted", "Ban 1 is lifted", enter("td "+reason, "Gone"), click(".lift"))

	c.visit("leak-case", "shared passkey", click(".brand"))
	apitest.Call(t, site, api.Ban, api.BanDecision{Decision: api.Decision{MemberRef: api.MemberRef{ID: 1}, Reason: "Sold"}, OnJudgment: true})
	c.visit("overtaken", "banned since you looked", enter(reason, "It has a new passkey"), click(`button[value="dismiss"]`))
	c.search("leak-banned", "user 1", "Dismiss")
	c.visit("leak-dismissed", "(dismissal, by staff:ada). Stolen, not sold", enter(reason, "Stolen, not sold"), click(`button[value="dismiss"]`))

	site.InflateUndialled(t, 2, 1)
	c.visit("not-dialled", "could not dial by uTP, which never convict, give evidence of", chromedp.Navigate(site.URL+"/console/cases/2"))
	c.visit("nobody-chosen", "Choose at least one", enter(reason, typed), click(`button[value="dismiss"]`))
	c.wantTyped(reason, typed)

	site.Seed(t, apitest.Seeder{Member: 3, Endpoint: "[2001:db8:aaaa:bbbb:cccc:dddd:eeee:ffff]:65535"})
	do(c, chromedp.EmulateViewport(400, 800))
	for name, text := range map[string]string{"members/1/announces": "Counted", "members/3/peers": "User agent", "bans": "Banned ranges"} {
		c.visit("phone-"+strings.ReplaceAll(name, "/", "-"), text, chromedp.Navigate(site.URL+"/console/"+name))
	}
}
