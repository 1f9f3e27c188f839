//go:build debian

package endtoend_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

func TestARestoreRepeatsNoSnatchAndLoadsWhatWasJustCalledAbout(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	bridge := b.moveIn()
	b.download(1, 1, 0)
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.await("SELECT COUNT(*) FROM xbt_snatched", "1")
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW())")
	file := b.backUp()
	b.exec(b.addMember, 3, passkey(3))
	b.update("add_user&id=3&visible=1&passkey=" + passkey(3))
	bridge.kill()
	b.restoreWithRepeats(file)
	b.moveIn()
	b.requireAPI("/v1/passkeys/"+passkey(3), `"id":3`)

	b.download(1, 2, 0)
	b.download(1, 2, 1000)
	b.await("SELECT Balance FROM torrents_leech_stats WHERE TorrentID = 2", "-1000") // the repeats came before it
	b.await("SELECT COUNT(*), (SELECT Expired FROM users_freeleeches) FROM xbt_snatched", "1 0")
}

func TestSnatchesAfterARestoreAddToThoseThatItLacks(t *testing.T) {
	count := map[string]string{"gazelle": "SELECT MAX(Snatched) FROM torrents_leech_stats", "unit3d": "SELECT MAX(times_completed) FROM torrents"}
	forBothSites(t, func(t *testing.T, f family) {
		b := newSmallSite(t, f, 2)
		bridge := b.moveIn()
		snatch := func(member int) {
			b.download(member, 1, 0)
			b.announce(peer{member: member, hash: id20(1), downloaded: torrentBytes, event: "completed"})
			b.await(count[f.name], fmt.Sprint(member))
		}
		file := b.backUp()
		snatch(1)
		b.restore(file, bridge)
		snatch(2)
	})
}

func TestARestoreLeavesNothingPendingThatItLacks(t *testing.T) {
	t.Parallel()
	const pending = "SELECT COUNT(*) FROM lanternhold_totals WHERE pending > 0"
	b := newBridged(t, gazelleSite, local.Options{Nodes: 1})
	b.addMembers(2)
	b.exec(b.addTorrent, 1, fmt.Sprintf("%x", id20(1)), int64(torrentBytes))
	bridge := b.moveIn()
	file := b.backUp()
	b.trade(0, "started")
	b.trade(1000, "")
	b.await(pending, "1")
	b.restore(file, bridge)
	b.await(pending, "0")
}

func TestARestoreSoonAfterTheBridgesUpgradeRepeatsNoSnatch(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	bridge := b.moveIn()
	b.download(1, 1, 0)
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.await("SELECT COUNT(*) FROM xbt_snatched", "1")
	bridge.kill()
	b.goBackToFirstTables()
	bridge = b.startBridge()
	b.await("SELECT version FROM lanternhold_state", "3")
	bridge.kill()
	b.restoreWithRepeats(b.backUp())
	b.moveIn()
	b.download(1, 2, 0)
	b.download(1, 2, 1000)
	b.await("SELECT Balance FROM torrents_leech_stats WHERE TorrentID = 2", "-1000") // the repeats came before it
	b.await("SELECT COUNT(*) FROM xbt_snatched", "1")
}

func TestAMoveThatFailsLeavesAClusterInUseServing(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	b.register(2, id20(1))
	b.download(1, 1, 0)
	b.download(1, 1, 1000)
	b.awaitMember(1, func(m api.Member) bool { return m.Charged > 0 })
	for _, table := range []string{"xbt_files_users", "xbt_client_whitelist"} { // read last, and first
		b.exec("DROP TABLE %s", table)
		if output, err := exec.CommandContext(t.Context(), localtest.Binary(t), b.bridgeArgs()...).CombinedOutput(); err == nil {
			t.Fatalf("the move succeeded without %s: %s", table, output)
		}
		b.requireAPI("/v1/policy", `"loading":false`)
	}
}

func TestAMoveThatFailsLeavesANewClusterClosed(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("UPDATE users_leech_stats SET Uploaded = 5; DROP TABLE xbt_files_users")
	if output, err := exec.CommandContext(t.Context(), localtest.Binary(t), b.bridgeArgs()...).CombinedOutput(); err == nil {
		t.Fatalf("the move succeeded: %s", output)
	}
	b.requireAPI("/v1/policy", `"loading":true`)
}

