//go:build debian

package console_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/judge"
)

// chromium drives a real browser. It saves each page that it checks in the
// folder that CONSOLE_SCREENSHOTS names, if there is one.
type chromium struct {
	*testing.T
	ctx context.Context
}

func startChromium(t *testing.T, options ...chromedp.ExecAllocatorOption) chromium {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	// The test runs as root, where Chromium has no sandbox, and loads only its own pages.
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(slices.Concat(chromedp.DefaultExecAllocatorOptions[:], options), chromedp.NoSandbox)...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return chromium{t, ctx}
}

type step = chromedp.Action[chromedp.Void]

func do[T any](c chromium, action chromedp.Action[T]) T {
	c.Helper()
	result, err := chromedp.Run(c.ctx, action)
	if err != nil {
		c.Fatal(err)
	}
	return result
}

// visit runs actions that end in a new page, and checks that page.
func (c chromium) visit(name, text string, actions ...step) {
	c.Helper()
	if _, err := chromedp.RunResponse(c.ctx, actions...); err != nil {
		c.Fatalf("%s: %v", name, err)
	}
	for do(c, chromedp.Evaluate[bool](`document.getAnimations().length > 0`)) { // buttons ignore a second click meanwhile
		time.Sleep(20 * time.Millisecond)
	}
	shown := do(c, chromedp.Text(chromedp.CSS("main")))
	styled := do(c, chromedp.Evaluate[bool](`getComputedStyle(document.querySelector("header")).display == "flex"`))
	fits := do(c, chromedp.Evaluate[bool](`document.documentElement.scrollWidth <= innerWidth`))
	scriptRan := do(c, chromedp.Evaluate[bool](`document.body.append(Object.assign(document.createElement("script"), {text: "window.ran = true"})); !!window.ran`))
	if !strings.Contains(shown, text) || !styled || !fits || scriptRan {
		c.Errorf("%s: styled %v, fits %v, ran a script %v, and should say %q:\n%.1000s", name, styled, fits, scriptRan, text, shown)
	}
	if folder := os.Getenv("CONSOLE_SCREENSHOTS"); folder != "" {
		image := do(c, chromedp.CaptureScreenshot())
		if err := os.WriteFile(filepath.Join(folder, name+".png"), image, 0o644); err != nil {
			c.Fatal(err)
		}
	}
}

func click(selector string) step { return chromedp.Click(chromedp.CSS(selector)) }

func enter(selector, text string) step { return chromedp.SendKeys(chromedp.CSS(selector), text) }

func TestAnAppealInChromium(t *testing.T) {
	site, _ := apitest.StartWithCheats(t)
	cases := apitest.Call(t, site, api.ListCases, api.CaseListing{}).Cases
	i := slices.IndexFunc(cases, func(c api.Case) bool { return len(c.Members) > 2 && c.Convicted > 0 })
	if i < 0 {
		t.Fatalf("no ring has a convicted member: %+v", cases)
	}
	ring := apitest.Call(t, site, api.GetCase, api.MemberRef{ID: cases[i].ID})
	convicted := slices.DeleteFunc(ring.Standings, func(s api.Dossier) bool { return s.Standing != judge.Convicted })
	member := slices.MaxFunc(convicted, func(a, b api.Dossier) int { return cmp.Compare(a.Credited, b.Credited) }).Member
	const reason = `input[name="reason"]`

	c := startChromium(t)
	do(c, chromedp.EmulateViewport(1280, 960))
	c.visit("sign-in", "Your staff token", chromedp.Navigate(site.URL))
	c.visit("cases", "Open cases", enter("#token", addStaff(t, site, "admin")+"\r"))
	c.visit("ring", "Each member's own evidence", click(fmt.Sprintf(`h2 a[href="/console/cases/%d"]`, ring.ID)))
	c.visit("swarm", "Claims against the baseline", click(".matrix a.hash"))
	c.visit("member", "Largest claims not credited at once", enter(`input[name="q"]`, fmt.Sprint(member, "\r")))

	// Enter in the reason field must not ban anyone.
	do(c, enter(reason, "Checked the audits.\r"))
	if apitest.Call(t, site, api.GetMember, api.MemberRef{ID: member}).Banned {
		t.Error("Enter confirmed the ban")
	}
	c.visit("banned", "The ban is confirmed", click(`button[value="ban"]`))
	c.visit("pardon", "The site will be paid", click("#pardon"))
	c.visit("pardoned", "<b>Appeal</b> upheld", enter(reason, "<b>Appeal</b> upheld"), click(`button[value="pardon"]`))
	c.visit("replay", "Identical", click("#replay"))
	if m := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: member}); m.Banned || m.Standing != judge.Good {
		t.Errorf("after the pardon: %+v", m)
	}

	c.visit("witnesses", "Coverage", click(`nav a[href="/console/witnesses"]`))
	c.visit("revocation", "Nothing has changed yet", click(`a[href="/console/witnesses/1"]`))
	c.visit("revoked", "The machine is revoked", enter(reason, "Stolen"), click("#revoke"))
	c.visit("log", "members: pardon", click(`nav a[href="/console/log"]`))
	c.visit("cluster", "Hot torrents", click(`nav a[href="/console/cluster"]`))
	site.CutOff.Store(true)
	c.visit("unconfirmed", "cannot check a staff account", chromedp.Reload())
	c.visit("cut-off", "lanternhold cluster vouch", enter("#token", apitest.Token+"\r"))
	site.CutOff.Store(false)

	do(c, chromedp.EmulateViewport(400, 800))
	c.visit("phone-member", "Pardon", chromedp.Navigate(fmt.Sprintf("%s/console/members/%d", site.URL, member)))
	c.visit("phone-cases", "Open cases", click(".brand"))
	c.visit("paused", "Convictions are paused", click("#pause"))
	c.visit("signed-out", "Your staff token", click("#sign-out"))
}

