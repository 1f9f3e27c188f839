package console_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/console"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// browser is enough of one to follow redirects and keep a cookie.
type browser struct {
	*testing.T
	site   *apitest.Site
	client *http.Client
}

type page struct {
	*http.Response
	text string
}

func newBrowser(t *testing.T, site *apitest.Site) browser {
	jar, err := cookiejar.New(nil)
	if err != nil {
		t.Fatal(err)
	}
	return browser{t, site, &http.Client{Jar: jar}}
}

func (b browser) open(path string, form url.Values, headers ...string) page {
	b.Helper()
	method := http.MethodGet
	if form != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(b.Context(), method, b.site.URL+path, strings.NewReader(form.Encode()))
	if err != nil {
		b.Fatal(err)
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := b.client.Do(request)
	if err != nil {
		b.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		b.Fatal(err)
	}
	return page{response, string(text)}
}

func (b browser) want(p page, status int, part string) {
	b.Helper()
	if p.StatusCode != status || !strings.Contains(p.text, part) {
		b.Errorf("%s: got %d, want %d with %q in:\n%.3000s", p.Request.URL, p.StatusCode, status, part, p.text)
	}
}

var csrfField = regexp.MustCompile(`name="csrf" value="([^"]+)"`)

// signIn returns the session's form token.
func (b browser) signIn(token string) string {
	b.Helper()
	match := csrfField.FindStringSubmatch(b.open("/console/sign-in", url.Values{"token": {token}}).text)
	if match == nil {
		b.Fatal("signing in failed")
	}
	return match[1]
}

func addStaff(t *testing.T, site *apitest.Site, role string) string {
	return apitest.Call(t, site, api.PutStaff, api.StaffAccount{NameRef: api.NameRef{Name: "ada"}, Role: role}).Token
}

func TestOnlyStaffGetIn(t *testing.T) {
	site := apitest.Start(t)
	b := newBrowser(t, site)
	const signInForm = "Your staff token"
	b.want(b.open("/", nil), 200, signInForm)
	b.want(b.open("/console/cluster", nil, "Authorization", "Bearer "+apitest.Token), 200, signInForm)
	for _, token := range []string{
		"", "wrong", apitest.Call(t, site, api.AddHost, api.NewHost{Name: "w"}).Token,
		apitest.Call(t, site, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: "site"}, Scopes: []string{"review"}}).Token,
	} {
		b.want(b.open("/console/sign-in", url.Values{"token": {token}}), 401, "not the token of a staff account")
	}
	b.want(b.open(console.SignInURL("", "another cluster's token"), nil), 401, signInForm)
	_, ticket, _ := strings.Cut(console.SignInURL("", apitest.Token), "=")
	b.want(b.open("/console/", nil, "Cookie", "lanternhold_session="+ticket), 200, signInForm)

	b.signIn(addStaff(t, site, "viewer"))
	b.want(b.open("/console/", nil), 200, "No open cases")
	b.want(b.open("/console/log", nil), 403, "may not")
	b.want(b.open("/v1/cases", nil), 401, "token")
	apitest.Call(t, site, api.DeleteStaff, api.NameRef{Name: "ada"})
	b.want(b.open("/console/", nil), 200, signInForm)

	b.want(b.open(console.SignInURL("", apitest.Token), nil), 200, "operator (admin)")
}

