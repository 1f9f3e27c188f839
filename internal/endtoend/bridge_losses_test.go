//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// peersTable has each site's peers, with a column uploaded.
var peersTable = map[string]string{"gazelle": "xbt_files_users", "unit3d": "peers", "nexusphp": "peers"}

func (b *bridged) leaveArgs() []string {
	return []string{"bridge", "leave", "--api", b.Nodes[0].APIURL, "--database", b.dsn, "--token", b.Token}
}

func TestWhatAGapInTheFeedHeldIsReadFromTheTotalsByTorrent(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		const endedInIt, goesOn = 1, 2
		b := newQuietSite(t, f, 2)
		b.moveIn().kill()
		b.snatch(endedInIt, 1)
		b.download(goesOn, 2, 0)
		b.download(goesOn, 2, 1000)
		b.awaitMember(goesOn, func(m api.Member) bool { return m.Downloaded == 1000 })
		b.download(goesOn, 2, 1500)
		b.awaitMember(goesOn, func(m api.Member) bool { return m.Downloaded == 1500 })
		b.awaitMember(endedInIt, func(m api.Member) bool { return m.Snatches == 1 })
		var told atomic.Bool
		b.editFeed(func(page *api.FeedPage) {
			page.Transfers = slices.DeleteFunc(page.Transfers, func(t api.Transfer) bool { return t.Member == endedInIt || t.PairTotals.Downloaded <= 1000 })
			page.Gap = !told.Swap(true)
		})
		b.startBridge()
		b.await(map[string]string{
			"gazelle":  "SELECT (SELECT COUNT(*) FROM xbt_snatched WHERE fid = TorrentID), -Balance FROM torrents_leech_stats ORDER BY TorrentID",
			"unit3d":   "SELECT times_completed, actual_downloaded FROM history JOIN torrents t ON t.id = torrent_id ORDER BY user_id",
			"nexusphp": "SELECT times_completed, downloaded FROM snatched JOIN torrents t ON t.id = torrentid ORDER BY userid",
		}[f.name], fmt.Sprintf("1 %d, 0 1500", int64(torrentBytes)))
		b.await("SELECT value FROM lanternhold_marks WHERE name = 'feed_gap'", "0")
	})
}

func TestPeersAreNotHandedBackWhileTheirRowsAreRefused(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		b := newQuietSite(t, f, 1)
		b.bridgeOption = []string{"--reconcile-every", "1h"}
		b.moveIn()
		table := peersTable[f.name]
		b.announce(peer{member: 1, hash: id20(1), event: "started"})
		b.await("SELECT uploaded FROM "+table, "0")
		b.exec("CREATE TRIGGER broken BEFORE UPDATE ON %s FOR EACH ROW SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'out of order'", table)
		b.announce(peer{member: 1, hash: id20(1), uploaded: 1000})
		b.await("SELECT COUNT(*) FROM lanternhold_refused", "1")
		failsWith(t, "out of order", b.leaveArgs()...)
		startProcess(t, slices.Concat([]string{localtest.Binary(t)}, b.leaveArgs(), []string{"--yes"})...)
		b.awaitAPI("/v1/policy", `"loading":true`)
		closed, err := b.rows("SELECT retry_at FROM lanternhold_refused")
		must(t, err)
		b.await("SELECT retry_at > 20000 + "+closed+" FROM lanternhold_refused", "1") // it is still tried when the cluster has fallen silent
		b.await("SELECT value FROM lanternhold_marks WHERE name = 'leaving'", "1")
		b.exec("DROP TRIGGER broken")
		b.await("SELECT value > 1, (SELECT uploaded FROM "+table+") FROM lanternhold_marks WHERE name = 'leaving'", "1 1000")
	})
}

