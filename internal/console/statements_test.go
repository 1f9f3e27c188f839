package console_test

import (
	"bytes"
	"fmt"
	"html"
	"net/url"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/console"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/report"
)

// send posts a page's form with further fields, given as names and values.
func (b browser) send(from, to string, fields ...string) page {
	form := b.form(from, "")
	for i := 0; i < len(fields); i += 2 {
		form.Set(fields[i], fields[i+1])
	}
	return b.open(to, form)
}

func (b browser) decide(from, action string) page {
	return b.open("/console/decide", b.form(from, action))
}

func TestAReportSaysSinceWhenItCountsAndWhatItLeavesOut(t *testing.T) {
	r := &report.Report{FromMs: 1000, ToMs: 9000, Judged: 100, Announces: report.Announces{SinceMs: 5000}}
	for range 26 {
		r.Losers = append(r.Losers, report.Loss{Member: 1, Upload: report.Upload{Judged: 2, UnderConvict: 1}, Standing: judge.Convicted})
	}
	var page bytes.Buffer
	if err := console.WriteReport(&page, r); err != nil {
		t.Fatal(err)
	}
	for _, part := range []string{"No announce has arrived since each node last started.", "the first 25", "Standing by convict", "as if that stage had always been in force"} {
		if !strings.Contains(page.String(), part) {
			t.Errorf("the page lacks %q", part)
		}
	}
}

func TestAMemberThatIsBannedForConductIsNoSuspect(t *testing.T) {
	const rude, faker = 1, 2
	b, site := startSignedIn(t, 2)
	site.ClaimUnbacked(t, faker, 10)
	b.want(b.open("/console/members/1", nil), 200, `href="/console/members/1/ban"`)
	b.want(b.decide("/console/members/1/ban", "without-case"), 200, "Banned without a case")
	b.want(b.decide("/console/members/2", "judge"), 200, "Banned on your own judgment")
	exported := func(member api.MemberRef) api.Export {
		return apitest.Call(t, site, api.ExportMember, api.MemberListing{MemberRef: member})
	}
	if got := exported(api.MemberRef{ID: rude}); got.Standing != judge.Good || !got.Banned || exported(api.MemberRef{ID: faker}).Standing != judge.Suspect {
		t.Errorf("the export has %+v", got)
	}
	if got := apitest.Call(t, site, api.GetStats, api.None{}).Suspects; got != 1 {
		t.Errorf("there are %d suspects", got)
	}

	b.decide("/console/members/1", "dismiss")
	b.want(b.open("/console/members/1", nil), 200, "A ban was lifted")
	b.decide("/console/members/1/ban", "without-case")
	b.lacks(b.open("/console/members/1", nil), "A ban was lifted")
}

func TestAPardonLeavesNoEstimate(t *testing.T) {
	b, site := startSignedIn(t, 1)
	site.ClaimUnbacked(t, 1, 10) // which the pardon credits
	site.Inflate(t, 1, false)
	b.lacks(b.open("/console/members/1", nil), "Nothing to go by")
	b.decide("/console/members/1/pardon", "pardon")
	if apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 1}).Credited == 0 {
		t.Error("the pardon has credited nothing")
	}
	b.want(b.open("/console/members/1", nil), 200, "Nothing to go by")
}

func TestCaseworkLosesNoNoteAndNamesWhoHasLeft(t *testing.T) {
	b, site := startSignedIn(t, 1)
	site.ClaimUnbacked(t, 1, 10)
	addStaff(t, site, "moderator")
	assigned := b.send("/console/cases/1", "/console/cases/1/owner", "owner", "ada", "text", "Half a thought")
	b.want(assigned, 200, "The case is with ada. Your note is added.")
	b.want(b.open("/console/cases/1", nil), 200, "<p>Half a thought</p>")
	b.send("/console/cases/1", "/console/members/1/notes/1/remove")
	b.want(b.open("/console/log", nil), 200, "The note of operator, from")

	b.lacks(b.open("/console/", nil), "no longer work it")
	apitest.Call(t, site, api.DeleteStaff, api.NameRef{Name: "ada"})
	b.want(b.open("/console/", nil), 200, "With ada, who can no longer work it")
	b.want(b.open("/console/cases/1", nil), 200, "and can no longer work it")
}