func TestFormsNeedTheSessionsTokenAndTheRole(t *testing.T) {
	site := apitest.Start(t)
	b, other := newBrowser(t, site), newBrowser(t, site)
	othersToken, csrf := other.signIn(apitest.Token), b.signIn(addStaff(t, site, "moderator"))
	b.want(b.open("/console/convictions", url.Values{}), 403, "another session")
	b.want(b.open("/console/convictions", url.Values{"csrf": {othersToken}}), 403, "another session")
	b.want(b.open("/console/convictions", url.Values{"csrf": {csrf}}, "Sec-Fetch-Site", "cross-site"), 403, "")
	b.want(b.open("/console/enforcement", url.Values{"csrf": {csrf}, "enforcement": {"observe"}}), 403, "may not")
	if log := apitest.Call(t, site, api.AuditLog, api.LogListing{}); log.Length != 1 {
		t.Errorf("refused forms changed something: %+v", log)
	}
	done := b.open("/console/convictions", url.Values{"csrf": {csrf}, "next": {"//elsewhere.invalid/"}})
	b.want(done, 200, "Convictions are paused")
	if policy := done.Header.Get("Content-Security-Policy"); done.Request.URL.Path != "/console/" || !strings.HasPrefix(policy, "default-src 'none'") {
		t.Errorf("ended at %s with policy %q", done.Request.URL, policy)
	}
	other.want(other.open("/console/log", nil), 200, "staff:ada")
	b.want(b.open("/console/sign-out", url.Values{"csrf": {csrf}}), 200, "Your staff token")
}

func TestSigningOutEndsEverySessionOfTheAccount(t *testing.T) {
	site := apitest.Start(t)
	token := addStaff(t, site, "viewer")
	b, laptop, operator := newBrowser(t, site), newBrowser(t, site), newBrowser(t, site)
	laptop.signIn(token)
	operator.signIn(apitest.Token)
	b.want(b.open("/console/sign-out", url.Values{"csrf": {b.signIn(token)}}), 200, "Your staff token")
	laptop.want(laptop.open("/console/", nil), 200, "Your staff token")
	operator.want(operator.open("/console/log", nil), 200, "console: sign out")

	csrf := b.signIn(token)
	site.CutOff.Store(true)
	b.want(b.open("/console/sign-out", url.Values{"csrf": {csrf}}), 503, "could not end your other sessions")
	b.want(b.open("/console/cluster", nil), 200, "Your staff token")
}

func TestTheClusterPageWorksWithoutAQuorum(t *testing.T) {
	site := apitest.Start(t)
	token, b := addStaff(t, site, "viewer"), newBrowser(t, site)
	b.signIn(token)
	site.CutOff.Store(true)
	b.want(b.open("/console/cluster", nil), 503, "cannot check a staff account")
	b.want(b.open("/console/sign-in", url.Values{"token": {token}}), 503, "cannot check a staff account")
	b.want(b.open("/console/sign-in", url.Values{"token": {apitest.Token}}), 200, "<pre>lanternhold cluster vouch --config")
	b.want(b.open("/console/", nil), 503, "cannot answer just now")
}

func TestEveryLinkLeadsToAPageAndTextStaysText(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const hostile, pagesOfAKindMax = `<script>alert("x")</script>`, 12
	site, _ := apitest.StartWithCheats(t)
	b := newBrowser(t, site)
	csrf := b.signIn(apitest.Token)
	apitest.Call(t, site, api.AddHost, api.NewHost{Name: hostile})
	cheat := api.MemberRef{ID: apitest.Call(t, site, api.ListCases, api.CaseListing{}).Cases[0].ID}
	apitest.Call(t, site, api.ChangeMember, api.MemberChange{MemberRef: cheat, Name: new(hostile)})
	first := fmt.Sprint(cheat.ID)
	for _, action := range []string{"audit", "pardon"} {
		form := url.Values{"csrf": {csrf}, "member": {first}, "action": {action}, "reason": {hostile}, "next": {"/console/members/" + first}}
		b.want(b.open("/console/decide", form), 200, `role="status"`)
	}
	b.want(b.open("/console/find?q=%23"+first, nil), 200, "&lt;script&gt;")

	link, number := regexp.MustCompile(`href="(/console/[^"#]*)`), regexp.MustCompile(`/[0-9a-f]+\b(\?.*)?`)
	queue, seen, kinds := []string{"/console/"}, map[string]bool{}, map[string]int{}
	for ; len(queue) > 0; queue = queue[1:] {
		kind := number.ReplaceAllString(queue[0], "/N")
		if seen[queue[0]] || kinds[kind] == pagesOfAKindMax {
			continue
		}
		seen[queue[0]] = true
		kinds[kind]++
		p := b.open(queue[0], nil)
		b.want(p, 200, "")
		if regexp.MustCompile(`<script|ZgotmplZ|NaN|[+-]Inf|%!`).MatchString(p.text) {
			t.Errorf("%s is not clean:\n%s", queue[0], p.text)
		}
		for _, match := range link.FindAllStringSubmatch(p.text, -1) {
			queue = append(queue, match[1])
		}
	}
	for _, kind := range []string{"cases/N", "members/N", "members/N/replay", "members/N/pardon", "members/N/export", "torrents/N", "witnesses/N", "cluster", "log", "log/all"} {
		if kinds["/console/"+kind] == 0 {
			t.Errorf("no link led to %s", kind)
		}
	}
}

func TestBanningARingGivesAPlainAccountOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	site, _ := apitest.StartWithCheats(t)
	b := newBrowser(t, site)
	form := url.Values{"csrf": {b.signIn(apitest.Token)}, "action": {"ban"}, "reason": {"A ring"}}
	var convicted, suspect string
	for _, c := range apitest.Call(t, site, api.ListCases, api.CaseListing{}).Cases {
		for _, id := range c.Members {
			if apitest.Call(t, site, api.GetMember, api.MemberRef{ID: id}).Standing == judge.Convicted {
				convicted = fmt.Sprint(id)
			} else {
				suspect = fmt.Sprint(id)
			}
		}
	}
	form["member"] = []string{convicted, suspect}
	done := b.open("/console/decide", form)
	b.want(done, 200, "The ban is confirmed for #"+convicted+".")
	b.want(done, 200, "Left as they were: member "+suspect+" is not convicted")
	logged := apitest.Call(t, site, api.AuditLog, api.LogListing{}).Length
	b.want(b.open("/console/decide", form), 409, "banned already")
	if again := apitest.Call(t, site, api.AuditLog, api.LogListing{}).Length; again != logged {
		t.Error("the same form was logged again")
	}
	b.want(b.open("/console/members/"+suspect, nil), 200, "What an honest member could change")
	if forged := b.open("/console/?done=Forged&seal=x", nil); strings.Contains(forged.text, "Forged") {
		t.Error("a link made the console say something")
	}
}

func TestAFormIsDroppedOnceItsBrowserHasLeft(t *testing.T) {
	site := apitest.Start(t)
	b := newBrowser(t, site)
	form := url.Values{"enforcement": {"observe"}, "csrf": {b.signIn(addStaff(t, site, "admin"))}}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, site.URL+"/console/enforcement", nil)
	conn, err := net.Dial("tcp", request.Host)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	resume := make(chan struct{})
	site.Lag.Store(new(func() { <-resume }))
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nCookie: %s\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n%s",
		request.URL.Path, request.Host, b.client.Jar.Cookies(request.URL)[0], len(form.Encode()), form.Encode())
	_ = conn.(*net.TCPConn).CloseWrite()
	close(resume)
	reply, _ := io.ReadAll(conn)
	if got := site.Engine.Directory().Policy().Enforcement; got == "observe" || !strings.Contains(string(reply), " 503 ") {
		t.Errorf("enforcement is %s after the reply %.100q", got, reply)
	}
}

func TestADecisionThatFailsMidwaySaysWhatWasDone(t *testing.T) {
	site := apitest.Start(t)
	apitest.Call(t, site, api.Import, api.Lines{Body: []byte(`{"type":"member","id":1,"passkey":"` + strings.Repeat("a", 32) + `"}`)})
	b := newBrowser(t, site)
	form := url.Values{"action": {"audit"}, "member": {"1", "2"}, "csrf": {b.signIn(addStaff(t, site, "admin"))}}
	done := b.open("/console/decide", form)
	b.want(done, 200, "An audit is ordered for")
	b.want(done, 200, "The decision failed at")
}
