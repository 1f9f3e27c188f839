//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

func (s *site) awaitStatus(part string, shown bool) {
	s.t.Helper()
	eventually(s.t, func() error {
		if status := run(s.t, "cluster", "status", "--api", s.Nodes[0].APIURL, "--token", s.Token); strings.Contains(status, part) != shown {
			return fmt.Errorf("%q should be shown: %v, and the status is:\n%s", part, shown, status)
		}
		return nil
	})
}

func TestAMoveNeedsAChoiceOfEnforcement(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	args := slices.DeleteFunc(b.bridgeArgs(), func(arg string) bool { return arg == chooseConvict })
	args[slices.Index(args, b.Token)] = b.addToken("bridge", "read", "peers", "manage", "feed")
	failsWith(t, "with --enforcement", args...)
	failsWith(t, "with --enforcement", append(slices.Clone(args), "--dry-run")...)
	failsWith(t, "must be observe, hold or convict", append(slices.Clone(args), "--enforcement", "strict")...)
	b.requireAPI("/v1/policy", `"moving_in":false`)
	b.requireAPI("/v1/members", `"members":[]`)

	bridge := startProcess(t, slices.Concat([]string{localtest.Binary(t)}, args, []string{"--enforcement", "hold"})...)
	b.awaitMoveIn()
	b.requireAPI("/v1/policy", `"enforcement":"hold"`)

	// Later the choice is staff's, and the bridge's command line does not undo it.
	run(t, "policy", "set", "--enforcement", "observe", "--api", b.Nodes[0].APIURL, "--token", b.Token)
	bridge.kill()
	bridge.start()
	b.awaitPass()
	b.requireAPI("/v1/policy", `"enforcement":"observe"`)
}

func TestASiteThatMakesNoCallsAndLacksFilesIsTold(t *testing.T) {
	t.Parallel()
	const uncalled = "set is_enabled under external_tracker to true"
	b := newSmallSite(t, unit3dSite, 2)
	bridge := b.moveIn()
	b.awaitStatus("Torrents without their file: 2.", true)
	b.awaitAPI("/metrics", "\nlanternhold_torrents_without_files 2\n")
	b.awaitStatus(uncalled, false)

	b.awaitPass() // which adds members
	bridge.awaitLog(uncalled)
	b.awaitStatus(uncalled, true)
	if _, metrics := b.call(http.MethodGet, "/metrics", ""); strings.Contains(metrics, "\nlanternhold_bridge_uncalled_rows 0\n") {
		t.Errorf("the bridge's metrics are:\n%s", metrics)
	}

	b.call(http.MethodPut, "/announce/"+siteKey+"/users", fmt.Sprintf(`{"id":1,"group_id":1,"passkey":%q,"can_download":true}`, passkey(1)))
	b.awaitStatus(uncalled, false)
	if _, metrics := b.call(http.MethodGet, "/metrics", ""); !strings.Contains(metrics, "\nlanternhold_bridge_uncalled_rows 0\n") {
		t.Errorf("after a call, the bridge's metrics are:\n%s", metrics)
	}
}

