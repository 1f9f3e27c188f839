//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"
)

// byServer picks what suits the database that the tests run on.
func byServer(mariaDB, mySQL string) string {
	if *mysqld != "" {
		return mySQL
	}
	return mariaDB
}

func TestAWriteOfTheSiteSinceAPageBeganFailsNoPageUnderAnyIsolation(t *testing.T) {
	t.Parallel()
	for _, level := range []string{"READ UNCOMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
		t.Run(level, func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, unit3dSite, 1)
			b.exec("SET GLOBAL TRANSACTION ISOLATION LEVEL %s; %s", level, byServer("SET GLOBAL innodb_snapshot_isolation = ON", "DO 0"))
			bridge := b.moveIn()
			site, err := b.db.Begin()
			must(t, err)
			_, err = site.Exec("UPDATE users SET is_donor = 1")
			must(t, err)
			b.download(1, 1, 0)
			b.awaitBridgeBehindAMember()
			must(t, site.Commit())
			b.download(1, 1, 1000)
			b.await(downloads, "1000 1000")
			if strings.Contains(bridge.logged(), "Error") {
				t.Error("a statement failed")
			}
		})
	}
}

// setDatabaseClock stops the clock of the bridges' connections at a time. A restart ends those that it has.
func (b *bridged) setDatabaseClock(at time.Time) {
	b.database.kill()
	b.database.args = append(b.database.args, "--init-connect=SET timestamp = "+strconv.FormatInt(at.Unix(), 10))
	b.database.start()
	eventually(b.t, b.db.Ping)
}

func TestLaterCallsAndRowsHoldWhateverTheDatabasesClockSaid(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	b.setDatabaseClock(time.Now().Add(time.Hour))
	b.moveIn()
	b.exec("UPDATE users_main SET torrent_pass = '%s' WHERE ID = 1", passkey(11))
	b.changePasskey(1, 11)
	b.update("add_user&id=2&visible=1&passkey=" + passkey(2))
	b.setDatabaseClock(time.Now().Add(-time.Hour))
	b.awaitPass()
	b.exec("UPDATE users_main SET torrent_pass = '%s' WHERE ID = 1; UPDATE users_main SET Enabled = '2' WHERE ID = 2", passkey(12))
	b.changePasskey(11, 12)
	b.update("remove_user&passkey=" + passkey(2))
	b.awaitPass()
	b.requireAPI("/v1/passkeys/"+passkey(12), `"id":1`)
	b.requireAPI("/v1/members/2", `"disabled":true`)
}

func TestWaitsEndAndTimesAreRightWhileTheDatabasesClockStands(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.setDatabaseClock(time.Now().Add(-24 * time.Hour))
	b.exec("ALTER TABLE history ADD CONSTRAINT none CHECK (downloaded = 0); ALTER TABLE users ADD CONSTRAINT no_credit CHECK (downloaded = 0)")
	b.moveIn()
	b.download(1, 1, 0)
	b.download(1, 1, 1000)
	b.await("SELECT COUNT(*) FROM lanternhold_refused", "1")
	b.exec("ALTER TABLE history DROP CONSTRAINT none; ALTER TABLE users DROP CONSTRAINT no_credit")
	b.await(downloads, "1000 1000")
	b.await("SELECT ABS(TIMESTAMPDIFF(MINUTE, updated_at, UTC_TIMESTAMP())) < 10 FROM torrents", "1")
}

func TestWhatABridgeWithAFastClockLeftDoesNotOutlastItsTime(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	first := b.moveIn()
	b.changePasskey(1, 11)
	first.kill()
	b.exec("UPDATE lanternhold_notes SET at = at + 86400000")
	b.startBridge()
	b.awaitPass()
	b.changePasskey(11, 12)
	b.awaitPass()
	b.requireAPI("/v1/passkeys/"+passkey(12), `"id":1`)
}

func TestASuccessorWithAFastClockKeepsACallWhoseCommitIsStillToCome(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	first := b.moveIn()
	b.changePasskey(1, 11)
	first.kill()
	// The tables become what a holder leaves whose clock is an hour behind the next one's.
	b.exec("UPDATE lanternhold_notes SET at = at - 3600000; UPDATE lanternhold_marks SET value = value - 3600000 WHERE name = 'clock_offset'")
	b.startBridge()
	b.awaitPass()
	b.requireAPI("/v1/passkeys/"+passkey(11), `"id":1`)
}

