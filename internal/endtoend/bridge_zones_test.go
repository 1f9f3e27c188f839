//go:build debian

package endtoend_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/local/localtest"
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
func TestABridgeFollowsItsSiteIntoSummerTimeAndOut(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 3)
	b.exec("ALTER TABLE users ADD last_action DATETIME")
	b.moveIn()
	for i, aheadMinutes := range []int{-300, -240, -300} {
		eventually(t, func() error {
			b.exec("UPDATE users SET last_action = UTC_TIMESTAMP() + INTERVAL %d MINUTE WHERE id = 1 OR %d = 1", aheadMinutes, i)
			if got, err := b.rows("SELECT value DIV 60 FROM lanternhold_marks WHERE name = 'site_offset'"); err != nil || got != fmt.Sprint(aheadMinutes) {
				return errors.Join(err, fmt.Errorf("the bridge takes the site to be %s minutes ahead", got))
			}
			return nil
		})
		b.awaitFreshRows(i+1, aheadMinutes)
	}
}

// zoneFile is that of a zone whose clocks were set once, from UTC by some seconds.
func zoneFile(changed time.Time, shiftSec int32) []byte {
	file, _ := binary.Append([]byte("TZif"), binary.BigEndian, struct { // its size is fixed
		_                     [7]int32
		Changes, Types, Chars int32
		At                    int32
		Type                  uint8
		_                     [6]byte
		Offset                int32
		_                     [3]byte
	}{Changes: 1, Types: 2, Chars: 1, At: int32(changed.Unix()), Type: 1, Offset: shiftSec})
	return file
}

func TestNexusPHPsLeechTimeIsRightAcrossAChangeOfItsClocks(t *testing.T) {
	t.Parallel()
	for _, shiftSec := range []int32{3600, -3600} {
		t.Run(fmt.Sprint(shiftSec), func(t *testing.T) {
			t.Parallel()
			b := newQuietSite(t, nexusphpSite, 1)
			env, err := os.ReadFile(filepath.Join(b.folder, ".env"))
			must(t, err)
			b.writeSiteFile(".env", string(env)+"TIMEZONE=Changed\n")
			b.writeSiteFile("Changed", string(zoneFile(time.Now().Add(-5*time.Minute), shiftSec)))
			b.exec(`INSERT INTO peers (torrent, userid, peer_id, ip, port, to_go, last_action) VALUES (1, 1, '%s', '127.0.0.1', 1001, %d, UTC_TIMESTAMP() - INTERVAL 10 MINUTE)`,
				id20(1), int64(torrentBytes))
			startProcess(t, append([]string{"env", "ZONEINFO=" + b.folder, localtest.Binary(t)}, b.bridgeArgs()...)...)
			b.awaitMoveIn()
			b.download(1, 1, 1000)
			b.await("SELECT leechtime BETWEEN 600 AND 900 FROM snatched", "1")
		})
	}
}
