package frontend

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/announcelog"
	"github.com/lanternhold/lanternhold/internal/core/directory"
)

func TestARefusalIsKeptWithItsBanOrClient(t *testing.T) {
	f := start(t)
	expect := func(refusal, detail string) {
		t.Helper()
		f.expect(strings.Replace(announce, peer, "&peer_id=-XL0012-abcdefghijkl&port=6881&uploaded=0&downloaded=0&left=0", 1), 200, refusal)
		if kept := f.server.latest.Of(1); !slices.ContainsFunc(kept, func(e announcelog.Entry) bool { return e.Detail == detail }) {
			t.Errorf("%q is not among %+v", detail, kept)
		}
	}
	decree(f, directory.ChangeRules, directory.RulesChange{Level2Rules: directory.Level2Rules{DeniedClients: &[]string{"-XL"}}})
	expect("deny list", "-XL0012-")
	decree(f, directory.ChangeRules, directory.RulesChange{Level2Rules: directory.Level2Rules{DeniedClients: &[]string{}}})
	for _, ban := range [][2]string{{"6881-6889", "ban 1, of port 6881-6889"}, {"127.0.0.1", "ban 2"}} {
		target, err := directory.ParseBanTarget(ban[0])
		if err != nil {
			t.Fatal(err)
		}
		decree(f, directory.AddBan, directory.Ban{Target: target, Reason: "r"})
		expect("banned", ban[1])
	}
}