func TestAnAddedColumnWithoutADefaultGetsItsZero(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		tables := map[string][]string{"gazelle": {"xbt_files_users", "xbt_snatched"}, "unit3d": {"peers", "history"}}[f.name]
		b := newSmallSite(t, f, 1)
		for _, table := range tables {
			b.exec("ALTER TABLE %s ADD rating INT NOT NULL, ADD remark VARCHAR(9) NOT NULL", table)
		}
		b.moveIn()
		b.download(1, 1, 0)
		b.announce(peer{member: 1, hash: id20(1), downloaded: 1000, event: "completed"})
		for _, table := range tables {
			b.await("SELECT rating, LENGTH(remark) FROM "+table, "0 0")
		}
		b.await(b.totals, "1 0 1000")
	})
}

func TestALargePageIsWrittenBesideAColumnWithoutADefault(t *testing.T) {
	t.Parallel()
	const peers = 3000 // more than a server lists warnings
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("ALTER TABLE xbt_files_users ADD rating INT NOT NULL")
	b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/peer-changes" {
			return false
		}
		var rows []string
		for id := 0; id < peers && r.FormValue("after") == ""; id++ {
			rows = append(rows, fmt.Sprintf(`{"member":1,"site_id":1,"peer_id":"%x","announces":1,"left":1}`, id20(id)))
		}
		fmt.Fprintf(w, `{"next":"end","peers":[%s]}`, strings.Join(rows, ","))
		return true
	})
	bridge := b.moveIn()
	b.await("SELECT COUNT(*) FROM xbt_files_users", fmt.Sprint(peers))
	if strings.Contains(bridge.logged(), "refused") {
		t.Error("rows were set aside")
	}
}

func TestAValueThatDoesNotFitIsRefusedBesideAColumnWithoutADefault(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("ALTER TABLE xbt_snatched ADD rating INT NOT NULL, MODIFY tstamp TINYINT NOT NULL")
	b.moveIn()
	b.download(1, 1, 0)
	b.announce(peer{member: 1, hash: id20(1), downloaded: 1000, event: "completed"})
	b.await("SELECT COUNT(*), (SELECT COUNT(*) FROM xbt_snatched) FROM lanternhold_refused", "1 0")
}

func TestATableThatCannotBeWrittenStopsNoCreditAndCatchesUp(t *testing.T) {
	t.Parallel()
	for name, change := range map[string][2]string{
		"a lost column": {"ALTER TABLE history RENAME COLUMN immune TO was_immune", "ALTER TABLE history RENAME COLUMN was_immune TO immune"},
		"a lost table":  {"RENAME TABLE history TO saved", "RENAME TABLE saved TO history"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, unit3dSite, 1)
			b.moveIn()
			b.exec("%s", change[0])
			b.download(1, 1, 0)
			b.download(1, 1, 1000)
			b.await(b.totals, "1 0 1000")
			b.exec("%s", change[1])
			b.await(downloads, "1000 1000")
			b.await("SELECT COUNT(*) FROM lanternhold_refused", "0")
		})
	}
}

func TestABridgeThatWaitsForALockedTableHoldsNoRowOfAnother(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	bridge := b.moveIn()
	locker, err := b.db.Conn(t.Context())
	must(t, err)
	defer locker.Close()
	_, err = locker.ExecContext(t.Context(), "LOCK TABLES xbt_snatched WRITE")
	must(t, err)
	b.snatch(1, 1)
	bridge.awaitLog("Lock wait timeout")
	b.await("SELECT COUNT(*) FROM information_schema.processlist WHERE user = 'bridge' AND state LIKE 'Waiting for table%'", "1")
	b.exec("SET innodb_lock_wait_timeout = 1, lock_wait_timeout = 1; UPDATE users_leech_stats SET Uploaded = 7; UPDATE torrents_leech_stats SET Snatched = 7")
	_, err = locker.ExecContext(t.Context(), "UNLOCK TABLES")
	must(t, err)
	b.await("SELECT Snatched FROM torrents_leech_stats", "8")
}

func TestCallsWithAWrongKeyAreLoggedOnceAndWithoutIt(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		const wrong = "wwwwwwwwwwwwwwwwwwwwwwwwwwwwwwww"
		b := newSmallSite(t, f, 1)
		bridge := b.moveIn()
		for range 20 {
			b.call(http.MethodGet, map[string]string{"gazelle": "/" + wrong + "/update?action=trace_user", "unit3d": "/announce/" + wrong + "/stats"}[f.name], "")
		}
		bridge.kill()
		if log := bridge.logged(); strings.Count(log, "--site-key") != 1 || strings.Contains(log, wrong) || strings.Contains(log, siteKey) {
			t.Error("want one warning, without a key")
		}
	})
}