func TestUploadThatARestoreLostSwallowsNoneOnAnotherTorrent(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		b := newSmallSite(t, f, 2)
		bridge := b.moveIn()
		run(t, "policy", "set", "--enforcement", "observe", "--api", b.Nodes[0].APIURL, "--token", b.Token)
		seed := func(torrent int, uploaded int64) {
			b.announce(peer{member: 1, hash: id20(torrent), uploaded: uploaded})
		}
		uploaded := "SELECT uploaded FROM (" + f.totals + ") t WHERE id = 1"
		seed(1, 0)
		seed(2, 0)
		backup := b.backUp()
		seed(1, 12000)
		b.await(uploaded, "12000")
		b.restore(backup, bridge)
		seed(2, 8000)
		b.await(uploaded, "20000")
		seed(1, 13000) // most of which is counted again
		b.awaitMember(1, func(m api.Member) bool { return m.Awarded == 21000 })
		b.await(uploaded, "21000")
	})
}

// A client that had gone on with its first run, and reported 13,000 more than the backup has, would give the same transfer.
func TestKnownBugUploadThatARestoreLostSwallowsNewUploadOnItsTorrent(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	bridge := b.moveIn()
	b.command("policy", "set", "--enforcement", "observe")
	const uploaded = "SELECT uploaded FROM users WHERE id = 1"
	b.announce(peer{member: 1, hash: id20(1), event: "started"})
	backup := b.backUp()
	b.announce(peer{member: 1, hash: id20(1), uploaded: 12000, event: "stopped"})
	b.await(uploaded, "12000")
	b.restore(backup, bridge)
	b.announce(peer{member: 1, hash: id20(1), run: 1, event: "started"})
	b.announce(peer{member: 1, hash: id20(1), run: 1, uploaded: 13000})
	b.awaitMember(1, func(m api.Member) bool { return m.Awarded == 13000 })
	b.await("SELECT uploaded > 12000 FROM users WHERE id = 1", "1")
	paid, err := b.rows(uploaded)
	must(t, err)
	knownbug.ExpectUnsized(t, paid == "25000", "the site has %s of 25000 bytes", paid)
}

func TestARestoreTakesNoPeersCountersBack(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		b := newQuietSite(t, f, 2)
		bridge := b.moveIn()
		counters := "SELECT uploaded FROM " + peersTable[f.name] + " ORDER BY uploaded"
		b.announce(peer{member: 1, hash: id20(1), uploaded: 10})
		backup := b.backUp()
		b.announce(peer{member: 1, hash: id20(1), uploaded: 1000})
		b.await(counters, "1000")
		b.restore(backup, bridge)
		b.announce(peer{member: 2, hash: id20(2), uploaded: 2000})
		b.await("SELECT COUNT(*), (SELECT value FROM lanternhold_marks WHERE name = 'peer_scans') FROM "+peersTable[f.name], "2 0")
		b.await(counters, "1000, 2000")
	})
}

func TestTokensWhoseRowsAreSpentEndWithoutApproval(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 11)
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) SELECT u.ID, t.ID, NOW() FROM users_main u, torrents t")
	b.moveIn()
	b.requireCount("/v1/freeleech-tokens", `"member"`, 121)
	b.exec("UPDATE users_freeleeches SET Expired = 1") // as the tracker finds them after a restore
	b.awaitAPI("/v1/freeleech-tokens", `"tokens":[]`)
}

func TestAWatcherWritesNothingOnceTheSiteHasMovedIn(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	// One of its passes is held up between its plan and its deletion.
	moved, deleting := make(chan struct{}), make(chan struct{}, 1)
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodDelete {
			deleting <- struct{}{}
			<-moved
		}
		return false
	})
	args := b.watchArgs("1s")
	args[slices.Index(args, "--api")+1], b.proxyURL = b.proxyURL, ""
	watcher := startProcess(t, append([]string{localtest.Binary(t)}, args...)...)
	watcher.awaitLog("the site is being watched")
	b.exec("UPDATE torrents SET deleted_at = NOW() WHERE id = 1")
	<-deleting
	b.exec("UPDATE torrents SET deleted_at = NULL")
	b.bridgeOption = []string{"--reconcile-every", "1h"}
	b.moveIn()
	close(moved)
	watcher.awaitLog("lanternhold: error")
	b.requireAPI(fmt.Sprintf("/v1/torrents/%x", id20(1)), `"deleted":false`)
}

