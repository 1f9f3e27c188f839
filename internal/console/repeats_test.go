package console_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// A browser shows only the answer to the second click.
func TestAFormThatIsSentTwiceIsOneDecisionAndSaysSoBothTimes(t *testing.T) {
	for _, c := range []struct{ page, target, action, notice string }{
		{"/console/members/1/pardon", "/console/decide", "pardon", ""},
		{"/console/members/1", "/console/decide", "ban", "The ban is confirmed for user 1"},
		{"/console/members/2", "/console/decide", "judge", "Banned on your own judgment"},
		{"/console/cases/2", "/console/decide", "dismiss", "Dismissed: user 2"},
		{"/console/members/2", "/console/decide", "audit", "An audit is ordered"},
		{"/console/witnesses/1", "/console/witnesses/1/revoke", "", "The machine is revoked"},
	} {
		b, site := startSignedIn(t, 2)
		apitest.Call(t, site, api.AddHost, api.NewHost{Name: "w"})
		site.Inflate(t, 1, true)
		site.ClaimUnbacked(t, 2, 10)
		if c.action == "pardon" {
			c.notice = fmt.Sprintf("Pardoned: user 1 #1 (%s).", model.FormatBytes(apitest.Call(t, site, api.GetEvidence, api.MemberRef{ID: 1}).PardonPays))
		}
		form, colleagues := b.form(c.page, c.action), b.form(c.page, c.action)
		b.want(b.open(c.target, form), 200, c.notice)
		logged := apitest.Call(t, site, api.AuditLog, api.LogListing{}).Length
		b.want(b.open(c.target, form), 200, c.notice)
		if again := apitest.Call(t, site, api.AuditLog, api.LogListing{}).Length; again != logged {
			t.Errorf("%s: the second click was logged", c.notice)
		}
		if text := strings.ToLower(b.open(c.target, colleagues).text); c.action != "audit" && !strings.Contains(text, "nothing changed") {
			t.Errorf("%s: another page's form was taken for a repeat", c.notice)
		}
	}
}

func TestAPardonPaysWhatItsButtonSaidWhileVerdictsKeepArriving(t *testing.T) {
	for _, convicted := range []bool{false, true} {
		b, site := startSignedIn(t, 1)
		if convicted {
			site.Inflate(t, 1, true)
		}
		site.ClaimUnbacked(t, 1, 10)
		shown, form := apitest.Call(t, site, api.GetEvidence, api.MemberRef{ID: 1}), b.form("/console/members/1/pardon", "pardon")
		site.Deliver(t, outbox.Usage{Member: 1}, evidence.Finding{InfoHash: model.InfoHash{9}, WindowStartMs: site.Engine.NowMs(), Claimed: 1e9, Weighted: 3e9})
		b.want(b.open("/console/decide", form), 200, "Pardoned: user 1 #1 (10.7 GB; another 3.0 GB was withheld after you looked")
		if m := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 1}); m.Standing != judge.Good || m.Awarded-shown.Awarded != shown.PardonPays {
			t.Errorf("it was to be paid %d: %+v", shown.PardonPays, m)
		}
		wantWithheld := func(want int) {
			withheld := 0
			for _, claim := range apitest.Call(t, site, api.ExportMember, api.MemberListing{MemberRef: api.MemberRef{ID: 1}}).Claims {
				if claim.Outcome != "pardoned" {
					withheld++
				}
			}
			if withheld != want {
				t.Errorf("the export has %d claims that are not pardoned, want %d", withheld, want)
			}
		}
		wantWithheld(1)
		b.want(b.open("/console/decide", b.form("/console/members/1/pardon", "pardon")), 200, "Pardoned: user 1 #1 (3.0 GB).")
		wantWithheld(0)
	}
}

func TestStaffGiveAndTakeBackTheSitesWord(t *testing.T) {
	b, site := startSignedIn(t, 1)
	b.signIn(addStaff(t, site, "moderator"))
	site.Inflate(t, 1, true)
	say := func(action, ip string) page {
		form := b.form("/console/members/1", action)
		return b.open("/console/members/1/addresses", url.Values{"csrf": form["csrf"], "next": form["next"], "action": {action}, "ip": {ip}})
	}
	home := apitest.Home.Addr().String()
	b.want(say("withdraw", home), 200, "which is not confirmed")
	b.want(say("confirm", " "+home), 200, "that address is confirmed")
	b.want(say("confirm", "home"), 400, "must be one IPv4 or IPv6 address")
	b.want(say("withdraw-all", ""), 200, "0 confirmed")
	log := apitest.Call(t, site, api.AuditLog, api.LogListing{Brief: true})
	if text := fmt.Sprint(log.Entries); strings.Count(text, "members.confirm_address") != 1 || strings.Contains(text, home) {
		t.Errorf("the log of staff's acts: %s", text)
	}
}

func TestAFormWithoutAReasonActsOnceToo(t *testing.T) {
	b, site := startSignedIn(t, 1)
	pause := b.form("/console/", "")
	b.want(b.open("/console/convictions", pause), 200, "The rules are changed")
	apitest.Call(t, site, api.PauseConvictions, api.Pause{})
	b.want(b.open("/console/convictions", pause), 200, "The rules are changed")
	if apitest.Call(t, site, api.GetRules, api.None{}).ConvictionsPaused {
		t.Error("the repeat paused convictions again")
	}
}

func TestARepeatedRepricingShowsItsFirstResult(t *testing.T) {
	b, site := startSignedIn(t, 1)
	line := fmt.Appendf(nil, `{"type":"torrent","info_hash":"%s","size":1048576,"piece_length":16384}`, model.InfoHash{9})
	apitest.Call(t, site, api.Import, api.Lines{Body: line})
	var claims [2]evidence.Finding
	for i, percent := range []string{"1000", "100"} {
		if _, err := site.Client.Do(t.Context(), "PATCH", "/v1/members/1", "application/json", []byte(`{"up_percent":`+percent+`}`)); err != nil {
			t.Fatal(err)
		}
		claims[i] = site.PricedNow(t, 1, model.InfoHash{9}, 1000)
	}
	site.Deliver(t, outbox.Usage{Member: 1}, claims[0])
	form := b.form("/console/reprice?from=2027-01-15T00:00&to=2027-01-16T00:00", "")
	form.Set("from", "2027-01-15T00:00")
	form.Set("to", "2027-01-16T00:00")
	for range 2 {
		b.want(b.open("/console/reprice", form), 200, "Members corrected: 1.")
	}
}
