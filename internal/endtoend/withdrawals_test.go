package endtoend_test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// opens reports whether a node takes a secret. Its error says that the node gave no final answer.
type opens func(node local.Node) (bool, error)

// ask sends one request, and follows no redirect.
func (s *site) ask(method, target, body string, header http.Header) (http.Response, string, error) {
	request, err := http.NewRequestWithContext(s.t.Context(), method, target, strings.NewReader(body))
	must(s.t, err)
	request.Header = header
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return http.Response{}, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusServiceUnavailable {
		err = errors.New(string(text))
	}
	return *response, string(text), err
}

// change makes a write, and returns any token in its reply.
func (s *site) change(route, body string) (token string) {
	s.t.Helper()
	method, path, _ := strings.Cut(route, " ")
	reply, err := s.api.Do(s.t.Context(), method, path, "application/json", []byte(body))
	must(s.t, err)
	return string(regexp.MustCompile(`lh_[^"]+`).Find(reply))
}

func (s *site) bearer(token string) opens {
	return func(node local.Node) (bool, error) {
		response, _, err := s.ask(http.MethodGet, node.APIURL+"/v1/members/1", "", http.Header{"Authorization": {"Bearer " + token}})
		return response.StatusCode != http.StatusUnauthorized, err
	}
}

func (s *site) passkeyOf(member int) opens {
	return func(node local.Node) (bool, error) {
		response, body, err := s.ask(http.MethodGet, node.AnnounceURL+peer{member: member, hash: id20(1)}.target(), "", http.Header{})
		return acknowledged(response.StatusCode, body), err
	}
}

// consoleSession signs in at the first node.
func (s *site) consoleSession(token string) (_ opens, signOut func()) {
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	visit := func(method, path, form string) (response http.Response, page string) {
		eventually(s.t, func() (err error) {
			response, page, err = s.ask(method, s.Nodes[0].APIURL+"/console/"+path, form, header)
			return err
		})
		return response, page
	}
	response, _ := visit(http.MethodPost, "sign-in", "token="+url.QueryEscape(token))
	header.Set("Cookie", "lanternhold_session="+response.Cookies()[0].Value)
	_, page := visit(http.MethodGet, "", "")
	csrf := regexp.MustCompile(`name="csrf" value="([^"]+)"`).FindStringSubmatch(page)[1]
	return func(node local.Node) (bool, error) {
		response, _, err := s.ask(http.MethodGet, node.APIURL+"/console/", "", header)
		return response.StatusCode == http.StatusOK, err
	}, func() { visit(http.MethodPost, "sign-out", "csrf="+csrf) }
}

// link greets a node as a front-end node does.
func (s *site) link(token string) opens {
	return func(node local.Node) (bool, error) {
		free, err := freeport.Addrs("127.0.0.1", 2)
		must(s.t, err)
		f := &frontEnd{t: s.t, log: filepath.Join(s.t.TempDir(), "log"), args: []string{
			"front-end-node", "--token", token, "--listen", free[0], "--monitor", free[1], "--nodes", node.PeerAddr,
		}}
		f.start()
		defer f.kill()
		var log []byte
		eventually(s.t, func() (err error) {
			if log, err = os.ReadFile(f.log); !strings.Contains(string(log), node.PeerAddr) {
				err = cmp.Or(err, errors.New("the front-end node says nothing of its link"))
			}
			return err
		})
		if regexp.MustCompile("wrong or was revoked|not a node of the cluster").Match(log) {
			return false, nil
		} else if strings.Contains(string(log), "no link") {
			return false, errors.New(string(log))
		}
		return true, nil
	}
}

// withdrawal is one kind of credential, and one way to end it.
type withdrawal struct {
	opens    opens
	withdraw func()
}

