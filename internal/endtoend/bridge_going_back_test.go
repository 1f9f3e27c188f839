//go:build debian

package endtoend_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// oldSeeders gives torrent 1 the old tracker's row of each member, and has every torrent count three seeders.
func (b *bridged) oldSeeders() (peers, counts string) {
	sql := map[string]struct{ fill, peers, table string }{
		"gazelle": {
			"INSERT INTO xbt_files_users (fid, uid, peer_id, active, uploaded, mtime, ip) SELECT 1, ID, LPAD(ID, 20, 0), 1, 7, UNIX_TIMESTAMP(), '192.0.2.1' FROM users_main",
			"xbt_files_users WHERE active AND", "torrents_leech_stats",
		},
		"unit3d": {
			"INSERT INTO peers SELECT id, 1, LPAD(id, 20, 0), INET6_ATON('192.0.2.1'), id, 'old', 7, 0, 0, 1, 1, 1, UTC_TIMESTAMP(), UTC_TIMESTAMP() FROM users",
			"peers WHERE active AND", "torrents",
		},
		"nexusphp": {
			"INSERT INTO peers (torrent, userid, peer_id, ip, port, uploaded, seeder) SELECT 1, id, LPAD(id, 20, 0), '192.0.2.1', id, 7, 'yes' FROM users",
			"peers WHERE", "torrents",
		},
	}[b.name]
	b.exec("%s; UPDATE %s SET seeders = 3", sql.fill, sql.table)
	b.exec("CREATE TABLE unseeded (n INT); CREATE TRIGGER seen AFTER UPDATE ON %s FOR EACH ROW INSERT INTO unseeded SELECT 1 FROM DUAL WHERE NEW.seeders = 0 AND OLD.seeders > 0", sql.table)
	return "SELECT COUNT(*) FROM " + sql.peers + " uploaded = 7", "SELECT seeders FROM " + sql.table
}

func TestLeavingAtAnyStageOfAMoveKeepsTheOldTrackersPeersAndCounts(t *testing.T) {
	t.Parallel()
	// Each stage is that of the first request that the bridge does not get through.
	for stage, stalls := range map[string]func(path, body string) bool{
		"still closed": func(_, body string) bool { return strings.Contains(body, `"moving_in":false`) },
		"open":         func(path, _ string) bool { return path == "/v1/peer-changes" },
		"written":      func(_, _ string) bool { return false },
	} {
		t.Run(stage, func(t *testing.T) {
			forEverySite(t, func(t *testing.T, f family) {
				b := newQuietSite(t, f, 3)
				peers, counts := b.oldSeeders()
				var leaving atomic.Bool
				b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					body, _ := io.ReadAll(r.Body) // a failure shows at the node
					r.Body = io.NopCloser(strings.NewReader(string(body)))
					stalled := !leaving.Load() && stalls(r.URL.Path, string(body))
					if stalled {
						w.WriteHeader(http.StatusServiceUnavailable)
					}
					return stalled
				})
				bridge := b.startBridge()
				b.await("SELECT moved_in FROM lanternhold_state", "1")
				b.awaitAPI("/v1/policy", fmt.Sprintf(`"moving_in":%v`, stage == "still closed"))
				if stage == "written" {
					b.await(counts, "3, 0, 0")
				}
				startProcess(t, localtest.Binary(t), "bridge", "leave", "--api", b.Nodes[0].APIURL, "--database", b.dsn, "--token", b.Token, "--yes")
				b.await("SELECT value FROM lanternhold_marks WHERE name = 'leaving'", "1")
				bridge.kill()
				leaving.Store(true)
				bridge.start()
				b.await("SELECT value > 1 FROM lanternhold_marks WHERE name = 'leaving'", "1")
				b.await(peers, "3")
				b.await(counts, "3, 0, 0")
				// The site's jobs hide a torrent that they find without seeders.
				b.await("SELECT COUNT(*) FROM unseeded", "2")
			})
		})
	}
}

func TestKnownBugASiteThatLeavesPaysItsLastClaimsUnchecked(t *testing.T) {
	t.Parallel()
	const invented = 1 << 30
	b := newSmallSite(t, unit3dSite, 1)
	var leaving atomic.Bool
	b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		stalled := leaving.Load() && r.Method == http.MethodPatch
		if stalled {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return stalled
	})
	b.moveIn()
	b.announce(peer{member: 1, hash: id20(1), event: "started"})
	// The bridge's request to close the cluster comes only after the claim, which no leecher could back.
	leaving.Store(true)
	startProcess(t, slices.Concat([]string{localtest.Binary(t)}, b.leaveArgs(), []string{"--yes"})...)
	b.await("SELECT value FROM lanternhold_marks WHERE name = 'leaving'", "1")
	b.announce(peer{member: 1, hash: id20(1), uploaded: invented})
	var ledger api.Member
	b.awaitMember(1, func(m api.Member) bool { ledger = m; return m.Claimed == invented && m.Pending == 0 })
	knownbug.ExpectUnsized(t, ledger.Awarded < invented, "%d of %d invented bytes are awarded", ledger.Awarded, invented)
}
