//go:build debian

package console_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// slowLine passes everything on to the site. It holds back the answer to every other form, which the site has
// taken, until the browser gives that up for its next click.
func slowLine(t *testing.T, site *apitest.Site) (address string, forms *atomic.Int64) {
	target, err := url.Parse(site.URL)
	if err != nil {
		t.Fatal(err)
	}
	proxy, forms := httputil.NewSingleHostReverseProxy(target), new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost || strings.HasSuffix(r.URL.Path, "sign-in") || forms.Add(1)%2 == 0 {
			proxy.ServeHTTP(w, r)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), r)
		<-r.Context().Done()
	}))
	t.Cleanup(server.Close)
	return server.URL, forms
}

// doubleClick sends the page's form twice, and checks the notice that the browser ends on.
func (c chromium) doubleClick(button, notice string) {
	c.Helper()
	const twice = `{ document.querySelector("[role=status]")?.remove(); const b = document.querySelector(%q); b.click(); setTimeout(() => b.click(), 300) }`
	do(c, chromedp.Evaluate[chromedp.Void](fmt.Sprintf(twice, button)))
	if shown := c.awaitNotice(); !strings.Contains(shown, notice) {
		c.Errorf("%s: the page says %q, and not %q", button, shown, notice)
	}
}

// awaitNotice returns the notice of the next page that has one, once that has loaded.
// The browser fails a question that comes while it replaces the page.
func (c chromium) awaitNotice() string {
	c.Helper()
	const read = `document.readyState == "complete" && document.querySelector("[role=status], [role=alert]")?.innerText || ""`
	for {
		shown, err := chromedp.Run(c.ctx, chromedp.Evaluate[string](read))
		if shown != "" {
			return shown
		}
		if !sleep.For(c.ctx, 20*time.Millisecond) {
			c.Fatalf("no page with a notice has loaded (last error: %v)", err)
		}
	}
}

func TestDoubleClicksAndAPardonAmongVerdictsInChromium(t *testing.T) {
	_, site := startSignedIn(t, 2)
	apitest.Call(t, site, api.AddHost, api.NewHost{Name: "w"})
	site.Inflate(t, 1, true)
	site.ClaimUnbacked(t, 1, 10)
	site.Inflate(t, 2, false)
	address, forms := slowLine(t, site)
	const reason = `input[name="reason"]`

	c := startChromium(t)
	do(c, chromedp.EmulateViewport(1280, 1600))
	c.visit("twice-sign-in", "Your staff token", chromedp.Navigate(address+"/console/members/1"))
	c.visit("twice-member", "Confirm ban", enter("#token", addStaff(t, site, "admin")+"\r"))
	do(c, enter(reason, "Convicted"))
	c.doubleClick(`button[value="ban"]`, "The ban is confirmed for user 1")

	c.visit("twice-pardon", "Pardon and pay 10.7 GB", click("#pardon"))
	site.ClaimUnbacked(t, 1, 1)
	do(c, enter(reason, "Appeal"))
	c.doubleClick(`button[value="pardon"]`, "Pardoned: user 1 #1 (10.7 GB; another 1.1 GB")
	if m := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 1}); m.Banned || m.Standing != judge.Good {
		t.Errorf("after the pardon: %+v", m)
	}

	c.visit("twice-moved", "only a retest", chromedp.Navigate(address+"/console/members/2"))
	do(c, enter(`input[name="ip"]`, "2001:db8::1"))
	c.doubleClick(`button[value="confirm"]`, "The address is confirmed")

	c.visit("twice-revocation", "Nothing has changed yet", chromedp.Navigate(address+"/console/witnesses/1"))
	do(c, enter(reason, "Stolen"))
	c.doubleClick("#revoke", "The machine is revoked, and")

	log := fmt.Sprint(apitest.Call(t, site, api.AuditLog, api.LogListing{}).Entries)
	for _, action := range []string{"members.ban ", "members.pardon ", "machines.revoke "} {
		if forms.Load() != 8 || strings.Count(log, action) != 1 {
			t.Errorf("%d forms were sent, and %q is logged %d times", forms.Load(), action, strings.Count(log, action))
		}
	}
}

func TestTheSecondClickOfADoubleClickMissesTheNextPagesButtonInChromium(t *testing.T) {
	_, site := startSignedIn(t, 1)
	for _, name := range []string{"a", "b"} {
		apitest.Call(t, site, api.PutWebhook, api.NewWebhook{NameRef: api.NameRef{Name: name}, URL: site.URL})
	}
	c := startChromium(t)
	do(c, chromedp.EmulateViewport(1280, 1600))
	c.visit("hooks-sign-in", "Your staff token", chromedp.Navigate(site.URL+"/console/webhooks"))
	c.visit("hooks", "Deliveries", enter("#token", apitest.Token+"\r"))
	c.visit("hook-removed", "The webhook is removed", click(`button[value="remove"]`))
	// Putting the page's content back starts its time again.
	const reachable = `{ const main = document.querySelector("main"), b = main.querySelector('button[value="remove"]');
		if (%t) main.parentNode.insertBefore(main, main.nextSibling);
		const at = b.getBoundingClientRect(); document.elementFromPoint(at.x + at.width/2, at.y + at.height/2) == b }`
	for _, justShown := range []bool{false, true} {
		if do(c, chromedp.Evaluate[bool](fmt.Sprintf(reachable, justShown))) == justShown {
			t.Errorf("just shown: %t, and a click reaches the next webhook's button: %[1]t", justShown)
		}
	}
}
