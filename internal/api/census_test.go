package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func startWithMembers(t *testing.T, count int) *apitest.Site {
	site, lines := apitest.Start(t), []byte{}
	for id := 1; id <= count; id++ {
		lines = fmt.Appendf(lines, `{"type":"member","id":%d,"passkey":"%032[1]d"}`+"\n", id)
	}
	apitest.Call(t, site, api.Import, api.Lines{Body: lines})
	return site
}

// seeders makes count of them from "member torrent run endpoint", in which N stands for 1, 2 and so on.
func seeders(count int, pattern string) (all []apitest.Seeder) {
	for n := 1; n <= count; n++ {
		var s apitest.Seeder
		if _, err := fmt.Sscan(strings.ReplaceAll(pattern, "N", fmt.Sprint(n)), &s.Member, &s.Torrent, &s.Run, &s.Endpoint); err != nil {
			panic(err)
		}
		all = append(all, s)
	}
	return all
}

func openCases(t *testing.T, site *apitest.Site) (described string) {
	for _, c := range apitest.Call(t, site, api.ListCases, api.CaseListing{Referred: true}).Cases {
		described += fmt.Sprintf("%v %v %v", c.Concerns, c.Members, c.Standing)
	}
	return described
}

func advance(t *testing.T, site *apitest.Site, ms int64) {
	if err := site.Engine.Advance(site.Engine.NowMs() + ms); err != nil {
		t.Fatal(err)
	}
}

func TestSharingOpensCasesAndHonestSetUpsDoNot(t *testing.T) {
	const leak, group = "[shared_passkey] [1] good", "[shared_address] [1 2 3] good"
	home := seeders(3, "N 1 1 203.0.113.1:400N")
	for name, test := range map[string]struct {
		peers       []apitest.Seeder
		login, want string
	}{
		"a leaked torrent file":        {peers: seeders(20, "1 1 N 203.0.113.N:6881"), want: leak},
		"a leak over IPv6":             {peers: seeders(8, "1 1 N [2001:db8:N::1]:6881"), want: leak},
		"a passkey that friends share": {peers: seeders(8, "1 N 1 203.0.N.1:400N"), want: leak},
		"three accounts at home":       {peers: home, want: group},
		"and logged in from there":     {peers: home, login: "203.0.113.1", want: group},
		"one client on a seedbox":      {peers: slices.Concat(seeders(3, "N N 1 203.0.113.1:5000"), seeders(9, "1N 1 1 203.0.113.1:400N")), want: group},

		"a shared seedbox":            {peers: seeders(12, "N 1 1 203.0.113.1:400N")},
		"a small one, and a login":    {peers: home, login: "198.51.100.1"},
		"a small one, and a home":     {peers: slices.Concat(home, seeders(1, "1 2 1 198.51.100.1:6881"))},
		"a VPN with default ports":    {peers: seeders(20, "N 1 1 203.0.113.1:51413")},
		"a couple":                    {peers: seeders(2, "N 1 1 203.0.113.1:4000")},
		"a pool of addresses":         {peers: seeders(60, "1 N 1 203.0.N.1:4000")},
		"privacy addresses":           {peers: seeders(20, "1 1 N [2001:db8::N]:400N")},
		"five dual-stack machines":    {peers: slices.Concat(seeders(5, "1 1 N 203.0.N.1:400N"), seeders(5, "1 1 N [2001:db8:N::1]:400N"))},
		"many clients on one seedbox": {peers: seeders(20, "1 N 1 203.0.113.1:400N")},
		"an unnamed proxy":            {peers: seeders(3, "N 1 1 127.0.0.1:4000")},
	} {
		t.Run(name, func(t *testing.T) {
			site := startWithMembers(t, 20)
			if test.login != "" {
				apitest.Call(t, site, api.ConfirmAddress, api.AddressRef{MemberRef: api.MemberRef{ID: 1}, IP: test.login})
			}
			watch := func(want string) {
				for range 3 {
					advance(t, site, apitest.IntervalMs)
					site.Seed(t, test.peers...)
					site.TakeCensus(t)
				}
				if got := openCases(t, site); got != want {
					t.Fatalf("the cases are %q, want %q", got, want)
				}
			}
			watch(test.want)
			for id := range model.MemberID(3) {
				apitest.Call(t, site, api.Dismiss, api.Decision{MemberRef: api.MemberRef{ID: 1 + id}, Reason: "Known to us."})
			}
			watch("")
		})
	}
}