func TestLeavingOutlastsItsBridgeAndItsCommand(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		const traded, unanswered = 8 << 20, 4 << 20
		b := newSmallSite(t, f, 2)
		leave := []string{"bridge", "leave", "--api", b.Nodes[0].APIURL, "--database", b.dsn, "--token", b.Token}
		failsWith(t, "nothing to leave", append(leave, "--yes")...)
		bridge := b.moveIn()
		failsWith(t, "nothing has changed", leave...)
		failsWith(t, "the operator's token or an admin's", append(slices.Clone(leave[:len(leave)-1]), b.addToken("site", "read", "manage"), "--yes")...)
		b.requireAPI("/v1/policy", `"enforcement":"convict"`)
		b.trade(0, "started")
		b.trade(traded, "")

		command := startProcess(t, slices.Concat([]string{localtest.Binary(t)}, leave, []string{"--yes"})...)
		b.await("SELECT value FROM lanternhold_marks WHERE name = 'leaving'", "1")
		bridge.kill()
		command.kill()
		// The bridge may not have closed the cluster yet. This upload's downloader announces only to the old tracker.
		last := int64(traded)
		if acknowledged(get(t.Context(), b.Nodes[0].AnnounceURL+peer{member: 1, hash: id20(1), uploaded: traded + unanswered}.target())) {
			last += unanswered
		}
		bridge.start()
		b.await("SELECT value > 1 FROM lanternhold_marks WHERE name = 'leaving'", "1")
		if status, body := get(t.Context(), b.Nodes[0].AnnounceURL+peer{member: 1, hash: id20(1), uploaded: 2 * last}.target()); status != http.StatusServiceUnavailable {
			t.Errorf("the cluster answers %d %s", status, body)
		}
		peers, member, active := "peers", "user_id", "active"
		switch f.name {
		case "gazelle":
			peers, member = "xbt_files_users", "uid"
		case "nexusphp":
			member, active = "userid", "port" // its rows are all active
		}
		counters := fmt.Sprintf("SELECT uploaded FROM %s WHERE %s = 1", peers, member)
		b.await(counters, fmt.Sprint(last))
		b.exec("UPDATE %s SET uploaded = 77, %s = 1", peers, active) // as the old tracker does

		if output := run(t, leave...); !strings.Contains(output, "The site has left") || !strings.Contains(output, "DROP TABLE lanternhold_") {
			t.Errorf("the command printed:\n%s", output)
		}
		must(t, bridge.command.Wait())
		if totals, err := b.rows(f.totals + " ORDER BY id"); totals != fmt.Sprintf("1 %d 0, 2 0 %d", last, traded) {
			t.Errorf("the site's totals are %s (%v)", totals, err)
		}
		b.await("SELECT DISTINCT uploaded, "+active+" FROM "+peers, "77 1")
		failsWith(t, "this site has left", b.bridgeArgs()...)
	})
}

// The old tracker counts on from each peer's row, so a member must have been paid exactly up to that row.
func TestASiteLeavesUnderLoadWhileNodesFail(t *testing.T) {
	t.Parallel()
	const members = 8
	b := newBridged(t, unit3dSite, local.Options{Cluster: quick})
	b.addMembers(members)
	for id := 1; id <= members; id++ {
		b.exec(b.addTorrent, id, fmt.Sprintf("%x", id20(id)), int64(torrentBytes))
	}
	b.bridgeOption = append(b.bridgeOption, "--enforcement", "observe")
	startProcess(t, append([]string{localtest.Binary(t)}, slices.DeleteFunc(b.bridgeArgs(), func(arg string) bool { return arg == chooseConvict })...)...)
	b.awaitMoveIn()
	urls, l := b.AnnounceURLs(), new(load)
	var highest [members + 1]int64
	for member := 1; member <= members; member++ {
		l.running.Go(func() {
			p := peer{member: member, hash: id20(member), left: 1, event: "started"}
			for try := 0; !l.stopping.Load() && sleep.For(t.Context(), 100*time.Millisecond); try++ {
				if acknowledged(get(t.Context(), urls[try%len(urls)]+p.target())) {
					l.acknowledged.Add(1)
					highest[member], p.event = p.uploaded, ""
				}
				if p.event == "" {
					p.uploaded, p.downloaded = p.uploaded+1000, p.downloaded+10
				}
			}
		})
	}
	l.awaitProgress(t)

	// One node is paused before the cluster closes, and wakes with its old directory after the peers are handed back.
	must(t, syscall.Kill(b.Nodes[2].PID, syscall.SIGSTOP))
	leave := []string{"bridge", "leave", "--api", strings.Join(b.APIURLs(), ","), "--token", b.Token, "--database", b.dsn, "--yes"}
	startProcess(t, append([]string{localtest.Binary(t)}, leave...)...)
	b.await("SELECT value > 1 FROM lanternhold_marks WHERE name = 'leaving'", "1")
	must(t, syscall.Kill(b.Nodes[2].PID, syscall.SIGCONT))
	b.cluster.KillNode(0)
	run(t, leave...)
	l.stopping.Store(true)
	l.running.Wait()
	for member := 1; member <= members; member++ {
		query := fmt.Sprintf("SELECT u.uploaded, p.uploaded, u.downloaded, p.downloaded FROM users u JOIN peers p ON p.user_id = u.id WHERE u.id = %d", member)
		var paid, uploaded, charged, downloaded int64
		if err := b.db.QueryRow(query).Scan(&paid, &uploaded, &charged, &downloaded); err != nil || paid != uploaded || charged != downloaded || paid < highest[member] {
			t.Errorf("member %d has %d and %d, its peer's row %d and %d, and %d was acknowledged (%v)", member, paid, charged, uploaded, downloaded, highest[member], err)
		}
	}
}
