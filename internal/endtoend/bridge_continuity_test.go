//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// accounts is the table that gives a site's members their ids.
var accounts = map[string]string{"gazelle": "users_main", "unit3d": "users", "nexusphp": "users"}

// dump returns what puts all rows back in one transaction, the bridge's too.
func (b *bridged) dump() (putBack func()) {
	tables, err := b.rows("SHOW TABLES")
	must(b.t, err)
	var saving, loading, making string
	for table := range strings.SplitSeq(tables, ", ") {
		making += fmt.Sprintf("CREATE TABLE dump.`%[1]s` LIKE `%[1]s`;", table)
		saving += fmt.Sprintf("INSERT INTO dump.`%[1]s` SELECT * FROM `%[1]s`;", table)
		loading += fmt.Sprintf("DELETE FROM `%[1]s`; INSERT INTO `%[1]s` SELECT * FROM dump.`%[1]s`;", table)
	}
	b.exec("CREATE DATABASE dump; %s", making)
	whole := func(statements string) {
		eventually(b.t, func() error { // it may lose a deadlock with a bridge
			_, err := b.db.Exec("SET foreign_key_checks = 0; BEGIN;" + statements + "COMMIT; SET foreign_key_checks = 1")
			return err
		})
	}
	whole(saving)
	return func() { whole(loading) }
}

func TestABridgeRefusesANewClusterUntilItsTablesAreDropped(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		b := newSmallSite(t, f, 1)
		bridge := b.moveIn()
		b.download(1, 1, 0)
		b.download(1, 1, 1000)
		b.await(f.totals, "1 0 1000")
		bridge.kill()
		b.stopCluster()
		b.site = newSite(t, &localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Description)

		failsWith(t, "has moved into another cluster", append(b.bridgeArgs(), "--dry-run")...)
		bridge = b.startBridge()
		bridge.awaitLog("has moved into another cluster")
		if bridge.command.Wait() == nil {
			t.Error("the bridge ended without a failure")
		}
		b.requireAPI("/v1/members", `"members":[]`)
		_, tables, _ := strings.Cut(bridge.logged(), "DROP TABLE")
		b.exec("DROP TABLE%s", tables)
		b.moveIn()
		b.announce(peer{member: 1, hash: id20(1), run: 1, left: torrentBytes, event: "started"})
		b.announce(peer{member: 1, hash: id20(1), run: 1, downloaded: 600, left: torrentBytes - 600})
		b.await(f.totals, "1 0 1600")
	})
}

