//go:build debian

package endtoend_test

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
)

// The members of TestTheSitesJobsSelectWhomTheyShould, and its torrents.
const (
	seederID, leecherID, fakerID, runnerID, importedID = 1, 2, 3, 4, 5
	sharedID, fakedID, abandonedID                     = 1, 2, 3
	contentBytes                                       = 4 << 20
)

// jobs has the condition of each job of a site, with 10 s for "lately", and whom it must select.
var jobs = map[string]map[string]string{
	"gazelle": {
		// Seed time, bonus points and seeding history.
		"SELECT uid, fid, Seeders FROM xbt_files_users JOIN torrents_leech_stats ON TorrentID = fid " +
			"WHERE active AND remaining = 0 AND mtime > UNIX_TIMESTAMP() - 10 ORDER BY uid": "1 1 2, 2 1 2, 3 2 1",
		// The required ratio, and the addresses that staff search.
		"SELECT uid, fid, IP FROM xbt_snatched": "2 1 ",
		// Ratio watch.
		"SELECT UserID FROM users_leech_stats WHERE Uploaded < 0.6 * Downloaded ORDER BY UserID": "3, 4",
		// A token is used up by its snatch, and made the download free.
		"SELECT UserID, Expired, f.Downloaded, s.Downloaded FROM users_freeleeches f JOIN users_leech_stats s USING (UserID)": fmt.Sprint("2 1 ", contentBytes, " 0"),
		// The purge, and a stopped peer's row.
		"SELECT uid, active FROM xbt_files_users WHERE mtime < UNIX_TIMESTAMP() - 10 ORDER BY uid": "4 0, 5 0",
		// The reaper, and the rescue of an upload.
		"SELECT TorrentID FROM torrents_leech_stats WHERE last_action IS NULL OR last_action < NOW() - INTERVAL 10 SECOND": "3",
		"SELECT timespent > 0, announced > 1, ip, LEFT(useragent, 5) FROM xbt_files_users WHERE uid = 1":                   "1 1 127.0.0.11 aria2",
		"SELECT Snatched, Balance FROM torrents_leech_stats WHERE TorrentID = 1":                                           "8 0",
	},
	"unit3d": {
		// AutoFlushPeers and AutoCorrectHistory must find nobody, and AutoDeleteStoppedPeers those that ended.
		"SELECT user_id FROM peers WHERE active AND updated_at < UTC_TIMESTAMP() - INTERVAL 10 SECOND":   "",
		"SELECT user_id FROM history WHERE active AND updated_at < UTC_TIMESTAMP() - INTERVAL 10 SECOND": "",
		"SELECT user_id FROM peers WHERE NOT active ORDER BY user_id":                                    "4, 5",
		// AutoBonAllocation.
		"SELECT p.user_id, t.seeders FROM peers p JOIN history USING (user_id, torrent_id) JOIN torrents t ON t.id = p.torrent_id " +
			"WHERE p.active AND p.seeder AND p.created_at < UTC_TIMESTAMP() - INTERVAL 10 SECOND ORDER BY p.user_id": "1 2, 2 2, 3 1",
		// AutoPreWarning and AutoWarning.
		"SELECT user_id FROM history h JOIN torrents t ON t.id = torrent_id WHERE NOT active AND NOT immune AND actual_downloaded > size / 10 " +
			"AND seedtime < 10 AND h.updated_at < UTC_TIMESTAMP() - INTERVAL 10 SECOND": "4",
		// The jobs that reward seed time, and AutoGroup's ratio.
		"SELECT user_id FROM history WHERE seedtime >= 10 ORDER BY user_id":                         "1, 2, 3",
		"SELECT id FROM users WHERE uploaded < 0.6 * downloaded ORDER BY id":                        "3, 4",
		"SELECT uploaded, actual_uploaded, LEFT(agent, 5) FROM history WHERE user_id = 1":           fmt.Sprint(contentBytes, " ", contentBytes, " aria2"),
		"SELECT uploaded, actual_uploaded > 0 FROM history WHERE user_id = 3":                       "0 1",
		"SELECT user_id, downloaded, actual_downloaded FROM history WHERE completed_at IS NOT NULL": fmt.Sprint("2 0 ", contentBytes),
		"SELECT INET6_NTOA(ip) FROM peers WHERE user_id = 1":                                        "127.0.0.11",
		"SELECT times_completed, balance FROM torrents WHERE id = 1":                                "8 0",
	},
}