func TestATakeoverThatFailsAtItsFirstStepLeavesTheClusterServing(t *testing.T) {
	t.Parallel()
	b := newBridged(t, gazelleSite, local.Options{Cluster: quick, Nodes: 1})
	b.addMembers(2)
	b.register(2, id20(1))
	b.trade(0, "started")
	b.exec("CREATE TABLE lanternhold_members (id BIGINT PRIMARY KEY)") // lacks the totals
	if output, err := exec.CommandContext(t.Context(), localtest.Binary(t), b.bridgeArgs()...).CombinedOutput(); err == nil {
		t.Fatalf("the move succeeded: %s", output)
	}
	b.requireAPI("/v1/policy", `"moving_in":false`)
}

func TestASnatchBetweenARestoreAndTheBridgesUpgradeIsWritten(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	bridge := b.moveIn()
	b.await("SELECT peers IS NOT NULL FROM lanternhold_cursors", "1")
	bridge.kill()
	b.goBackToFirstTables()
	b.restoreCluster(b.backUp())
	b.download(1, 1, 0)
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.awaitMember(1, func(m api.Member) bool { return m.Snatches == 1 })
	// The second member's last announce brings no bytes.
	b.download(2, 1, 0)
	b.announce(peer{member: 2, hash: id20(1), downloaded: torrentBytes, left: 1})
	b.awaitMember(2, func(m api.Member) bool { return m.Downloaded > 0 })
	b.announce(peer{member: 2, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.awaitMember(2, func(m api.Member) bool { return m.Snatches == 1 })
	b.startBridge()
	b.await("SELECT COUNT(*) FROM xbt_snatched", "2")
}

func TestARestoreLeavesEachTorrentItsOwnBytes(t *testing.T) {
	t.Parallel()
	const history = "SELECT actual_downloaded FROM history ORDER BY torrent_id"
	b := newSmallSite(t, unit3dSite, 2)
	bridge := b.moveIn()
	b.download(1, 1, 0)
	b.download(1, 2, 0)
	b.download(1, 1, 100)
	b.await(history, "100, 0")
	file := b.backUp()
	b.download(1, 1, 1000)
	b.await(history, "1000, 0")
	b.restore(file, bridge)
	b.download(1, 2, 5000)
	b.await(history, "1000, 5000")
	b.download(1, 1, 1001)
	b.await(history, "1001, 5000")
	// Those ran across the restore, so only the backup's 100 bytes and the next ones are charged.
	b.download(1, 2, 7000)
	b.download(1, 1, 1004)
	b.await(history, "1004, 7000")
	b.await(b.totals, "1 0 2103, 2 0 0")
}

func TestPeersThatARestoreLacksEndOnTheSite(t *testing.T) {
	shown := map[string]string{
		"gazelle": "SELECT Seeders, (SELECT SUM(active) FROM xbt_files_users WHERE fid = TorrentID) FROM torrents_leech_stats ORDER BY TorrentID",
		"unit3d":  "SELECT seeders, (SELECT SUM(active) FROM history WHERE torrent_id = id) FROM torrents ORDER BY id",
	}
	forBothSites(t, func(t *testing.T, f family) {
		b := newBridged(t, f, local.Options{Nodes: 1})
		b.addMembers(2)
		hashes := []string{b.publish(1, &swarm.Content{Seed: 1, Size: contentBytes}), b.publish(2, &swarm.Content{Seed: 2, Size: contentBytes})}
		bridge := b.moveIn()
		b.announce(peer{member: 1, hash: hashes[0], event: "started"})
		file := b.backUp()
		b.announce(peer{member: 2, hash: hashes[0], event: "started"})
		b.announce(peer{member: 2, hash: hashes[1], event: "started"})
		b.await(shown[f.name], "2 2, 1 1")
		b.restore(file, bridge)
		b.await(shown[f.name], "1 1, 0 0")
		b.await("SELECT COUNT(*) FROM lanternhold_scanned", "0")
	})
}

func TestAMoveIsRefusedWhileEarlierUploadIsUnsettled(t *testing.T) {
	t.Parallel()
	b := newBridged(t, gazelleSite, local.Options{Nodes: 1})
	b.addMembers(2)
	b.register(2, id20(1))
	b.trade(0, "started")
	b.trade(1<<20, "")
	b.awaitMember(1, func(m api.Member) bool { return m.Pending > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for _, args := range [][]string{append(b.bridgeArgs(), "--dry-run"), b.bridgeArgs()} {
		if output, err := exec.CommandContext(ctx, localtest.Binary(t), args...).CombinedOutput(); err == nil || !strings.Contains(string(output), "move into a new cluster") {
			t.Errorf("%s: got %v: %s", args[len(args)-1], err, output)
		}
	}
	b.requireAPI("/v1/policy", `"moving_in":false`)
}

func TestADryRunCountsTheTorrentFilesThatAreMissing(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 3)
	must(t, os.WriteFile(filepath.Join(b.folder, b.fileOf(2)), nil, 0o600))
	if output := run(t, append(b.bridgeArgs(), "--dry-run")...); !strings.Contains(output, "2 of those 3 torrent files are missing") {
		t.Errorf("got %s", output)
	}
}

// The site's count holds the snatch that the client then reports again. A pass finds one edit, and a call brings the other.
func TestAnEditJustAfterARestoreCountsALostSnatchOnce(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.exec("UPDATE torrents SET times_completed = 10")
	bridge := b.moveIn()
	b.download(1, 1, 0)
	file := b.backUp()
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.await("SELECT MAX(times_completed) FROM torrents", "11")
	b.restore(file, bridge)
	path := fmt.Sprintf("/v1/torrents/%x", id20(1))
	b.exec("UPDATE torrents SET free = 50 WHERE id = 1")
	b.awaitAPI(path, `"down_percent":50`)
	edit := fmt.Sprintf(`{"id":1,"status":1,"info_hash":"%x","times_completed":11,"download_factor":50,"upload_factor":100}`, id20(1))
	if status, reply := b.call(http.MethodPut, "/announce/"+siteKey+"/torrents", edit); status != http.StatusOK {
		t.Fatalf("got %d %s", status, reply)
	}
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes})
	b.awaitMember(1, func(m api.Member) bool { return m.Snatches == 1 })
	b.requireAPI(path, `"snatches":11`)
}

func TestADeletedTorrentKeepsItsCreditWhenItIsUploadedAgain(t *testing.T) {
	t.Parallel()
	const bytes = 1 << 20
	b := newSmallSite(t, unit3dSite, 2)
	bridge := b.moveIn()
	bridge.kill()
	b.trade(0, "started")
	b.trade(bytes, "stopped")
	b.awaitMember(1, func(m api.Member) bool { return m.Awarded == bytes })
	b.exec("UPDATE torrents SET deleted_at = NOW() WHERE id = 1")
	b.exec(b.addTorrent, 3, fmt.Sprintf("%x", id20(1)), int64(torrentBytes))
	must(t, b.api.JSON(t.Context(), http.MethodPatch, fmt.Sprintf("/v1/torrents/%x", id20(1)), map[string]int{"site_id": 3}, nil))
	b.startBridge()
	b.await("SELECT COALESCE(SUM(uploaded), 0) FROM history", fmt.Sprint(bytes))
	got, err := b.rows("SELECT torrent_id FROM history WHERE uploaded > 0")
	must(t, err)
	if got != "1" {
		t.Errorf("upload on torrent 1 is in the history of torrent %s", got)
	}
}

func TestAfterARestoreAnUpgradedBridgeWritesEachSnatchWithoutBytesOnce(t *testing.T) {
	requireEachSnatchWithoutBytesOnce(t, (*bridged).restoreWithRepeats, "SELECT COUNT(*) = 4 FROM lanternhold_given")
}

func TestAnUpgradedBridgeNeedsNoRepeatsToPlaceASnatchWithoutBytes(t *testing.T) {
	requireEachSnatchWithoutBytesOnce(t, func(b *bridged, file string) { b.restoreCluster(file) },
		fmt.Sprintf("SELECT COUNT(*) = 2 FROM lanternhold_given WHERE info_hash = x'%x'", id20(2)))
}

func requireEachSnatchWithoutBytesOnce(t *testing.T, restore func(*bridged, string), allWritten string) {
	count := map[string]string{"gazelle": "SELECT MAX(Snatched) FROM torrents_leech_stats", "unit3d": "SELECT MAX(times_completed) FROM torrents"}
	forBothSites(t, func(t *testing.T, f family) {
		b := newSmallSite(t, f, 2)
		bridge := b.moveIn()
		for member := 1; member <= 2; member++ {
			b.download(member, 1, 0)
			b.announce(peer{member: member, hash: id20(1), downloaded: torrentBytes, left: 1})
		}
		b.await("SELECT COUNT(*) FROM lanternhold_totals WHERE ledger_charged > 0", "2")
		b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
		b.await(count[f.name], "1")
		bridge.kill()
		b.goBackToFirstTables()
		restore(b, b.backUp())
		b.announce(peer{member: 2, hash: id20(1), downloaded: torrentBytes, event: "completed"})
		b.awaitMember(2, func(m api.Member) bool { return m.Snatches == 1 })
		b.startBridge()
		b.download(1, 2, 0)
		b.download(2, 2, 0)
		b.download(1, 2, 1)
		b.download(2, 2, 1)
		b.await(allWritten, "1") // any repeats came before these
		b.await(count[f.name], "2")
	})
}

func TestATakeoverKeepsTheClusterServingWhileAMemberShardIsAway(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	var asked atomic.Int32
	b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/feed" && asked.Add(1) <= 2 {
			if err := b.shows("/v1/policy", `"moving_in":false`); err != nil {
				t.Error(err)
			}
			fmt.Fprint(w, `{"delayed":true,"more":true}`)
			return true
		}
		return false
	})
	b.moveIn()
}