func TestADatabaseThatIsPutBackGivesNewcomersNothingOfThoseItLost(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		b := newSmallSite(t, f, 1)
		bridge := b.moveIn()
		putBack := b.dump()
		b.exec(b.addMember, 2, passkey(2))
		b.exec(b.addTorrent, 2, fmt.Sprintf("%x", id20(2)), int64(torrentBytes))
		b.awaitAPI("/v1/passkeys/"+passkey(2), `"id"`)
		b.awaitAPI(fmt.Sprintf("/v1/torrents/%x", id20(2)), `"site_id":2`)
		b.snatch(1, 2)
		b.snatch(2, 2)
		b.await(f.totals+" ORDER BY id", fmt.Sprintf("1 0 %d, 2 0 %[1]d", int64(torrentBytes)))

		// The bridge notices while it runs, and again at each start.
		putBack()
		remedy := "ALTER TABLE " + accounts[f.name] + " AUTO_INCREMENT = 3;"
		bridge.awaitLog(remedy)
		_ = bridge.command.Wait() // it fails
		failsWith(t, remedy, append(b.bridgeArgs(), "--dry-run")...)
		b.exec(b.addMember+"UPDATE %[3]s SET username = 'newcomer' WHERE id = 2", 2, passkey(99), accounts[f.name])
		b.exec(b.addTorrent, 2, fmt.Sprintf("%x", id20(99)), int64(torrentBytes))
		failsWith(t, "such an id already, or give them new ones: [2]", b.bridgeArgs()...)

		table := accounts[f.name]
		b.exec("SET foreign_key_checks = 0; ALTER TABLE %[1]s MODIFY id %[2]s AUTO_INCREMENT; DELETE FROM %[1]s WHERE id = 2; %[3]s SET foreign_key_checks = 1",
			table, map[string]string{"gazelle": "INT", "unit3d": "INT UNSIGNED", "nexusphp": "BIGINT UNSIGNED"}[f.name], remedy)
		if f.name == "gazelle" {
			b.exec("DELETE FROM users_leech_stats WHERE UserID = 2")
		}
		b.startBridge()
		b.await(f.totals, fmt.Sprint("1 0 ", int64(torrentBytes)))
		b.awaitPass()
		b.await("SELECT COUNT(*) FROM lanternhold_refused", "0")
		b.await(map[string]string{
			"gazelle":  "SELECT Snatched + Seeders + (SELECT COUNT(*) FROM xbt_snatched) + (SELECT COUNT(*) FROM xbt_files_users) FROM torrents_leech_stats WHERE TorrentID = 2",
			"unit3d":   "SELECT times_completed + seeders + (SELECT COUNT(*) FROM history) FROM torrents WHERE id = 2",
			"nexusphp": "SELECT times_completed + seeders + (SELECT COUNT(*) FROM snatched) + (SELECT COUNT(*) FROM hit_and_runs) FROM torrents WHERE id = 2",
		}[f.name], "0")
	})
}

func TestTheOperatorMayGiveALostMembersIDBackToIt(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	bridge := b.moveIn()
	putBack := b.dump()
	b.exec(b.addMember, 2, passkey(2))
	b.awaitAPI("/v1/passkeys/"+passkey(2), `"id"`)
	b.download(2, 1, 0)
	b.download(2, 1, 1000)
	bridge.kill()
	putBack()
	b.exec("INSERT INTO users (id, username, passkey) VALUES (2, 'again', '%s')", passkey(99))
	failsWith(t, "lanternhold bridge approve ids 2", b.bridgeArgs()...)
	if output, err := b.approve("ids", "2"); err != nil {
		t.Fatal(output, err)
	}
	b.startBridge()
	b.awaitAPI("/v1/passkeys/"+passkey(99), `"id":2`)
	b.await("SELECT downloaded FROM users WHERE id = 2", "1000")
}

func TestAMemberThatOnlyTheTrackerHasStopsNoBridge(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	bridge := b.moveIn()
	run(t, "member", "set", "5000", "--passkey", passkey(5000), "--api", b.Nodes[0].APIURL, "--token", b.Token)
	b.awaitAPI("/v1/members/5000", `"disabled":true`)
	bridge.kill()
	b.startBridge()
	b.awaitPass()
}

// No bridge runs between the deletion and the upload, so the tracker hears of neither in time.
func TestWhatIsAnnouncedSinceATorrentWasUploadedAgainGoesToItsNewRow(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		sql := map[string]struct{ change, added, snatchers, counts string }{
			"gazelle": {
				"ALTER TABLE torrents ADD created DATETIME; DELETE FROM torrents_leech_stats; DELETE FROM torrents", "created = NOW()",
				"SELECT uid FROM xbt_snatched WHERE fid = 7", "SELECT Seeders, Snatched FROM torrents_leech_stats",
			},
			"unit3d": {
				"UPDATE torrents SET deleted_at = NOW()", "created_at = NOW()",
				"SELECT user_id FROM history WHERE torrent_id = 7 AND completed_at IS NOT NULL", "SELECT seeders, times_completed FROM torrents WHERE id = 7",
			},
			"nexusphp": {
				"ALTER TABLE torrents ADD added DATETIME; DELETE FROM torrents", "added = " + inChina,
				"SELECT userid FROM snatched WHERE torrentid = 7 AND finished = 'yes'", "SELECT seeders, times_completed FROM torrents WHERE visible = 'yes'",
			},
		}[f.name]
		b := newQuietSite(t, f, 2)
		b.moveIn().kill()
		b.snatch(1, 1)
		b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "stopped"})
		snatched, err := b.rows("SELECT UNIX_TIMESTAMP()")
		must(t, err)
		b.await("SELECT UNIX_TIMESTAMP() > 3 + "+snatched, "1") // the site's stamps have whole seconds
		b.exec("%s", sql.change)
		b.exec(b.addTorrent, 7, fmt.Sprintf("%x", id20(1)), int64(torrentBytes))
		b.exec("UPDATE torrents SET %s WHERE id = 7", sql.added)
		b.snatch(2, 1)
		b.startBridge()
		b.await(sql.snatchers, "2")
		b.await(sql.counts, "1 1")
	})
}

