//go:build debian

package endtoend_test

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
)

func (b *bridged) download(member, torrent int, bytes int64) {
	b.t.Helper()
	b.announce(peer{member: member, hash: id20(torrent), downloaded: bytes, left: torrentBytes - bytes})
}

func (b *bridged) restartDatabaseIn(zone string) {
	b.database.kill()
	b.database.args = append([]string{"env", "TZ=" + zone}, b.database.args...)
	b.database.start()
	eventually(b.t, b.db.Ping)
}

func TestAnHourThatTheDatabasesZoneSkipsStopsNothing(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	skipFrom := time.Now().UTC().Add(-10 * time.Minute)
	b.restartDatabaseIn(fmt.Sprintf("AAA-1BBB,%d/%s,%d", skipFrom.YearDay()-1, skipFrom.Format(time.TimeOnly), (skipFrom.YearDay()+180)%365))
	b.moveIn()
	b.download(1, 1, 0)
	b.download(1, 1, 1000)
	b.await("SELECT u.downloaded, h.downloaded, p.downloaded FROM users u, history h, peers p", "1000 1000 1000")
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "stopped"})
	b.await("SELECT seeder, client_downloaded FROM history", fmt.Sprint("1 ", torrentBytes))
}

// UNIT3D reads its times as UTC, and Gazelle compares them with NOW().
func TestTimesAreWrittenAsTheSiteReadsThem(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		b := newSmallSite(t, f, 1)
		b.restartDatabaseIn("AAA5")
		b.moveIn()
		b.announce(peer{member: 1, hash: id20(1)})
		if f.name == "gazelle" {
			b.await("SELECT COUNT(*) FROM torrents_leech_stats WHERE ABS(TIMESTAMPDIFF(MINUTE, last_action, NOW())) < 10", "1")
			return
		}
		// The site's search indexes a torrent only when its updated_at moves.
		for _, table := range []string{"peers", "history", "torrents"} {
			b.await("SELECT COUNT(*) FROM "+table+" WHERE ABS(TIMESTAMPDIFF(MINUTE, updated_at, UTC_TIMESTAMP())) < 10", "1")
		}
	})
}

func TestTheServersSettingsStopNothing(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.exec(`SET sql_mode = ''; INSERT INTO history (user_id, torrent_id, agent, client_uploaded, client_downloaded, seeder, immune, created_at, completed_at)
		VALUES (1, 1, 'old', 0, 0, 1, 0, '0000-00-00', '0000-00-00')`)
	needKeys := "innodb_force_primary_key"
	if *mysqld != "" {
		needKeys = "sql_require_primary_key"
	}
	b.exec("SET GLOBAL sql_mode = 'TRADITIONAL,ANSI,ONLY_FULL_GROUP_BY', GLOBAL sql_safe_updates = 1, GLOBAL %s = 1", needKeys)
	b.moveIn()
	b.download(1, 1, 0)
	b.download(1, 1, 1000)
	b.await("SELECT u.downloaded, h.downloaded, p.downloaded FROM users u, history h, peers p", "1000 1000 1000")
}

func TestARefusedRowHoldsUpNoOtherAndIsWrittenOnceItCanBe(t *testing.T) {
	t.Parallel()
	const written = `SELECT u.downloaded, COALESCE(h.downloaded, 0), COALESCE(p.downloaded, 0) FROM users u
		LEFT JOIN history h ON h.user_id = u.id LEFT JOIN peers p ON p.user_id = u.id ORDER BY u.id`
	b := newSmallSite(t, unit3dSite, 3)
	b.exec("ALTER TABLE users ADD CONSTRAINT no_credit CHECK (username <> 'user2' OR downloaded = 0)")
	b.exec("CREATE TRIGGER no_history BEFORE INSERT ON history FOR EACH ROW IF NEW.user_id = 2 THEN SIGNAL SQLSTATE '45000'; END IF")
	b.moveIn()
	for _, bytes := range []int64{0, 1000, 3000} {
		for member := 1; member <= 3; member++ {
			b.download(member, 1, bytes)
		}
		b.await(written, fmt.Sprintf("%[1]d %[1]d %[1]d, 0 0 0, %[1]d %[1]d %[1]d", bytes))
	}
	b.exec("ALTER TABLE users DROP CONSTRAINT no_credit; DROP TRIGGER no_history")
	b.await(written, "3000 3000 3000, 3000 3000 3000, 3000 3000 3000")
	b.await("SELECT COUNT(*) FROM lanternhold_refused", "0")
}

func TestABridgeThatStopsInATransactionStopsNoOther(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	first := b.moveIn()
	b.download(1, 1, 0)
	b.await("SELECT COUNT(*) FROM peers", "1")
	site, err := b.db.Begin()
	must(t, err)
	_, err = site.Exec("UPDATE users SET is_donor = 1")
	must(t, err)
	b.download(1, 1, 1000)
	b.awaitBridgeBehindAMember()
	must(t, first.command.Process.Signal(syscall.SIGSTOP))
	must(t, site.Commit())
	b.startBridge()
	b.await("SELECT downloaded FROM users", "1000")
	must(t, first.command.Process.Signal(syscall.SIGCONT))
	b.download(1, 1, 3000)
	b.await("SELECT u.downloaded, h.downloaded FROM users u, history h", "3000 3000")
}

func TestAMemberWhoseRowIsGoneHoldsUpNoGoingBackAndIsPaidIfItReturns(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.moveIn()
	b.download(1, 1, 0)
	b.exec("DELETE FROM users_leech_stats")
	b.download(1, 1, 1000)
	b.await("SELECT ledger_charged, pending > 0 OR settle_at IS NOT NULL FROM lanternhold_totals", "1000 0")
	b.exec("INSERT INTO users_leech_stats (UserID) VALUES (1)")
	b.await(b.totals, "1 0 1000")
}

