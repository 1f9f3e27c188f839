//go:build debian

package console_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lanternhold/lanternhold/internal/announcelog"
	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/traffic"
)

const longName = "A.Very.Long.Release.Name.With.No.Spaces.2027.2160p.UHD.BluRay.REMUX-GROUP"

// startWithHolds has three members, of which the first two have bytes held on three torrents.
func startWithHolds(t *testing.T) *apitest.Site {
	site := apitest.Start(t)
	var lines []byte
	for i, name := range []string{"<b>mira</b>", "a_member_with_a_rather_long_name", "faker"} {
		lines = fmt.Appendf(lines, `{"type":"member","id":%d,"passkey":"%032d","name":%q}`+"\n", i+1, i+1, name)
	}
	for i, name := range []string{longName, "<i>An album</i>", ""} {
		lines = fmt.Appendf(lines, `{"type":"torrent","info_hash":"%s","size":9,"piece_length":9,"name":%q}`+"\n", model.InfoHash{byte(0xa0 + i)}, name)
	}
	if err := site.Client.Import(t.Context(), lines); err != nil {
		t.Fatal(err)
	}
	for member := int64(1); member <= 2; member++ {
		findings := []evidence.Finding{{Claimed: 1 << 40, Backed: 1 << 40}}
		for i, reason := range []evidence.Hold{evidence.HoldGap, evidence.HoldUnproved, evidence.HoldOwnTransfer} {
			bytes := member << (30 - i)
			findings = append(findings, evidence.Finding{InfoHash: model.InfoHash{byte(0xa0 + i)}, WindowStartMs: site.Engine.NowMs(), Claimed: bytes, Weighted: 2 * bytes, Hold: reason})
		}
		site.Deliver(t, outbox.Usage{Member: model.MemberID(member), SeededMs: (3 - member) * 20 * model.DayMs}, findings...)
	}
	site.ClaimUnbacked(t, 3, 10)
	if err := site.Engine.Advance(site.Engine.NowMs() + 6*apitest.IntervalMs); err != nil {
		t.Fatal(err)
	}
	return site
}

// atEachWidth runs a test on a desk and on a phone. Its visit also checks that no table hides a column.
func atEachWidth(t *testing.T, test func(c chromium, site *apitest.Site, visit func(name, text string, actions ...step))) {
	browser := startChromium(t)
	for _, width := range []int64{1280, 360} {
		site := startWithHolds(t)
		do(browser, chromedp.EmulateViewport(width, 1100+(1280-width)/2))
		browser.visit("sign-in", "Your staff token", chromedp.Navigate(site.URL))
		browser.visit("cases", "Open cases", enter("#token", addStaff(t, site, "admin")+"\r"))
		test(browser, site, func(name, text string, actions ...step) {
			t.Helper()
			browser.visit(fmt.Sprint(name, "-", width), text, actions...)
			if do(browser, chromedp.Evaluate[bool](`[...document.querySelectorAll(".card, .scroll")].some(e => e.scrollWidth > e.clientWidth + 1)`)) {
				t.Errorf("%s has to be scrolled sideways at %d pixels", name, width)
			}
		})
	}
}

func TestReleasingHeldUploadInChromium(t *testing.T) {
	atEachWidth(t, func(c chromium, site *apitest.Site, visit func(name, text string, actions ...step)) {
		c.visit("member", "What the member sees", chromedp.Navigate(site.URL+"/console/members/1"))
		visit("statement", "<i>An album</i>", click("#statement"))
		visit("bad-link", "Get a new one from the site", chromedp.Navigate(site.URL+"/held/cut-sho"))
		c.visit("cases", "Open cases", chromedp.Navigate(site.URL))
		visit("held", "<b>mira</b>", click(`nav a[href="/console/held"]`))
		visit("seeding", "40 days", click("#by-seeding"))
		visit("held-again", "faker", click("#by-held"))
		visit("release", "cannot be taken back", click("#release"))
		visit("release-refused", `"x" is not a member's id`, enter(`input[name="members"]`, "x"), click("#preview"))
		visit("release-preview", "1.6 GB is left out, since it may rest on free downloads", chromedp.SetValue(chromedp.CSS(`input[name="members"]`), "1, #2"), click("#preview"))
		visit("released", "Released: 3.2 GB, for which the site pays 6.4 GB. Members paid: 2.", enter(`input[name="reason"]`, "After the outage"), click("#pay"))
		if got := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 2}); got.Awarded != 4<<30 {
			t.Errorf("the member has %+v", got.Totals)
		}
		c.visit("release-log", "awarded: 6.4 GB; bytes: 3.2 GB; members: 2", click(`nav a[href="/console/log"]`))
	})
}