// The second session's time is all netted, and its estimate must still give way to the ledger's figure.
func TestSeedTimeThatIsCountedAgainAfterARestoreLeavesNoEstimate(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	bridge := b.moveIn()
	file := b.backUp()
	seed := func(run, announces int) (seededMs int64) {
		b.announce(peer{member: 1, hash: id20(1), run: run, event: "started"})
		for range announces {
			time.Sleep(1200 * time.Millisecond)
			b.announce(peer{member: 1, hash: id20(1), run: run})
		}
		b.announce(peer{member: 1, hash: id20(1), run: run, event: "stopped"})
		// The time can reach the ledger in parts.
		b.awaitMember(1, func(m api.Member) bool { seededMs = m.SeededMs; return seededMs >= int64(announces)*1200 })
		return seededMs
	}
	mostMs := seed(0, 6)
	b.await("SELECT seedtime, estimated FROM history, lanternhold_seeded", fmt.Sprint(mostMs/1000, " 0"))
	b.restore(file, bridge)
	mostMs = max(mostMs, seed(1, 3))
	b.await("SELECT seedtime, active FROM history", fmt.Sprint(mostMs/1000, " 0"))
}

func TestAStopThatOnlyTheSiteRemembersOutlastsARestore(t *testing.T) {
	shown := map[string]string{
		"gazelle": "SELECT active, uploaded, (SELECT SUM(Seeders) FROM torrents_leech_stats) FROM xbt_files_users ORDER BY uid",
		"unit3d": "SELECT h.active OR p.active, p.uploaded, (SELECT SUM(seeders) FROM torrents) FROM peers p " +
			"JOIN history h USING (user_id, torrent_id) ORDER BY user_id",
	}
	forBothSites(t, func(t *testing.T, f family) {
		b := newSmallSite(t, f, 2)
		bridge := b.moveIn()
		b.announce(peer{member: 1, hash: id20(1), event: "started"})
		b.announce(peer{member: 2, hash: id20(1), event: "started"})
		file := b.backUp()
		b.announce(peer{member: 2, hash: id20(1), uploaded: 700, event: "stopped"})
		b.await(shown[f.name], "1 0 1, 0 700 1")
		if f.name == "unit3d" { // as the site's own job does after two hours of silence
			b.exec("UPDATE peers SET active = 0; UPDATE history SET active = 0")
		}
		b.restore(file, bridge)
		b.awaitAPI(fmt.Sprintf("/v1/torrents/%x/peers", id20(1)), `"seeding":1`)
		b.announce(peer{member: 1, hash: id20(1), uploaded: 5})
		b.await(shown[f.name], "1 5 1, 0 700 1")
	})
}