func TestAWatcherCopiesALargeRemovalThatLasts(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 11)
	b.exec("INSERT INTO freeleech_tokens SELECT u.id, t.id FROM users u, torrents t")
	watcher := b.startWatching("1s")
	b.exec("DELETE FROM freeleech_tokens")
	watcher.awaitLog("a large removal is not copied yet")
	b.awaitAPI("/v1/freeleech-tokens", `"tokens":[]`)
}

// The trial's cluster has counted some of these bytes before the move, and the old tracker has paid those.
func TestABackupFromBeforeTheMoveDoublesNoFigureByTorrent(t *testing.T) {
	t.Parallel()
	for _, transferFeed := range []bool{false, true} {
		t.Run(fmt.Sprint("transfer feed ", transferFeed), func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, unit3dSite, 2)
			b.command("policy", "set", "--enforcement", "observe")
			b.command("policy", "site", fmt.Sprint("--transfer-feed=", transferFeed))
			b.register(2, id20(1))
			b.register(0, id20(2))
			seed := func(torrent int, uploaded int64) {
				b.announce(peer{member: 1, hash: id20(torrent), uploaded: uploaded})
			}
			awaitAwarded := func(bytes int64) { b.awaitMember(1, func(m api.Member) bool { return m.Awarded == bytes }) }
			seed(1, 0)
			seed(2, 0)
			b.download(2, 1, 0)
			seed(1, 100)
			awaitAwarded(100)
			backup := b.backUp()
			seed(2, 3000)
			awaitAwarded(3100)

			bridge := b.moveIn()
			b.command("policy", "set", "--enforcement", "observe")
			seed(1, 100)
			seed(1, 20_100)
			b.download(2, 1, 0)
			b.download(2, 1, torrentBytes)
			const figures = `SELECT (SELECT uploaded FROM users WHERE id = 1), SUM(uploaded), SUM(actual_uploaded), SUM(actual_downloaded),
				(SELECT times_completed FROM torrents WHERE id = 1) FROM history`
			b.await(figures, fmt.Sprintf("20000 20000 20000 %d 1", int64(torrentBytes)))

			b.restore(backup, bridge)
			seed(1, 20_100)
			awaitAwarded(20_100)
			seed(2, 3007)
			b.download(2, 1, torrentBytes)
			awaitAwarded(23_107)
			if !transferFeed {
				b.await("SELECT kind FROM lanternhold_approvals", "restore")
				if output, err := b.approve("restore", "1"); err != nil {
					t.Fatal(output, err)
				}
			}
			b.await(figures, fmt.Sprintf("20007 20007 20007 %d 1", int64(torrentBytes)))
		})
	}
}

func TestAGapInTheFeedBringsNothingOfATrial(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.command("policy", "site", "--transfer-feed")
	b.register(1, id20(1))
	b.download(1, 1, 0)
	b.download(1, 1, 3000)
	b.awaitMember(1, func(m api.Member) bool { return m.Downloaded == 3000 })
	b.moveIn().kill()
	b.download(1, 1, 3000)
	b.download(1, 1, 3007)
	b.awaitMember(1, func(m api.Member) bool { return m.Downloaded == 3007 })
	var told atomic.Bool
	b.editFeed(func(page *api.FeedPage) { page.Transfers, page.Gap = nil, !told.Swap(true) })
	b.startBridge()
	b.await("SELECT actual_downloaded > 0 FROM history", "1")
	b.await("SELECT actual_downloaded FROM history", "7")
}