// history is what each site has before the move: a token, a snatch count, a cheat's
// download, a hidden member and a live peer. Its values are the size of a torrent and a peer id.
var history = map[string]string{
	"gazelle": `INSERT INTO users_freeleeches VALUES (2, 1, NOW(), 0, 0); UPDATE torrents_leech_stats SET Snatched = 7, Seeders = 9;
		UPDATE users_leech_stats SET Downloaded = %[1]d WHERE UserID = 3; UPDATE users_main SET Visible = '0' WHERE ID = 2;
		INSERT INTO xbt_files_users (fid, uid, peer_id, active, downloaded, remaining, mtime, ip) VALUES (3, 5, '%[2]s', 1, 1000, 2000, UNIX_TIMESTAMP(), '192.0.2.5')`,
	"unit3d": `INSERT INTO freeleech_tokens VALUES (2, 1); UPDATE torrents SET times_completed = 7, seeders = 9; UPDATE users SET downloaded = %[1]d WHERE id = 3;
		INSERT INTO peers VALUES (5, 3, '%[2]s', INET6_ATON('192.0.2.5'), 6881, 'old', 0, 1000, 2000, 0, 1, 1, UTC_TIMESTAMP(), UTC_TIMESTAMP())`,
}

// aria2 runs a member's real client at an address of its own.
func (b *bridged) aria2(member int, content *swarm.Content, seeding bool) {
	dir, host := b.t.TempDir(), fmt.Sprint("127.0.0.1", member)
	file := filepath.Join(dir, "t.torrent")
	must(b.t, os.WriteFile(file, content.File(b.Nodes[0].AnnounceURL+"/"+passkey(member)+"/announce"), 0o600))
	if seeding {
		data, err := io.ReadAll(io.NewSectionReader(content, 0, content.Size))
		must(b.t, err)
		must(b.t, os.WriteFile(filepath.Join(dir, content.Name()), data, 0o600))
	}
	addrs, err := freeport.Addrs(host, 1)
	must(b.t, err)
	startProcess(b.t, "aria2c", "--no-conf", "--quiet", "--dir="+dir, "--interface="+host, "--disable-ipv6", "--check-integrity", "--seed-ratio=0",
		fmt.Sprint("--listen-port=", netip.MustParseAddrPort(addrs[0]).Port()), "--enable-dht=false", "--enable-peer-exchange=false", "--bt-enable-lpd=false", file)
}

func TestTheSitesJobsSelectWhomTheyShould(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		b := newBridged(t, f, local.Options{Cluster: quick, Nodes: 1})
		b.addMembers(5)
		shared := &swarm.Content{Seed: sharedID, Size: contentBytes}
		sharedHash := b.publish(sharedID, shared)
		faked := b.publish(fakedID, &swarm.Content{Seed: fakedID, Size: contentBytes})
		abandoned := b.publish(abandonedID, &swarm.Content{Seed: abandonedID, Size: contentBytes})
		b.exec(history[f.name], contentBytes, id20(importedID))

		plan := run(t, append(b.bridgeArgs(), "--dry-run")...)
		if !strings.Contains(plan, "members to add or change: 5") || !strings.Contains(plan, "files to upload: 3") || b.shows("/v1/members", `"members":[]`) != nil {
			t.Errorf("the dry run changed something, or says:\n%s", plan)
		}
		b.startBridge()
		b.awaitMoveIn()
		must(t, b.shows(fmt.Sprintf("/v1/torrents/%x", sharedHash), `"has_file":true`))
		must(t, b.shows("/v1/members/3", fmt.Sprintf(`"opening_downloaded":%d`, contentBytes)))
		must(t, b.shows("/v1/search?q=user4", `"member":4`))

		b.aria2(seederID, shared, true)
		b.aria2(leecherID, shared, false)
		b.announce(peer{member: runnerID, hash: abandoned, left: contentBytes, event: "started"})
		b.announce(peer{member: runnerID, hash: abandoned, downloaded: contentBytes / 2, left: contentBytes / 2, event: "stopped"})
		// The old tracker knew this peer at 1000 bytes, so that only the rest is charged.
		b.announce(peer{member: importedID, hash: abandoned, downloaded: 1000, left: 2000, event: "stopped"})
		for faker, began := (peer{member: fakerID, hash: faked}), time.Now(); ; faker.uploaded += contentBytes {
			b.announce(faker)
			err := b.checkJobs()
			if err == nil {
				break
			}
			if time.Since(began) > timeout {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		b.awaitMember(fakerID, func(m api.Member) bool { return m.Verdicts > 0 })
		b.await("SELECT id, uploaded FROM ("+f.totals+") t WHERE uploaded > 0", fmt.Sprint(seederID, " ", contentBytes))
	})
}

func (b *bridged) checkJobs() error {
	for query, want := range jobs[b.name] {
		if got, err := b.rows(query); err != nil || got != want {
			return fmt.Errorf("%s: got %q, %v, want %q", query, got, err, want) //nolint:errorlint // it may be nil
		}
	}
	return nil
}

func TestADonorsRowsAreImmuneToWarnings(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.exec(`UPDATE users SET is_donor = 1 WHERE id = 1;
		INSERT INTO history (user_id, torrent_id, agent, client_uploaded, client_downloaded, seeder, immune) VALUES (1, 1, '', 0, 0, 0, 1)`)
	b.moveIn()
	b.snatch(1, 1)
	b.snatch(1, 2)
	b.snatch(2, 1)
	b.await("SELECT user_id, immune FROM history WHERE seeder AND completed_at IS NOT NULL ORDER BY user_id", "1 1, 1 1, 2 0")
}