func (s *site) withdrawals() map[string]withdrawal {
	by := func(route, body string) func() { return func() { s.change(route, body) } }
	const scopes, role, reason = `{"scopes":["read"]}`, `{"role":"admin"}`, `{"reason":"A leak"}`
	all := map[string]withdrawal{}
	for kind, c := range map[string]struct {
		path, body string
		use        func(token string) opens
	}{
		"a site's token": {"/v1/tokens/", scopes, s.bearer}, "a staff token": {"/v1/staff/", role, s.bearer}, "a front-end token": {"/v1/front-ends/", "", s.link},
		"a session": {"/v1/staff/in-", role, func(token string) opens { session, _ := s.consoleSession(token); return session }},
	} {
		all[kind+", removed"] = withdrawal{c.use(s.change("PUT "+c.path+"a", c.body)), by("DELETE "+c.path+"a", "")}
		all[kind+", replaced"] = withdrawal{c.use(s.change("PUT "+c.path+"b", c.body)), by("PUT "+c.path+"b", c.body)}
	}
	session, signOut := s.consoleSession(s.change("PUT /v1/staff/c", role))
	all["a session, signed out"] = withdrawal{session, signOut}
	for i, c := range []struct{ way, body string }{{"token", ""}, {"retirement", ""}, {"revocation", reason}} {
		token := s.change("POST /v1/witness-machines", fmt.Sprintf(`{"name":%q}`, c.way))
		all["a witness token, by "+c.way] = withdrawal{s.bearer(token), by(fmt.Sprintf("POST /v1/witness-machines/%d/%s", i+1, c.way), c.body)}
	}
	reset := func(member int) string { return fmt.Sprintf(`{"passkey":%q}`, passkey(100+member)) }
	all["a passkey, reset"] = withdrawal{s.passkeyOf(2), by("PATCH /v1/members/2", reset(2))}
	all["a passkey, disabled"] = withdrawal{s.passkeyOf(3), by("PATCH /v1/members/3", `{"disabled":true}`)}
	all["a passkey, erased"] = withdrawal{s.passkeyOf(4), by("DELETE /v1/members/4", "")}
	var unbacked int64 // only a suspect can be banned
	eventually(s.t, func() error {
		unbacked += 1 << 30
		s.announce(peer{member: 5, hash: id20(1), run: 1, uploaded: unbacked})
		m, err := api.GetMember.Call(s.t.Context(), s.api, &api.MemberRef{ID: 5})
		if err == nil && m.Standing != judge.Suspect {
			err = errors.New("member 5 is no suspect")
		}
		return err
	})
	all["a passkey, banned"] = withdrawal{s.passkeyOf(5), by("POST /v1/members/5/ban", `{"reason":"A leak","on_judgment":true}`)}
	all["a passkey, imported over"] = withdrawal{s.passkeyOf(6), by("POST /v1/import", `{"type":"member","id":6,`+reset(6)[1:])}
	s.change("PATCH /v1/members/7", reset(7))
	all["a passkey, undone"] = withdrawal{s.passkeyOf(107), by(s.undoOfLastChange(), "")}
	s.change("PATCH /v1/members/8", `{"up_percent":200}`)
	undo := s.undoOfLastChange()
	all["a passkey, reset before an earlier change is undone"] = withdrawal{s.passkeyOf(8), func() {
		s.change("PATCH /v1/members/8", reset(8))
		s.change(undo, "")
	}}
	return all
}

func (s *site) undoOfLastChange() (route string) {
	log, err := s.api.Do(s.t.Context(), http.MethodGet, "/v1/audit-log", "", nil)
	must(s.t, err)
	ids := regexp.MustCompile(`"change":"(\w+)"`).FindAllSubmatch(log, -1)
	return fmt.Sprintf("POST /v1/changes/%s/undo", ids[len(ids)-1][1])
}

func (s *site) expectOpens(name string, secret opens, want bool, nodes ...local.Node) {
	s.t.Helper()
	for _, node := range nodes {
		eventually(s.t, func() error {
			got, err := secret(node)
			if err == nil && got != want {
				s.t.Errorf("%s: whether it opens %s is %t", name, filepath.Base(filepath.Dir(node.LogFile)), got)
			}
			return err
		})
	}
}

func restartWithToken(t *testing.T, c *local.Cluster, i int, token string, newDisk bool) {
	t.Helper()
	c.KillNode(i)
	must(t, os.WriteFile(filepath.Join(filepath.Dir(c.Nodes[i].LogFile), "token"), []byte(token), 0o600))
	if newDisk {
		must(t, os.RemoveAll(c.Nodes[i].DataDir))
	}
	must(t, c.StartNode(i))
}

