//go:build debian

package endtoend_test

import (
	"cmp"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
)

func TestGazellesProtectedMembersLeaveNoAddressOnTheSite(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	b.exec("UPDATE users_main SET IP = '127.0.0.1' WHERE ID = 1")
	b.moveIn()
	b.requireAPI("/v1/members/1", `"hide_address":true`)
	b.requireAPI("/v1/members/2", `"hide_address":false`)
	for _, action := range []string{"update_user&can_leech=1", "add_user&id=1"} {
		b.update(action + "&visible=1&passkey=" + passkey(1))
		b.requireAPI("/v1/members/1", `"hide_address":true`)
	}

	// The site calls before it commits.
	b.exec("UPDATE users_main SET Visible = '0' WHERE ID = 2")
	b.awaitAPI("/v1/members/2", `"hide_address":true`)
	b.update("update_user&can_leech=1&visible=1&passkey=" + passkey(2))
	b.requireAPI("/v1/members/2", `"hide_address":false`)
}

func TestANegativeLimitOnSlotsIsNoLimit(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.exec("INSERT INTO `groups` (id, slug, download_slots) VALUES (4, 'unlimited', -2); UPDATE users SET group_id = id + 2")
	b.moveIn()
	b.requireAPI("/v1/members/1", `"download_slots":5`)
	b.requireAPI("/v1/members/2", `"download_slots":-1`)
}

func TestARowOfOcelotWithoutCountersIsNoBase(t *testing.T) {
	t.Parallel()
	const measured = "-qB4520-" // another client's peer id may be a second machine's too
	b := newSmallSite(t, gazelleSite, 2)
	b.exec(`INSERT INTO xbt_files_users (fid, uid, peer_id, active, announced, mtime, useragent)
		VALUES (1, 1, '%s', 1, 9, UNIX_TIMESTAMP(), ''), (1, 2, '%s', 1, 9, UNIX_TIMESTAMP(), 'hidden')`, measured+id20(1)[len(measured):], measured+id20(2)[len(measured):])
	b.moveIn()
	for member := 1; member <= 2; member++ {
		b.announce(peer{member: member, prefix: measured, hash: id20(1), downloaded: 1000})
		b.announce(peer{member: member, prefix: measured, hash: id20(1), downloaded: 1007, event: "stopped"})
	}
	b.await(b.totals+" ORDER BY id", "1 0 7, 2 0 1007")
}

func TestARefusedAnnounceIsNoActivityOnTheSite(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		sql := map[string]struct{ active, disable, backdate, recent string }{
			"gazelle": {
				"SELECT SUM(active) FROM xbt_files_users", "UPDATE users_main SET Enabled = '2' WHERE ID = 1",
				"UPDATE xbt_files_users SET mtime = 1; UPDATE torrents_leech_stats SET last_action = '2001-01-01'",
				"SELECT fid FROM xbt_files_users WHERE mtime > 1 UNION SELECT TorrentID FROM torrents_leech_stats WHERE last_action > '2002-01-01'",
			},
			"unit3d": {
				"SELECT SUM(active) FROM history", "UPDATE users SET group_id = 2 WHERE id = 1",
				"UPDATE history SET updated_at = '2001-01-01'", "SELECT torrent_id FROM history WHERE updated_at > '2002-01-01'",
			},
		}[f.name]
		b := newSmallSite(t, f, 2)
		b.moveIn()
		b.announce(peer{member: 1, hash: id20(1), event: "started"})
		b.await(sql.active, "1")
		b.exec("%s", sql.disable)
		b.await(sql.active, "0")
		b.exec("%s", sql.backdate)

		target := fmt.Sprintf("%s/%s/announce?info_hash=%s&peer_id=%s&port=6881&uploaded=7&downloaded=0&left=0", b.Nodes[0].AnnounceURL, passkey(1), escapeHash(id20(1)), id20(1))
		if acknowledged(getWith(t.Context(), http.DefaultClient, target)) {
			t.Fatal("the announce was not refused")
		}
		b.awaitMember(1, func(m api.Member) bool { return m.Claimed == 7 })
		b.announce(peer{member: 2, hash: id20(2), event: "started"})
		b.await(sql.active, "1")
		b.await(sql.recent, "2")
	})
}

func TestWhatAPeerSaidBeforeItWasRefusedReachesTheSite(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		state := map[string]string{
			"gazelle": "SELECT active, downloaded, remaining = 0 AND last_action IS NOT NULL FROM xbt_files_users, torrents_leech_stats",
			"unit3d":  "SELECT h.active, client_downloaded, h.seeder AND p.seeder AND p.left = 0 FROM history h, peers p",
		}[f.name]
		b := newSmallSite(t, f, 1)
		bridge := b.moveIn()
		b.download(1, 1, 0)
		b.await(state, "1 0 0")
		bridge.kill()
		for _, event := range []string{"completed", ""} {
			time.Sleep(time.Second)
			b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: event})
		}
		must(t, b.api.JSON(t.Context(), http.MethodPatch, "/v1/members/1", map[string]bool{"disabled": true}, nil))
		b.awaitAPI("/v1/peer-changes", `"refused":true`)
		b.startBridge()
		b.await(state, fmt.Sprint("0 ", torrentBytes, " 1"))
	})
}