func TestNexusPHPsNewestRowReplacesOneWhoseDeletionWasNotHeardOf(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, nexusphpSite, 1)
	b.bridgeOption = []string{"--reconcile-every", "1h"}
	b.moveIn()
	b.awaitStatus("Torrents without their file", true)
	b.exec("DELETE FROM torrents; INSERT INTO torrents (id, info_hash, size, name, sp_state) VALUES (2, x'%x', 1, 'Again', 2)", id20(1))
	b.awaitAPI(fmt.Sprintf("/v1/torrents/%x", id20(1)), `"down_percent":0`)
	b.requireAPI(fmt.Sprintf("/v1/torrents/%x", id20(1)), `"site_id":2`)
}

func TestARedisThatIsBackFromASnapshotIsFilledAgain(t *testing.T) {
	t.Parallel()
	const members = 4 // the last one's row may come twice, and so mend itself
	b := newQuietSite(t, nexusphpSite, members)
	b.moveIn()
	b.announce(peer{member: 1, hash: id20(1)})
	b.awaitBatch(countsBatch, 1)
	// A swap with a copy fails no request, like a restart between two of them.
	const copyAll = "for _, key in ipairs(redis.call('KEYS', '*')) do redis.call('COPY', key, key, 'DB', 3) end return 0"
	must(t, b.redis.Eval(t.Context(), copyAll, nil).Err())
	for id := 2; id <= members; id++ {
		b.announce(peer{member: id, hash: id20(id)})
		b.awaitBatch(countsBatch, id)
	}
	must(t, b.redis.Do(t.Context(), "SWAPDB", 2, 3).Err())
	for _, name := range []string{bonusBatch, timesBatch, countsBatch} {
		b.awaitBatch(name, members)
	}
}

func TestSnatchesThatARestoreLostAreCountedAgainOnceClientsHaveBeenHeard(t *testing.T) {
	t.Parallel()
	b := newQuietSite(t, unit3dSite, 1)
	bridge := b.moveIn()
	backup := b.backUp()
	b.snatch(1, 1)
	b.await("SELECT times_completed FROM torrents", "1")
	b.restore(backup, bridge)
	b.await("SELECT value > 1000 * (UNIX_TIMESTAMP() + 2 * 3600) FROM lanternhold_marks WHERE name = 'snatches_due'", "1")
	b.awaitPass()
	snatches := func(want int) error {
		_, body := get(t.Context(), b.Nodes[0].AnnounceURL+"/"+passkey(1)+"/scrape?info_hash="+escapeHash(id20(1)))
		if !strings.Contains(body, fmt.Sprintf("10:downloadedi%de", want)) {
			return fmt.Errorf("the scrape gives %q, and should have %d snatches", body, want)
		}
		return nil
	}
	must(t, snatches(0))
	b.exec("UPDATE lanternhold_marks SET value = 1 WHERE name = 'snatches_due'")
	eventually(t, func() error { return snatches(1) })
	b.await("SELECT value, (SELECT times_completed FROM torrents) FROM lanternhold_marks WHERE name = 'snatches_due'", "0 1")
}