func TestNoDecisionClosesAConcernThatStaffHaveNotSeen(t *testing.T) {
	for _, decide := range []*api.Operation[api.Decision, api.DecidedMember]{api.Dismiss, api.Pardon} {
		site, member := startWithMembers(t, 1), api.MemberRef{ID: 1}
		decision := api.Decision{MemberRef: member, Reason: "Nothing here.", Seen: apitest.Call(t, site, api.GetEvidence, member).Seen}
		for range 3 {
			advance(t, site, apitest.IntervalMs)
			site.Seed(t, seeders(20, "1 1 N 203.0.113.N:6881")...)
			site.TakeCensus(t)
		}
		_, err := decide.Call(t.Context(), site.Client, &decision)
		if err == nil || !strings.Contains(err.Error(), "since you looked") || openCases(t, site) == "" {
			t.Fatalf("%s got %v, and left the cases %q", decide.Name, err, openCases(t, site))
		}
		decision.Seen = apitest.Call(t, site, api.ListCases, api.CaseListing{}).Cases[0].Seen
		if seen := apitest.Call(t, site, api.GetEvidence, member).Seen; seen != decision.Seen {
			t.Errorf("the evidence has %q, and the case %q", seen, decision.Seen)
		}
		site.Seed(t, seeders(30, "1 1 N 203.0.113.N:6881")...)
		site.TakeCensus(t) // which only renews it
		if apitest.Call(t, site, decide, decision); openCases(t, site) != "" {
			t.Errorf("%s left the cases %q", decide.Name, openCases(t, site))
		}
	}
}

func TestCrashesBehindAVPNAndASeedboxThatFillsUpOpenNoCase(t *testing.T) {
	site := startWithMembers(t, 21)
	restarts, arrivals := seeders(20, "21 1 N 198.51.N.1:400N"), seeders(20, "N 1 1 203.0.113.1:400N")
	for i := range restarts {
		advance(t, site, apitest.IntervalMs/15)
		site.Seed(t, restarts[i], arrivals[i])
		site.TakeCensus(t)
	}
	if got := openCases(t, site); got != "" {
		t.Errorf("the cases are %q", got)
	}
}

func TestPeersAreFoundByAddressRangeAndID(t *testing.T) {
	site := startWithMembers(t, 1)
	site.Seed(t, slices.Concat(seeders(1500, "1 N 1 203.0.113.1:4000"), seeders(250, "N 2000 1 198.51.100.N:4000"), seeders(1, "2 2000 1 [2001:db8::2]:4000"))...)
	for text, want := range map[string]string{
		"203.0.113.1": "5 false", "::ffff:198.51.100.7": "1 false", "198.51.100.9/29": "8 false", "2001:db8::/32": "1 false", "192.0.2.0/24": "0 false",
		"198.51.100.0/24": "200 true", "-qB5010-0007": "1 false", fmt.Sprintf("%X", "-qB5010-000720000001"): "1 false",
	} {
		found := apitest.Call(t, site, api.SearchPeers, api.PeerSearch{Text: text})
		if got := fmt.Sprint(len(found.Peers), found.More); got != want || len(found.Peers) > 0 && found.Peers[0].UserAgent != "qBittorrent/5.0.1" {
			t.Errorf("%q finds %s, want %s: %.500s", text, got, want, fmt.Sprint(found))
		}
	}
	for _, text := range []string{"", "203.0.113", "203.0.113.0/33", "203.0.113.1:4000", strings.Repeat("x", 21)} {
		if _, err := api.SearchPeers.Call(t.Context(), site.Client, &api.PeerSearch{Text: text}); err == nil || !strings.Contains(err.Error(), "q: must be") {
			t.Errorf("%q: %v", text, err)
		}
	}
}
