//go:build debian

package endtoend_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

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

func TestASiteThatLeavesPaysOnlyTheLastClaimsThatItsLeechersCouldBack(t *testing.T) {
	t.Parallel()
	const inventor, seeder, leecher, claimed = 1, 2, 3, 1 << 30
	b := newSmallSite(t, unit3dSite, 3)
	var leaving atomic.Bool
	b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		stalled := leaving.Load() && r.Method == http.MethodPatch
		if stalled {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return stalled
	})
	bridge := b.moveIn()
	// The bridge's request to close the cluster comes only after the claims.
	leaving.Store(true)
	leave := append(b.leaveArgs(), "--yes")
	command := startProcess(t, append([]string{localtest.Binary(t)}, leave...)...)
	b.await("SELECT value FROM lanternhold_marks WHERE name = 'leaving'", "1")
	command.kill()
	b.announce(peer{member: inventor, hash: id20(1), event: "started"})
	b.announce(peer{member: seeder, hash: id20(2), event: "started"})
	b.announce(peer{member: leecher, hash: id20(2), left: torrentBytes, event: "started"})
	b.announce(peer{member: inventor, hash: id20(1), uploaded: claimed})
	b.announce(peer{member: seeder, hash: id20(2), uploaded: claimed})
	leaving.Store(false)

	// The bridge does not end without the command's release.
	b.await("SELECT value FROM lanternhold_marks WHERE name = 'last_release'", "1")
	b.await("SELECT id FROM lanternhold_totals WHERE held > 0 ORDER BY id", "1, 2")
	if output := run(t, leave...); !strings.Contains(output, "to 1 members") {
		t.Errorf("the command printed:\n%s", output)
	}
	must(t, bridge.command.Wait())
	b.await("SELECT uploaded FROM users WHERE id <= 2 ORDER BY id", fmt.Sprint("0, ", claimed))
}