func TestABanOfAPortSaysSoAndTheLogKeepsWhyItWasLifted(t *testing.T) {
	b, _ := startSignedIn(t, 1)
	b.want(b.send("/console/bans", "/console/bans", "target", "17"), 200, "It is of port 17")
	b.lacks(b.send("/console/bans", "/console/bans", "target", "192.0.2.1"), "It is of")
	b.want(b.open("/console/bans", nil), 200, ">port 17<")
	b.send("/console/bans", "/console/bans/1/lift", "reason", "Meant a member & not a port")
	b.want(b.open("/console/log", nil), 200, "reason: Meant a member &amp; not a port")
}

func TestStepsThatCannotBeUndoneNameTheirRiskOrTheMilderWay(t *testing.T) {
	b, site := startSignedIn(t, 1)
	apitest.Call(t, site, api.AddHost, api.NewHost{Name: "w"})
	b.want(b.open("/console/witnesses/1", nil), 200, "witness-machine retire 1")
	site.EditStatus.Store(new(func(s *overview.Status) { s.Nodes[1].NeedsWriteOff = 3 }))
	b.want(b.open("/console/cluster", nil), 200, "a second lost or restored disk can then lose acknowledged writes")
}

func TestThePolicysFormRefusesInItsOwnWords(t *testing.T) {
	b, _ := startSignedIn(t, 1)
	try := func(field, value string) page {
		return b.open("/console/policy?"+url.Values{field: {value}}.Encode(), nil)
	}
	b.want(try("allowance_bytes", "0"), 200, "It would change")
	b.want(try("allowance_bytes", "9999999 TB"), 200, html.EscapeString("The allowance's limit: is too large"))
	b.want(try("allowance_percent", "101"), 200, html.EscapeString("The allowance's percentage"))
	b.want(b.send("/console/policy", "/console/policy", "witness_budget_ppm", " "), 400, "Nothing changed")
	b.want(b.send("/console/policy", "/console/policy", "witness_budget_ppm", "x"), 400, "The budget: must be")
}

func TestAStaleReleaseAndARepeatedUndoSayThatNothingWasLeftToDo(t *testing.T) {
	b, site := startSignedIn(t, 1)
	site.ClaimUnbacked(t, 1, 1)
	preview := "/console/held/release?standing=good"
	for code := range holdreason.Count {
		preview += fmt.Sprint("&", code, "=on")
	}
	first, second := b.form(preview, ""), b.form(preview+"&members=1", "")
	b.want(b.open("/console/held/release", first), 200, "Members paid: 1.")
	b.want(b.open("/console/held/release", second), 200, "Nothing was released")

	apitest.Call(t, site, api.ChangeMember, api.MemberChange{MemberRef: api.MemberRef{ID: 1}, CanLeech: new(false)})
	log := apitest.Call(t, site, api.AuditLog, api.LogListing{}).Entries
	change := fmt.Sprint("/console/changes/", log[len(log)-1].Change)
	first, second = b.form(change, ""), b.form(change, "")
	b.want(b.open(change, first), 200, "The undo set values back in 1 of 1")
	b.want(b.open(change, second), 200, "Nothing was set back")
}

func TestAnExpiredCertificateRaisesABannerOnCases(t *testing.T) {
	b, site := startSignedIn(t, 1)
	b.lacks(b.open("/console/", nil), "expired certificate")
	site.EditStatus.Store(new(func(s *overview.Status) { s.Nodes[1].ExpiredCertificates = []string{"announce"} }))
	b.want(b.open("/console/", nil), 200, "Node 2 serves an expired certificate.")
}