func TestRevokingALyingHostInChromium(t *testing.T) {
	site, members := apitest.StartWithCheats(t)
	for _, m := range members {
		apitest.Call(t, site, api.ChangeMember, api.MemberChange{MemberRef: api.MemberRef{ID: m.Member}, Name: new(fmt.Sprintf("user%dx", m.Member))})
	}
	// Whether it lied makes no difference to the console, so this takes a host that some conviction needs.
	var host api.Revocation
	for _, m := range apitest.Call(t, site, api.ListHosts, api.None{}).Hosts {
		if preview := apitest.Call(t, site, api.PreviewRevocation, api.HostRef{ID: m.ID}); preview.ConvictionsUndone > host.ConvictionsUndone {
			host = preview
		}
	}
	if host.ConvictionsUndone == 0 {
		t.Fatal("no conviction rests on one host")
	}
	victim := api.MemberRef{ID: host.Members[0].Member}
	name, hostPage := fmt.Sprintf("user%dx", victim.ID), fmt.Sprintf("%s/console/witnesses/%d", site.URL, host.Host)
	const reason = `input[name="reason"]`

	c := startChromium(t)
	do(c, chromedp.EmulateViewport(1280, 1600))
	c.visit("asked-to-sign-in", "Your staff token", chromedp.Navigate(fmt.Sprintf("%s/console/members/%d", site.URL, victim.ID)))
	c.visit("victim", "Upload by torrent", enter("#token", addStaff(t, site, "admin")+"\r"))
	c.visit("victim-banned", "The ban is confirmed for "+name, enter(reason, "Convicted"), click(`button[value="ban"]`))
	c.visit("cases-left", "Cases with a banned member: 1", click(".brand"))
	c.visit("banned-list", "have a banned member", click("#banned"))
	c.visit("preview", "and unbanned", chromedp.Navigate(hostPage))
	c.visit("lifted", "its ban is lifted", enter(reason, "It lies"), click("#revoke"))
	logged := apitest.Call(t, site, api.AuditLog, api.LogListing{}).Length
	c.visit("reloaded", "The machine is revoked", chromedp.Reload())
	apitest.Call(t, site, api.RevokeHost, api.HostRevocation{HostRef: api.HostRef{ID: host.Host}, Reason: "Again"})
	if again := apitest.Call(t, site, api.AuditLog, api.LogListing{}).Length; again != logged {
		t.Errorf("a reload and a second revocation were logged %d times", again-logged)
	}

	site.VoidRevoked(t)
	if err := site.Service.Round(); err != nil {
		t.Fatal(err)
	}
	c.visit("search", "Members", enter(`input[name="q"]`, "USER1\r"))
	c.visit("void", "Its machine is revoked", enter(`input[name="q"]`, name+"\r"))
	c.visit("effects", "its ban is lifted", click(`nav a[href="/console/log"]`))
	c.visit("revoked-host", "revoked already", chromedp.Navigate(hostPage))
	if m := apitest.Call(t, site, api.GetMember, victim); m.Banned || m.Standing == judge.Convicted {
		t.Errorf("after the revocation: %+v", m)
	}
}