// goBackToFirstTables leaves the bridge's tables as version 1 would have. Its members have only downloaded.
func (b *bridged) goBackToFirstTables() {
	b.exec(`UPDATE lanternhold_state s, lanternhold_cursors c SET s.version = 1, s.feed = c.feed, s.peers = c.peers;
		REPLACE INTO lanternhold_transferred SELECT id, 0, ledger_charged, ledger_awarded, ledger_charged FROM lanternhold_totals;
		DROP TABLE lanternhold_notes, lanternhold_marks, lanternhold_written, lanternhold_advanced, lanternhold_rewinding, lanternhold_refused,
		lanternhold_scanned, lanternhold_seeded, lanternhold_cursors, lanternhold_deferred, lanternhold_given`)
}

func TestTheBridgesFirstTablesAreBroughtUpToDate(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	bridge := b.moveIn()
	b.download(1, 1, 0)
	b.download(1, 1, 1000)
	b.await(b.totals, "1 0 1000")
	bridge.kill()
	b.goBackToFirstTables()
	b.download(1, 1, 3000)
	b.startBridge()
	b.await(b.totals, "1 0 3000")
	b.await("SELECT Balance FROM torrents_leech_stats", "-3000")
	b.awaitPass()
	// An older bridge that still runs can fetch no page.
	for column, path := range map[string]string{"feed": "/v1/feed", "peers": "/v1/peer-changes"} {
		cursor, err := b.rows("SELECT " + column + " FROM lanternhold_state")
		must(t, err)
		b.requireAPI(path, `"next"`)
		if b.shows(path+"?after="+url.QueryEscape(cursor), `"next"`) == nil {
			t.Errorf("the first tables' cursor of %s still works", column)
		}
	}
}

func TestACallScansNoTableOfMembers(t *testing.T) {
	t.Parallel()
	const members = 3000
	b := newSmallSite(t, gazelleSite, 1)
	b.bridgeOption = []string{"--reconcile-every", "1h"}
	b.moveIn()
	var rows []string
	for id := 2; id <= members; id++ {
		rows = append(rows, fmt.Sprintf("(%d, '', '', '2')", id))
	}
	b.exec("INSERT INTO users_main (ID, Username, torrent_pass, Enabled) VALUES %s", strings.Join(rows, ","))
	scanned := func() (count int) {
		var name string
		must(t, b.db.QueryRow("SHOW GLOBAL STATUS LIKE 'Handler_read_rnd_next'").Scan(&name, &count))
		return count
	}
	const calls = 20
	before := scanned()
	for range calls {
		b.update("update_user&can_leech=1&passkey=" + passkey(1))
	}
	if read := scanned() - before; read > calls*members/2 {
		t.Errorf("%d calls scanned %d rows", calls, read)
	}
}

func TestAWriteOfTheSiteInTheMiddleOfAPageIsNoDeadlock(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.exec("CREATE TRIGGER slow AFTER INSERT ON history FOR EACH ROW DO SLEEP(2)")
	b.moveIn()
	b.announce(peer{member: 1, hash: id20(1)})
	b.await("SELECT COUNT(*) FROM information_schema.processlist WHERE state = 'User sleep'", "1")
	b.exec("UPDATE torrents SET free = 100 WHERE id = 1")
	b.await("SELECT seeders, free FROM torrents", "1 100")
}

func TestAWriteOfTheSiteToHistoryInTheMiddleOfAPageIsNoDeadlock(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.exec("INSERT INTO history (user_id, torrent_id, agent, client_uploaded, client_downloaded, seeder, immune) VALUES (1, 1, '', 0, 0, 0, 0)")
	b.exec("CREATE TRIGGER slow BEFORE INSERT ON history FOR EACH ROW DO SLEEP(2)")
	b.moveIn()
	b.announce(peer{member: 1, hash: id20(1)})
	b.await("SELECT COUNT(*) FROM information_schema.processlist WHERE state = 'User sleep'", "1")
	b.exec("UPDATE history SET uploaded = 7 WHERE user_id = 1 AND torrent_id = 1")
	b.await("SELECT seeder, uploaded FROM history", "1 7")
}

func TestSeedTimeWhileNoBridgeRanIsWritten(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	bridge := b.moveIn()
	b.download(1, 1, 0)
	b.await("SELECT seedtime FROM history", "0")
	bridge.kill()
	for _, event := range []string{"completed", "", "", "stopped"} {
		time.Sleep(time.Second)
		b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: event})
	}
	var seededMs int64
	b.awaitMember(1, func(m api.Member) bool {
		seededMs = m.SeededMs
		return seededMs >= 2000
	})
	b.exec("UPDATE history SET seedtime = seedtime + 500") // as staff might
	b.startBridge()
	b.await("SELECT seedtime FROM history", fmt.Sprint(500+seededMs/1000))
}

func TestATransactionOfTheSiteOnAMemberAndThenATorrentIsNoDeadlock(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.moveIn()
	site, err := b.db.Begin()
	must(t, err)
	_, err = site.Exec("UPDATE users SET is_donor = 1")
	must(t, err)
	b.announce(peer{member: 1, hash: id20(1)})
	b.awaitBridgeBehindAMember()
	_, err = site.Exec("UPDATE torrents SET free = 100")
	must(t, errors.Join(err, site.Commit()))
	b.await("SELECT seeders, free FROM torrents", "1 100")
}

func (b *bridged) awaitBridgeBehindAMember() {
	b.await("SELECT COUNT(*) > 0 FROM information_schema.processlist WHERE time > 0 AND info LIKE '%JOIN users%' AND id <> CONNECTION_ID()", "1")
}
