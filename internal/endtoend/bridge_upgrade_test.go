//go:build debian

package endtoend_test

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/local"
)

var releasedBinary = flag.String("released-bridge", "", "the program of release 2b0a0042 or a later one, from whose cluster and bridge a site is to be upgraded")

// The bridge of the first tables took a torrent's count from the peer changes, which are ahead of the feed.
func TestTheBridgesUpgradeCountsItsLastSnatchesOnce(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		sql := map[string]struct{ counted, count, snatches string }{
			"gazelle": {"UPDATE torrents_leech_stats SET Snatched = 1", "SELECT Snatched FROM torrents_leech_stats WHERE TorrentID = 1", "SELECT COUNT(*) FROM xbt_snatched"},
			"unit3d":  {"UPDATE torrents SET times_completed = 1", "SELECT times_completed FROM torrents WHERE id = 1", "SELECT COUNT(completed_at) FROM history"},
		}[f.name]
		b := newSmallSite(t, f, 2)
		bridge := b.moveIn()
		b.await("SELECT peers IS NOT NULL FROM lanternhold_cursors", "1")
		bridge.kill()
		b.snatch(1, 1)
		b.exec("%s", sql.counted)
		b.goBackToFirstTables()
		b.startBridge()
		for member := 1; member <= 2; member++ {
			if member > 1 {
				b.snatch(member, 1)
			}
			b.await(sql.snatches, fmt.Sprint(member))
			if got, err := b.rows(sql.count); got != fmt.Sprint(member) {
				t.Errorf("%d snatches are counted as %s (%v)", member, got, err)
			}
		}
	})
}

func (b *bridged) snatch(member, torrent int) {
	b.t.Helper()
	b.download(member, torrent, 0)
	b.announce(peer{member: member, hash: id20(torrent), downloaded: torrentBytes, event: "completed"})
}

const downloadsByTorrent = "SELECT actual_downloaded FROM history ORDER BY torrent_id"

func TestABackupThatIsOlderThanTheLogWaitsForALaterOneOrTheOperator(t *testing.T) {
	t.Parallel()
	for _, approved := range []bool{false, true} {
		t.Run(fmt.Sprint("approved: ", approved), func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, unit3dSite, 2)
			b.editFeed(func(page *api.FeedPage) { // as at feature level 3
				for i := range page.Transfers {
					page.Transfers[i].PairTotals = nil
				}
			})
			bridge := b.moveIn()
			b.download(1, 1, 0)
			b.download(1, 2, 0)
			b.download(1, 1, 100)
			b.await(downloadsByTorrent, "100, 0")
			old := b.backUp()
			b.download(1, 1, 1000)
			b.await(downloadsByTorrent, "1000, 0")
			later := b.backUp()
			b.download(1, 1, 1500)
			b.await(downloadsByTorrent, "1500, 0")
			// Days pass, and the log is trimmed. No transfer of that time is sent again.
			b.exec("DELETE FROM lanternhold_written WHERE downloaded <> 500")

			bridge.kill()
			endedMs := time.Now().UnixMilli()
			isOld := func(t api.Transfer) bool { return t.AtMs < endedMs }
			b.restoreCluster(old)
			b.editFeed(func(page *api.FeedPage) { page.Transfers = slices.DeleteFunc(page.Transfers, isOld) })
			bridge = b.moveIn()
			bridge.awaitLog("lanternhold bridge approve restore 1")
			if approved {
				_, err := b.approve("restore", "1")
				must(t, err)
			} else {
				bridge.kill()
				b.restoreCluster(later)
				b.editFeed(func(page *api.FeedPage) { page.Transfers = slices.DeleteFunc(page.Transfers, isOld) })
				b.moveIn()
			}
			b.download(1, 1, 1600)
			b.await(downloadsByTorrent, "1600, 0")
			b.download(1, 1, 3600)
			b.await(downloadsByTorrent, "3600, 0")
			b.await(b.totals, map[bool]string{true: "1 0 2100, 2 0 0", false: "1 0 3000, 2 0 0"}[approved]) // the backup's, and the last 2000
		})
	}
}

// The released bridge runs on through the cluster's upgrade. Each of the backups is then restored, the latest first.
func TestASiteOfTheLastReleaseUpgradesWithNothingLostOrDoubled(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("it needs -released-bridge")
	}
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 3)
	b.cluster.Stop()
	dir := t.TempDir()
	stop := background(t, *releasedBinary, "up", "--dir", dir, "--nodes", "1", "--window", "2s", "--interval", "2s")
	eventually(t, func() error {
		description, err := local.ReadDescription(filepath.Join(dir, local.FileName))
		if err == nil {
			b.site = newSite(t, description)
		}
		return err
	})
	help, err := exec.CommandContext(t.Context(), *releasedBinary, "bridge", b.name, "--help").Output()
	must(t, err)
	unknown := func(arg string) bool { return arg == chooseConvict && !strings.Contains(string(help), "--enforcement") }
	bridge := startProcess(t, append([]string{*releasedBinary}, slices.DeleteFunc(b.bridgeArgs(), unknown)...)...)
	b.awaitMoveIn()
	b.download(1, 1, 0)
	b.download(1, 2, 0)
	var bytes, waived, charged int64
	type backup struct {
		file  string
		bytes int64
	}
	var backups []backup
	step := func() {
		t.Helper()
		bytes += 1000
		charged = max(charged, 8*(bytes-waived))
		b.download(1, 2, 7*bytes)
		b.download(1, 1, bytes)
		b.await("SELECT actual_downloaded FROM history WHERE user_id = 1 ORDER BY torrent_id", fmt.Sprint(bytes, ", ", 7*bytes))
		b.await("SELECT downloaded FROM users WHERE id = 1", fmt.Sprint(charged))
		b.await("SELECT SUM(times_completed) FROM torrents", "1")
	}
	b.snatch(2, 3)
	step()
	backups = append(backups, backup{b.backUp(), bytes})
	step()

	must(t, stop())
	b.site, stop = up(t, dir)
	b.stopCluster = func() { must(t, stop()) }
	b.awaitAPI("/v1/policy", fmt.Sprint(`"feature_level":`, model.LevelMax))
	step()
	backups = append(backups, backup{b.backUp(), bytes})
	step()

	old := bridge
	oldTables, err := b.rows("SELECT version FROM lanternhold_state")
	must(t, err)
	bridge = b.startBridge()
	b.await("SELECT version FROM lanternhold_state", "3")
	step()
	if oldTables != "3" { // otherwise the old bridge has kept the lease
		old.awaitLog("no rows")
	}
	old.kill()
	backups = append(backups, backup{b.backUp(), bytes})
	step()

	for _, backup := range slices.Backward(backups) {
		bridge.kill()
		b.restoreCluster(backup.file)
		bridge = b.moveIn()
		waived = bytes + 1000 - backup.bytes
		step()
		bytes *= 2 // so that the tracker's charges pass the site's again
		step()
	}
}