func TestWordingABanInChromium(t *testing.T) {
	atEachWidth(t, func(c chromium, site *apitest.Site, visit func(name, text string, actions ...step)) {
		c.visit("policy", "Policy", click(`nav a[href="/console/policy"]`))
		visit("wording", "What clients are told", click("#wording"))
		visit("wording-refused", `has "dead" in it`, enter(`input[name="disabled"]`, "Inactive"), enter(`input[name="banned"]`, "Mind the deadline"), click("#set-wording"))
		visit("wording-set", "The wording is set", chromedp.SetValue(chromedp.CSS(`input[name="banned"]`), `Appeal at "/help"`), click("#set-wording"))
		if got := apitest.Call(t, site, api.GetWording, api.None{}); got.Banned != `Appeal at "/help"` || got.Disabled != "Inactive" {
			t.Errorf("the wording is %+v", got)
		}
	})
}

func TestTracingAFloodInChromium(t *testing.T) {
	atEachWidth(t, func(c chromium, site *apitest.Site, visit func(name, text string, actions ...step)) {
		from, unixSec := netip.MustParseAddr("2001:db8:1234:5678:9abc:def0:1234:5678"), site.Engine.NowMs()/1000
		for i := range 300 {
			sent := traffic.Request{From: from, Member: 2, Cause: model.CauseClientDenied}
			if i%3 == 0 {
				sent = traffic.Request{From: netip.AddrFrom4([4]byte{192, 0, 2, byte(i % 7)}), Member: model.MemberID(i % 2), Cause: model.CauseUnknownPasskey}
			}
			site.Traffic.Add(unixSec, site.Traffic.Draw(unixSec, true), sent)
		}
		site.Announces.Add(2, &announcelog.Entry{AtMicros: unixSec * 1e6, InfoHash: model.InfoHash{0xa0}, Cause: model.CauseClientDenied, From: from})

		c.visit("cluster-traffic", "Most refused members", click(`nav a[href="/console/cluster"]`))
		visit("traffic", "of 300 refusals", click("#more-traffic"))
		visit("announces", "It came from "+from.String(), click(`#traffic a[href="/console/members/2/announces"]`))
		visit("refused", "Members that were refused there", click(`.note a[href^="/console/peers"]`))
		visit("found-by-address", "a_member_with_a_rather_long_name", enter(`input[name="q"]`, from.String()+"\r"))
		visit("traffic-again", "Busiest addresses", chromedp.Navigate(site.URL+"/console/traffic?minutes=60"))
		c.visit("ban-address", "No range or port is banned", click(".ban-address"))
		c.visit("address-banned", "2001:db8:1234:5678::/64", enter(`input[name="reason"]`, "Flood"), click("#ban"))
		visit("traffic-banned", "banned", chromedp.Navigate(site.URL+"/console/traffic"))
		visit("ban-member", "It needs no case", click(".ban-member"))
		c.visit("member-banned", "Banned without a case", enter(`input[name="reason"]`, "Flood"), click("#ban"))
		if !apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 2}).Banned {
			t.Error("the member is not banned")
		}
	})
}

func TestWorkingACaseTogetherInChromium(t *testing.T) {
	atEachWidth(t, func(c chromium, site *apitest.Site, _ func(name, text string, actions ...step)) {
		name := func(page string) string { return fmt.Sprint(page, "-", do(c, chromedp.Evaluate[int](`innerWidth`))) }
		c.visit(name("case"), "Nobody has this case", click(".casework"))
		apitest.Call(t, site, api.AssignCase, api.CaseAssignment{MemberRef: api.MemberRef{ID: 3}, Owner: new("operator")})
		c.visit(name("case-taken"), "has gone to operator since you looked", click("#assign"))
		c.visit(name("case-assigned"), "ada has had this case since", chromedp.SetValue(chromedp.CSS(`select[name="owner"]`), "ada"), click("#assign"))
		c.visit(name("case-noted"), "<script>alert(1)</script>\nAsked by mail", enter(`textarea`, "<script>alert(1)</script>\rAsked by mail"), click("#add-note"))
		c.visit(name("cases-owned"), "With ada · Notes: 1", click(".brand"))
		c.visit(name("cases-mine"), "only the cases of ada", click("#mine"))
		c.visit(name("member-noted"), "Asked by mail", click(`h2 a`))
		c.visit(name("note-removed"), "The note is removed", click(".remove-note"))
	})
}