func TestADumpThatLacksSomeOfTheBridgesTablesIsPaidOnce(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	bridge := b.moveIn()
	run(t, "policy", "set", "--enforcement", "observe", "--api", b.Nodes[0].APIURL, "--token", b.Token)
	const uploaded = "SELECT uploaded FROM users WHERE id = 1"
	b.announce(peer{member: 1, hash: id20(1)})
	putBack := b.dump()
	b.announce(peer{member: 1, hash: id20(1), uploaded: 12000})
	b.await(uploaded, "12000")
	bridge.kill()

	// A dump from under 0.7.0 has neither this table nor its mark.
	b.exec("CREATE TABLE dump.kept SELECT * FROM lanternhold_awards")
	putBack()
	b.exec("REPLACE INTO lanternhold_awards SELECT * FROM dump.kept; DELETE FROM lanternhold_marks WHERE name = 'has later tables'")
	b.startBridge()
	b.announce(peer{member: 1, hash: id20(1), uploaded: 13000})
	b.await(uploaded, "13000")
}

// forgetMarks leaves the marks that the bridge of 0.7.0 has.
const forgetMarks = "DELETE FROM lanternhold_marks WHERE name IN ('issued_member_id', 'has later tables')"

func (b *bridged) erase(member int) {
	b.t.Helper()
	_, err := b.api.Do(b.t.Context(), http.MethodDelete, fmt.Sprint("/v1/members/", member), "", nil)
	must(b.t, err)
}

func TestAnOlderDumpGivesNoDisabledOrErasedMembersIDAway(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		const disabled, erased = 2, 3
		b := newSmallSite(t, f, 1)
		bridge := b.moveIn()
		putBack := b.dump()
		for _, id := range []int{disabled, erased} {
			b.exec(b.addMember, id, passkey(id))
			b.awaitAPI("/v1/passkeys/"+passkey(id), `"id"`)
		}
		b.download(erased, 1, 0)
		b.download(erased, 1, 1000)
		b.awaitAPI("/v1/members/3", `"downloaded":1000`)
		bridge.kill()
		_, err := b.api.Do(t.Context(), http.MethodPatch, "/v1/members/2", "application/json", []byte(`{"disabled":true}`))
		must(t, err)
		b.erase(erased)
		putBack()
		b.exec(forgetMarks)
		b.exec("INSERT INTO lanternhold_strays VALUES (2), (3)") // an earlier load of this dump has left them, since it lacks that table
		failsWith(t, "AUTO_INCREMENT = 4;", append(b.bridgeArgs(), "--dry-run")...)
		for _, id := range []int{disabled, erased} {
			b.exec(b.addMember+"UPDATE %[3]s SET username = 'newcomer%[1]d' WHERE id = %[1]d", id, passkey(90+id), accounts[f.name])
		}
		b.startBridge().awaitLog("such an id already, or give them new ones: [2 3]")
	})
}

func TestMembersThatLeftUnderAnOlderBridgeStopNoNewerOne(t *testing.T) {
	t.Parallel()
	const erasedWithTotals, erased, anonymous, deleted = 1, 2, 3, 5
	b := newSmallSite(t, unit3dSite, 5)
	b.exec("SET foreign_key_checks = 0; ALTER TABLE users MODIFY id INT UNSIGNED AUTO_INCREMENT; SET foreign_key_checks = 1")
	bridge := b.moveIn()
	b.download(erasedWithTotals, 1, 0)
	b.download(erasedWithTotals, 1, 1000)
	b.await("SELECT SUM(downloaded) FROM users", "1000")
	b.erase(erasedWithTotals)
	b.erase(erased)
	b.exec("UPDATE users SET username = 'gone', passkey = '' WHERE id = %d; DELETE FROM users WHERE id = %d", anonymous, deleted)
	b.awaitAPI("/v1/members/3", `"disabled":true`)
	b.awaitAPI("/v1/members/5", `"disabled":true`)
	bridge.kill()
	b.exec(forgetMarks)
	b.startBridge()
	b.awaitPass()
}