func TestAWithdrawnSecretOpensNothingAgain(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Cluster: quick})
	s := newSite(t, &local.Description{Token: c.Token, Nodes: c.Nodes[:2]})
	s.register(8, id20(1))
	all, kept := s.withdrawals(), map[string]opens{"a token that is kept": s.bearer(s.change("PUT /v1/staff/kept", `{"role":"viewer"}`)), "a passkey that is kept": s.passkeyOf(1)}
	check := func(when string, want bool, nodes ...local.Node) {
		t.Helper()
		for name, w := range all {
			s.expectOpens(name+", "+when, w.opens, want, nodes...)
		}
		for name, secret := range kept {
			s.expectOpens(name+", "+when, secret, true, nodes...)
		}
	}
	check("beforehand", true, c.Nodes...)

	// The last node misses every withdrawal.
	must(t, syscall.Kill(c.Nodes[2].PID, syscall.SIGSTOP))
	for _, w := range all {
		w.withdraw()
	}
	all["a site's token, expired"] = withdrawal{opens: s.bearer(s.change("PUT /v1/tokens/d", `{"scopes":["read"],"expires_in":"1s"}`))}
	all["a staff token, expired"] = withdrawal{opens: s.bearer(s.change("PUT /v1/staff/d", `{"role":"admin","expires_in":"1s"}`))}
	time.Sleep(time.Second)
	must(t, syscall.Kill(c.Nodes[2].PID, syscall.SIGCONT))
	check("after a cut", false, c.Nodes[2], c.Nodes[1], c.Nodes[0])

	first := c.Token
	sealedByFirst, _ := s.consoleSession(s.change("PUT /v1/staff/e", `{"role":"admin"}`))
	second, err := api.RotateOperatorToken.Call(t.Context(), s.api, &api.Rotation{Overlap: "5s"})
	must(t, err)
	time.Sleep(time.Until(time.UnixMilli(second.ExpiresAtMs)))
	all["the operator's token, after its overlap"], all["a session that it sealed"] = withdrawal{opens: s.bearer(first)}, withdrawal{opens: sealedByFirst}
	check("before any restart", false, c.Nodes[0])
	moveTo := func(token string) {
		c.Token = token
		for i := range c.Nodes {
			restartWithToken(t, c, i, token, false)
			s.expectOpens("the operator's new token", s.bearer(token), true, c.Nodes[i])
		}
		s.api = newSite(t, &c.Description).api
	}
	moveTo(second.Token)
	moveTo(s.change("POST /v1/operator-token/rotation", ""))
	backup := filepath.Join(t.TempDir(), "backup.zip")
	must(t, c.AwaitReplicated(t.Context()))
	run(t, "backup", "--api", c.Nodes[0].APIURL, "--token", c.Token, backup)
	s.change("DELETE /v1/operator-token/rotation", "")
	all["the operator's token, after end-rotation"] = withdrawal{opens: s.bearer(second.Token)}
	check("after restarts", false, c.Nodes...)

	restartWithToken(t, c, 2, first, true)
	check("on a machine that was replaced from the kit", false, c.Nodes[2])

	c.Stop()
	dir := filepath.Join(t.TempDir(), "restored")
	run(t, "restore", "--dir", dir, "--nodes", "1", backup)
	restored := localtest.Start(t, local.Options{Dir: dir})
	newSite(t, &restored.Description).change("PATCH /v1/settings", `{"moving_in":false}`)
	all["the operator's token, which a restore replaces"] = withdrawal{opens: s.bearer(c.Token)}
	check("after a restore", false, restored.Nodes...)
}

func TestARotationEndsOnlyOnceEveryNodeHasTheNewToken(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Cluster: quick})
	old, current := c.Token, newSite(t, &c.Description).change("POST /v1/operator-token/rotation", "")
	s := newSite(t, &local.Description{Token: current, Nodes: c.Nodes[:1]})
	for i, behind := range []string{"node 1 and node 2 and node 3 must", "because node 2 and node 3 must", "because node 3 must"} {
		if _, err := api.EndRotation.Call(t.Context(), s.api, &api.RotationEnd{}); client.StatusOf(err) != http.StatusConflict || !strings.Contains(err.Error(), behind) {
			t.Fatalf("with %d nodes restarted, ending it gives %v", i, err)
		}
		// Each crashes before its turn, and then gets a new disk with the new token.
		for _, token := range []string{old, current} {
			restartWithToken(t, c, i, token, token == current)
			s.expectOpens("the old token", s.bearer(old), true, c.Nodes...)
			s.expectOpens("the new token", s.bearer(current), true, c.Nodes...)
			must(t, c.AwaitReplicated(t.Context()))
		}
	}
	s.change("DELETE /v1/operator-token/rotation", "")
	s.expectOpens("the old token", s.bearer(old), false, c.Nodes...)
	s.expectOpens("the new token", s.bearer(current), true, c.Nodes...)
}

func TestANodeThatCannotLearnOfRevocationsEndsItsLinks(t *testing.T) {
	t.Parallel()
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	c := localtest.Start(t, local.Options{Cluster: quick, Nodes: 2})
	s := newSite(t, &local.Description{Token: c.Token, Nodes: c.Nodes[:1]})
	f := s.startFrontEnd(s.addFrontEnd("edge"), donor)
	f.await("/readyz", http.StatusOK, "")
	c.KillNode(1)
	f.awaitLog("cannot check a token")
}
