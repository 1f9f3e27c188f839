//go:build debian

package endtoend_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/report"
)

// readOnlyDSN names an account that may only read.
func (b *bridged) readOnlyDSN() string {
	b.exec("CREATE USER IF NOT EXISTS watcher@localhost; GRANT SELECT ON test.* TO watcher@localhost")
	return strings.Replace(b.dsn, "bridge@", "watcher@", 1)
}

func (b *bridged) watchArgs(every string) []string {
	return append([]string{
		"bridge", b.name, "--watch", "--api", strings.Join(b.APIURLs(), ","), "--database", b.readOnlyDSN(), "--torrents", b.folder, "--reconcile-every", every,
		"--token", b.addToken("watcher", "read", "manage", "feed"),
	}, b.folderOption()...)
}

func (b *bridged) addToken(name string, scopes ...string) string {
	issued, err := api.PutToken.Call(b.t.Context(), b.api, &api.SiteToken{NameRef: api.NameRef{Name: name}, Scopes: scopes})
	must(b.t, err)
	return issued.Token
}

func (b *bridged) startWatching(every string) *process {
	watcher := startProcess(b.t, append([]string{localtest.Binary(b.t)}, b.watchArgs(every)...)...)
	watcher.awaitLog("the site is being watched")
	return watcher
}

// addToTotals does what the old tracker would.
func (b *bridged) addToTotals(member int, uploaded, downloaded int64) {
	table, key := "users", "id"
	if b.name == "gazelle" {
		table, key = "users_leech_stats", "UserID"
	}
	b.exec("UPDATE %s SET uploaded = uploaded + %d, downloaded = downloaded + %d WHERE %s = %d", table, uploaded, downloaded, key, member)
}

func (s *site) awaitReport(ok func(*report.Report) bool) {
	s.t.Helper()
	eventually(s.t, func() error {
		answer, err := api.GetReport.Call(s.t.Context(), s.api, &api.None{})
		if err == nil && (answer.Report == nil || !ok(answer.Report)) {
			text, _ := json.Marshal(answer)
			err = fmt.Errorf("the report stays at %s", text)
		}
		return err
	})
}

func TestAWatchingBridgeKeepsATrialCurrentAndComparesItsTotals(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		const size, invented = 64 << 20, 8 << 20
		b := newBridged(t, f, local.Options{Cluster: quick, Nodes: 1})
		b.addMembers(3)
		b.addToTotals(1, 5<<30, 1<<30)
		watcher := b.startWatching("1h")
		// No pass follows the first, and yet a new torrent is served, with its file.
		hash := b.publish(1, &swarm.Content{Seed: 1, Size: size})
		b.awaitAPI(fmt.Sprintf("/v1/torrents/%x", hash), `"has_file":true`)
		b.announce(peer{member: 1, hash: hash, event: "started"})
		b.announce(peer{member: 2, hash: hash, left: size, event: "started"})
		b.announce(peer{member: 1, hash: hash, uploaded: size})
		b.announce(peer{member: 2, hash: hash, downloaded: size, event: "completed"})
		b.awaitMember(1, func(m api.Member) bool { return m.Claimed == size })
		get(t.Context(), b.Nodes[0].AnnounceURL+peer{member: 77, hash: hash}.target())
		b.addToTotals(1, size, 0)
		b.addToTotals(2, 0, size)
		b.addToTotals(3, invented, 0)

		// A restart keeps the starting point, and a newcomer's gift is no rise.
		watcher.kill()
		b.exec(b.addMember, 4, passkey(4))
		b.addToTotals(4, 50<<30, 0)
		b.startWatching("1s")
		b.awaitAPI("/v1/members/4", `"opening_uploaded":53687091200`)
		b.awaitReport(func(r *report.Report) bool {
			c := r.Comparison
			return r.Judged == size && r.Announces.Total == 5 && r.Announces.Understood == 4 && c != nil && len(c.Timeline) > 1 &&
				c.Ours == report.Amounts{Uploaded: size, Downloaded: size} && c.Site == report.Amounts{Uploaded: size + invented, Downloaded: size} &&
				c.Members == 3 && c.Agreeing == 2 && c.Furthest[0].Name == "user3"
		})
		b.await("SELECT COUNT(*) FROM information_schema.tables WHERE table_name LIKE 'lanternhold%'", "0")
	})
}

func TestASiteThatHasMovedInIsNotWatched(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.moveIn()
	failsWith(t, "this site has moved in", b.watchArgs("1s")...)
	b.requireAPI("/v1/policy", `"moving_in":false`)
}
