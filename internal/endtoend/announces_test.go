package endtoend_test

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// answer repeats a request from 127.0.0.host until a node gives a final answer.
func (s *site) answer(node int, host byte, target string) (body string) {
	s.t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	from := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
	eventually(s.t, func() error {
		var status int
		if status, body = getWith(s.t.Context(), from, s.Nodes[node].AnnounceURL+target); status != http.StatusOK {
			return fmt.Errorf("%d %q", status, body)
		}
		return nil
	})
	return body
}

// leakPasskey has member 1 seed from 20 addresses, and waits for its case.
func (s *site) leakPasskey() {
	s.t.Helper()
	eventually(s.t, func() error {
		for thief := range 20 {
			s.answer(0, byte(10+thief), peer{member: 1, hash: id20(1), run: 1 + thief}.target())
		}
		found, err := api.GetCase.Call(s.t.Context(), s.api, &api.MemberRef{ID: 1})
		if got := fmt.Sprintf("%v %v", found.Concerns, found.Standing); err == nil && got != "[shared_passkey] good" {
			err = fmt.Errorf("the case is %s", got)
		}
		return err
	})
}

func TestEveryNodeSaysWhyEachAnnounceCountedWhatItDid(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Cluster: quick, Nodes: 3})
	s := newSite(t, &cluster.Description)
	s.register(2, id20(1))
	command := func(args ...string) string {
		return run(t, append(args, "--api", s.Nodes[0].APIURL, "--token", s.Token)...)
	}
	seed := func(uploaded int64) string {
		return peer{member: 2, hash: id20(1), uploaded: uploaded, seq: int(uploaded)}.target()
	}
	s.answer(0, 1, seed(100))
	s.answer(1, 1, seed(400))
	s.answer(2, 1, peer{member: 2, hash: id20(2)}.target())
	s.answer(1, 1, strings.Replace(seed(500), "uploaded=500", "uploaded=x", 1))
	command("peers", "ban", "127.0.0.0/30", "--reason", "Abuse")
	s.answer(0, 1, seed(600))
	if scrape := s.answer(0, 1, "/"+passkey(2)+"/scrape?info_hash="+id20(1)); !strings.Contains(scrape, "address is banned") {
		t.Errorf("a scrape from a banned address gets %q", scrape)
	}
	command("peers", "unban", "1")
	command("peers", "ban", "1000-1002", "--reason", "Throttled")
	s.answer(0, 1, seed(650))
	command("peers", "unban", "2")
	s.answer(2, 1, strings.Replace(seed(650), "seq=650", "seq=651", 1))
	command("member", "trace", "2")
	command("member", "set", "2", "--passkey", passkey(9))
	s.answer(0, 1, seed(660))

	want := []string{
		"refused unknown_passkey", "acknowledged unchanged", "refused port_banned", "refused address_banned",
		"refused malformed", "refused unregistered", "acknowledged counted", "acknowledged first",
	}
	s.awaitMember(2, func(m api.Member) bool { return m.Claimed == 560 })
	read := func(node int) (list api.AnnounceList) {
		one := newSite(t, &local.Description{Token: s.Token, Nodes: s.Nodes[node : node+1]})
		list, err := api.MemberAnnounces.Call(t.Context(), one.api, &api.MemberRef{ID: 2})
		must(t, err)
		return list
	}
	for node := range s.Nodes {
		eventually(t, func() error { return checkAnnounces(read(node), want, 560) })
	}
	metrics, err := newSite(t, &local.Description{Token: s.Token, Nodes: s.Nodes[:1]}).api.Do(t.Context(), http.MethodGet, "/metrics", "", nil)
	if must(t, err); !strings.Contains(string(metrics), `lanternhold_announces_refused_total{cause="port_banned"} 1`) {
		t.Error("the metrics lack the refusal")
	}

	s.leakPasskey()
	if found := command("peers", "find", "127.0.0.28/31"); !strings.Contains(found, "127.0.0.29:1001") || strings.Contains(found, "127.0.0.27") {
		t.Errorf("the search finds:\n%s", found)
	}
	cluster.KillNode(2)
	if shown := command("member", "announces", "2"); !read(1).Partial || !strings.Contains(shown, "uploaded: ") {
		t.Errorf("without a node, the announces are:\n%s", shown)
	}
}

// checkAnnounces allows for attempts that were told to try again, which may have counted what their repeats then did not.
func checkAnnounces(list api.AnnounceList, want []string, claimed int64) error {
	var got []string
	for _, a := range list.Announces {
		if claimed -= a.Counted; a.Outcome != "try_again" && a.Reason != "" {
			got = append(got, a.Outcome+" "+a.Cause)
		}
	}
	retried := len(got) < len(list.Announces)
	same := slices.EqualFunc(got, want, func(got, want string) bool {
		return got == want || retried && got == "acknowledged overtaken" && strings.HasPrefix(want, "acknowledged")
	})
	if exact := claimed == 0 || retried && claimed > 0; list.Partial || !same || !exact {
		return fmt.Errorf("the announces are %+v", list)
	}
	return nil
}
