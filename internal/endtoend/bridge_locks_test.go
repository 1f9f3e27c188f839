//go:build debian

package endtoend_test

import (
	"errors"
	"fmt"
	"regexp"
	"testing"
)

// references matches the foreign keys, which only InnoDB has.
var references = regexp.MustCompile(` REFERENCES \w+ \(\w+\)( ON DELETE CASCADE)?`)

// The job holds its first row while a page arrives whose announces came in the opposite order, and then takes its last.
func TestAJobThatWritesRowsInTheOrderOfTheirKeyMeetsNoDeadlock(t *testing.T) {
	const members = 40
	tables := map[string][][2]string{
		"gazelle":  {{"users_leech_stats", "UserID"}, {"torrents_leech_stats", "TorrentID"}, {"xbt_files_users", "fid"}},
		"unit3d":   {{"users", "id"}, {"torrents", "id"}, {"history", "user_id"}, {"peers", "user_id"}},
		"nexusphp": {{"users", "id"}, {"torrents", "id"}, {"snatched", "id"}, {"peers", "id"}},
	}
	forEverySite(t, func(t *testing.T, f family) {
		b := newQuietSite(t, f, members)
		bridge := b.moveIn()
		for member := 1; member <= members; member++ {
			b.download(member, member, 0)
		}
		for round, table := range tables[f.name] {
			name, key, bytes := table[0], table[1], int64(1000*(round+1))
			b.await("SELECT COUNT(*) FROM "+name, fmt.Sprint(members))
			bridge.kill()
			b.await("SELECT COUNT(*) FROM information_schema.processlist WHERE user = 'bridge'", "0")
			for member := members; member >= 1; member-- {
				b.download(member, member, bytes)
			}
			job, err := b.db.Begin()
			must(t, err)
			lock := func(id int, how string) error {
				_, err := job.Exec(fmt.Sprintf("SELECT 1 FROM %s FORCE INDEX (PRIMARY) WHERE %s = %d LIMIT 1 FOR UPDATE %s", name, key, id, how))
				return err
			}
			must(t, lock(1, ""))
			bridge.start()
			b.await("SELECT COUNT(*) > 0 FROM information_schema.processlist WHERE user = 'bridge' AND time > 0 AND info LIKE '%"+name+"%'", "1")
			for id := 2; id <= members && err == nil; id++ {
				err = lock(id, "NOWAIT")
			}
			if err := errors.Join(err, job.Commit()); err != nil {
				t.Errorf("the bridge waits for the first row of %s, and holds a later one: %v", name, err)
			}
			b.await("SELECT DISTINCT downloaded FROM ("+f.totals+") t", fmt.Sprint(bytes))
		}
	})
}

func TestNothingIsWrittenToATableWithoutTransactions(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		table := map[string]string{"gazelle": "users_leech_stats", "unit3d": "users", "nexusphp": "users"}[f.name]
		remedy := "ALTER TABLE " + table + " ENGINE=InnoDB;"
		f.schema = references.ReplaceAllString(f.schema, "")
		b := newQuietSite(t, f, 1)
		b.exec("ALTER TABLE %s ENGINE=MyISAM", table)
		failsWith(t, remedy, append(b.bridgeArgs(), "--dry-run")...)
		failsWith(t, remedy, b.bridgeArgs()...)
		b.exec("%s", remedy)
		bridge := b.moveIn()
		b.download(1, 1, 0)

		// From now on each page that pays fails at its end, and is rolled back.
		b.exec("ALTER TABLE %s ENGINE=MyISAM", table)
		b.exec(`CREATE TABLE rollbacks (n INT) ENGINE=MyISAM; CREATE TRIGGER broken BEFORE UPDATE ON lanternhold_cursors FOR EACH ROW
			IF (SELECT SUM(charged) FROM lanternhold_totals) > 0 THEN INSERT INTO rollbacks VALUES (1); SIGNAL SQLSTATE '45000'; END IF`)
		b.download(1, 1, 1000)
		bridge.awaitLog("tables could not be written")
		bridge.awaitLog(remedy)
		b.awaitStatus(remedy, true)
		b.await("SELECT COUNT(*) FROM rollbacks", "0")
		b.exec("DROP TRIGGER broken; %s", remedy)
		b.await(f.totals, "1 0 1000")
	})
}
