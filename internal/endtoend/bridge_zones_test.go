//go:build debian

package endtoend_test

import (
	"errors"
	"fmt"
	"testing"
)

// awaitFreshRows has a member snatch a torrent, and wants each stamp to be new by a site that is so many minutes ahead of UTC.
func (b *bridged) awaitFreshRows(id, aheadMinutes int) {
	b.t.Helper()
	b.snatch(id, id)
	fresh := func(column string) string {
		return fmt.Sprintf("ABS(TIMESTAMPDIFF(MINUTE, %s, UTC_TIMESTAMP() + INTERVAL %d MINUTE)) < 5", column, aheadMinutes)
	}
	b.await(fmt.Sprintf("SELECT %s, %s, %s, %s FROM peers p JOIN history h USING (user_id, torrent_id) JOIN torrents t ON t.id = torrent_id WHERE t.id = %d",
		fresh("p.updated_at"), fresh("h.updated_at"), fresh("h.completed_at"), fresh("t.updated_at"), id), "1 1 1 1")
}

func TestAUNIT3DSitesRowsAreInItsOwnZone(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		database                  string
		aheadMinutes, idleMinutes int
	}{
		"both in the east":        {"+08:00", 480, 0},
		"after a long stop":       {"+08:00", 480, 180},
		"both in the west":        {"-05:00", -300, 10},
		"only the site":           {"+00:00", 330, 1},
		"only the database":       {"+08:00", 0, 1},
		"an idle site beside one": {"-05:00", 0, 3000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, unit3dSite, 2)
			b.db.SetMaxIdleConns(0) // a session keeps the zone that it began in
			b.exec("SET GLOBAL time_zone = '%s'", c.database)
			b.exec("INSERT INTO peers VALUES (2, 2, 'old', x'c6336401', 1, '', 0, 0, 0, 1, 1, 1, NULL, UTC_TIMESTAMP() + INTERVAL %d MINUTE)", c.aheadMinutes-c.idleMinutes)
			b.moveIn()
			b.awaitFreshRows(1, c.aheadMinutes)
		})
	}
}

// Neither the database nor an old row shows the zone.
func TestABridgeFollowsItsSiteIntoSummerTime(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.exec("ALTER TABLE users ADD last_action DATETIME")
	b.moveIn()
	for i, aheadMinutes := range []int{-300, -240} {
		eventually(t, func() error {
			b.exec("UPDATE users SET last_action = UTC_TIMESTAMP() + INTERVAL %d MINUTE WHERE id = 1", aheadMinutes)
			if got, err := b.rows("SELECT value DIV 60 FROM lanternhold_marks WHERE name = 'site_offset'"); err != nil || got != fmt.Sprint(aheadMinutes) {
				return errors.Join(err, fmt.Errorf("the bridge takes the site to be %s minutes ahead", got))
			}
			return nil
		})
		b.awaitFreshRows(i+1, aheadMinutes)
	}
}