func TestAReleasePaysOnlyTheChoiceOnTheScreenInChromium(t *testing.T) {
	atEachWidth(t, func(c chromium, site *apitest.Site, visit func(name, text string, actions ...step)) {
		c.visit("release", "cannot be taken back", chromedp.Navigate(site.URL+"/console/held/release"))
		visit("previewed", "Nothing has been paid yet", enter(`input[name="members"]`, "1, 2"), click("#preview"))
		if open := do(c, chromedp.Evaluate[int](`document.querySelectorAll(".fields :is(input:not([type=hidden]), select):enabled").length`)); open != 0 {
			t.Errorf("%d fields can be changed beside the button that pays", open)
		}
		visit("changing", "Preview", click("#change"))
		if do(c, chromedp.Evaluate[bool](`!!document.querySelector("#pay") || document.querySelector("[name=members]").value != "1, 2"`)) {
			t.Error("the earlier choice can be paid while it is changed, or is gone")
		}
		visit("previewed-again", "Nothing has been paid yet", chromedp.SetValue(chromedp.CSS(`input[name="members"]`), "1"), click("#preview"))
		visit("released", "Members paid: 1.", enter(`input[name="reason"]`, "After the outage"), click("#pay"))
	})
}

func TestStaffSeeEachReasonAndWhoIsDisabledInChromium(t *testing.T) {
	atEachWidth(t, func(c chromium, site *apitest.Site, visit func(name, text string, actions ...step)) {
		site.Deliver(t, outbox.Usage{Member: 1}, evidence.Finding{InfoHash: model.InfoHash{0xa0}, WindowStartMs: site.Engine.NowMs(), Claimed: 5e6, Hold: evidence.HoldOwnTransfer})
		c.visit("holds", "only the site's staff can release it", chromedp.Navigate(site.URL+"/console/members/1/holds"))
		c.visit("holds-by-reason", "1.1 GB, swarm mismatch: It is released once", chromedp.Reload())
		apitest.Call(t, site, api.ChangeMember, api.MemberChange{MemberRef: api.MemberRef{ID: 2}, Disabled: new(true)})
		visit("held-disabled", "disabled", chromedp.Navigate(site.URL+"/console/held"))
		visit("release-disabled", "banned, disabled or erased", chromedp.Navigate(site.URL+"/console/held/release?standing=good&swarm_mismatch=on"))
	})
}

func TestAFloodIsPinnedOnNobodyElseAtItsAddressInChromium(t *testing.T) {
	atEachWidth(t, func(_ chromium, site *apitest.Site, visit func(name, text string, actions ...step)) {
		from, unixSec := netip.MustParseAddr("192.0.2.9"), site.Engine.NowMs()/1000
		for _, member := range append(make([]model.MemberID, 300), 2) {
			site.Traffic.Add(unixSec, site.Traffic.Draw(unixSec, false), traffic.Request{From: from, Member: member})
		}
		visit("traffic", "no member and others", chromedp.Navigate(site.URL+"/console/traffic"))
	})
}

func TestACasesNotesOutlastItsLowestMemberInChromium(t *testing.T) {
	atEachWidth(t, func(c chromium, site *apitest.Site, _ func(name, text string, actions ...step)) {
		for _, pair := range [][2]model.MemberID{{1, 2}, {2, 1}} {
			concern := ledger.Concerns{{Member: pair[0], Kind: ledger.ConcernSharedAddress, Amount: 2, Others: pair[1:]}}
			if _, err := ledger.RaiseConcerns.Call(site.Engine.Caller(), site.Engine.Layout().MemberGroup(pair[0]), &concern); err != nil {
				t.Fatal(err)
			}
		}
		c.visit("ring", "Nobody has this case", chromedp.Navigate(site.URL+"/console/cases/1"))
		c.visit("ring-noted", "Do not ban yet", enter(`textarea`, "Do not ban yet"), click("#add-note"))
		apitest.Call(t, site, api.EraseMember, api.MemberRef{ID: 1})
		c.visit("ring-after-erasure", "Do not ban yet", chromedp.Navigate(site.URL+"/console/members/2"))
	})
}