func TestGazellesCallIsMadeWhileTheDatabaseHangs(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.moveIn()
	must(t, b.database.command.Process.Signal(syscall.SIGSTOP))
	b.update("update_user&can_leech=0&visible=1&passkey=" + passkey(1))
	b.requireAPI("/v1/members/1", `"can_leech":false`)
	b.requireAPI("/v1/members/1", `"hide_address":false`)
}

// The ledger earns nothing for it, so an estimate would later be taken back.
func TestARunsFirstAnnounceAddsNoSeedTime(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.moveIn()
	b.announce(peer{member: 1, hash: id20(1), event: "started"})
	b.await("SELECT COUNT(*) FROM peers", "1")
	b.exec("UPDATE history SET updated_at = updated_at - INTERVAL 1000 SECOND")
	second := fmt.Sprintf("%s/%s/announce?info_hash=%s&peer_id=%s&port=6882&uploaded=0&downloaded=0&left=0&event=started",
		b.Nodes[0].AnnounceURL, passkey(1), escapeHash(id20(1)), id20(2))
	if !acknowledged(getWith(t.Context(), http.DefaultClient, second)) {
		t.Fatal("the second client was not acknowledged")
	}
	b.await("SELECT COUNT(*) FROM peers", "2")
	if got, err := b.rows("SELECT seedtime FROM history"); got != "0" {
		t.Errorf("the seed time is %s (%v)", got, err)
	}
}

func TestAPeerThatHadLapsedAtTheMoveCountsOnFromItsRow(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.exec("INSERT INTO peers VALUES (1, 1, '%s', x'7f000001', 1001, 'client', 0, 1000, 5, 0, 0, 1, NULL, NULL)", id20(1))
	b.moveIn()
	b.requireAPI("/v1/torrents/"+fmt.Sprintf("%x", id20(1)), `"leechers":0`)
	b.download(1, 1, 1700)
	b.download(1, 1, 1800)
	b.await(b.totals, "1 0 800")
}

func TestTheLapseOfAnEarlierPeerLeavesHistoryToTheLatest(t *testing.T) {
	t.Parallel()
	const history = "SELECT active, seeder, agent, client_downloaded FROM history"
	b := newSmallSite(t, unit3dSite, 1)
	var next atomic.Pointer[string]
	b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/peer-changes" {
			return false
		}
		fmt.Fprintf(w, `{"peers":[%s]}`, *cmp.Or(next.Load(), new("")))
		return true
	})
	b.moveIn()
	change := func(id, atSec, downloaded, left int, more string) {
		next.Store(new(fmt.Sprintf(`{"member":1,"site_id":1,"peer_id":"%x","user_agent":"client %d","last_at":%d000,"downloaded":%d,"left":%d,"announces":1%s}`,
			id20(id), id, 1_700_000_000+atSec, downloaded, left, more)))
	}
	change(1, 0, 10, 90, `,"active":true,"member_active":true`)
	b.await(history, "1 0 client 1 10")
	change(2, 60, 90, 0, `,"member_active":true`)
	b.await(history, "1 1 client 2 90")
	for _, end := range []string{"", `,"refused":true`} {
		change(1, 0, 10, 90, end)
		b.await(history, "0 1 client 2 90")
		b.exec("UPDATE history SET active = 1")
	}
}

// The old bridge wrote seed time up to an announce at 0 s, the upgrade is at 1,000 s, and the peer stops at 1,800 s.
func TestSeedTimeBeforeTheBridgesUpgradeIsKept(t *testing.T) {
	t.Parallel()
	const first = 1_700_000_000
	b := newSmallSite(t, unit3dSite, 1)
	pages := map[string]string{
		"/v1/peer-changes": fmt.Sprintf(`"peers":[{"member":1,"site_id":1,"last_at":%d000,"announces":9}]`, first+1800),
		"/v1/feed":         fmt.Sprintf(`"transfers":[{"member":1,"site_id":1,"at":%d000,"seeded_ms":5000000}]`, first+1800),
	}
	var due sync.Map
	b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		page, scripted := pages[r.URL.Path]
		if _, isDue := due.Load(r.URL.Path); scripted && isDue && r.FormValue("after") == "" {
			fmt.Fprintf(w, `{"next":"end",%s}`, page)
		} else if scripted {
			fmt.Fprintf(w, `{"next":%q}`, r.FormValue("after"))
		}
		return scripted
	})
	b.moveIn()
	b.exec(`UPDATE lanternhold_marks SET value = %d000 WHERE name = 'upgraded_at';
		INSERT INTO history (user_id, torrent_id, agent, client_uploaded, client_downloaded, seeder, immune, seedtime, updated_at)
		VALUES (1, 1, 'client', 0, 0, 1, 0, 3200, TIMESTAMP '1970-01-01 00:00:00' + INTERVAL %d SECOND)`, first+1000, first)
	due.Store("/v1/peer-changes", true)
	b.await("SELECT seedtime FROM history", "5000")
	due.Store("/v1/feed", true)
	b.await("SELECT seedtime, through > 0 FROM history, lanternhold_seeded", "5000 1")
}
