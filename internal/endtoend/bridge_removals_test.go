//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// approve runs the operator's command.
func (b *bridged) approve(args ...string) (string, error) {
	output, err := exec.CommandContext(b.t.Context(), localtest.Binary(b.t), append([]string{"bridge", "approve", "--database", b.dsn}, args...)...).CombinedOutput()
	return string(output), err
}

func (b *bridged) requireCount(path, part string, want int) {
	b.t.Helper()
	list, err := b.api.Do(b.t.Context(), "GET", path, "", nil)
	if got := strings.Count(string(list), part); got != want || err != nil {
		b.t.Fatalf("%s has %s %d times, want %d (%v)", path, part, got, want, err)
	}
}

func TestATableThatIsBeingLoadedAgainRemovesNothing(t *testing.T) {
	t.Parallel()
	const rows = 150
	for table, want := range map[string]struct{ kind, path, part string }{
		"torrents":         {"torrents", "/v1/torrents", `"deleted":true`},
		"groups":           {"members", "/v1/members", `"disabled":true`},
		"freeleech_tokens": {"tokens", "/v1/freeleech-tokens", `"tokens":[]`},

		"personal_freeleeches": {"freeleeches", "/v1/members", `"down_percent":100`},
		"featured_torrents":    {"features", "/v1/torrents", `"down_percent":100`},
	} {
		t.Run(table, func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, unit3dSite, rows)
			b.exec("INSERT INTO freeleech_tokens SELECT id, id FROM users")
			if column := map[string]string{"personal_freeleeches": "user_id", "featured_torrents": "torrent_id"}[table]; column != "" {
				b.exec("INSERT INTO %s (%s) SELECT id FROM users", table, column)
			}
			bridge := b.moveIn()
			b.download(1, 1, 0)
			b.await("SELECT COUNT(*) FROM history", "1")
			b.exec("CREATE TABLE saved LIKE `%[1]s`; INSERT INTO saved SELECT * FROM `%[1]s`; SET foreign_key_checks = 0; DELETE FROM `%[1]s`", table)
			bridge.awaitLog(fmt.Sprintf("lanternhold bridge approve %s %d", want.kind, rows))
			b.download(1, 1, 1000)
			b.await("SELECT COUNT(*) FROM lanternhold_given", "1")
			b.requireCount(want.path, want.part, 0)
			b.exec("INSERT INTO `%s` SELECT * FROM saved", table)
			b.await("SELECT COUNT(*) FROM lanternhold_approvals", "0")
			b.await("SELECT actual_downloaded FROM history", "1000")
			b.requireCount(want.path, want.part, 0)
		})
	}
}

func TestASmallTableThatIsEmptyForSeveralPassesUnregistersNothing(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		b := newSmallSite(t, f, 3)
		b.bridgeOption = []string{"--reconcile-every", "3s"}
		b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodDelete && !strings.HasSuffix(r.URL.Path, fmt.Sprintf("%x", id20(3))) {
				t.Errorf("the bridge sent DELETE %s", r.URL.Path)
			}
			return false
		})
		b.moveIn()
		b.exec("CREATE TABLE saved AS SELECT * FROM torrents; SET foreign_key_checks = 0; DELETE FROM torrents")
		b.awaitPass()
		b.exec("INSERT INTO torrents SELECT * FROM saved WHERE id < 3")
		b.approveADeletion() // the third is gone for good
	})
}

// approveADeletion waits for the one torrent that has left its table without a call.
func (b *bridged) approveADeletion() {
	b.t.Helper()
	b.await("SELECT COUNT(*) FROM lanternhold_approvals WHERE kind = 'deletions'", "1")
	if output, err := b.approve("deletions", "1"); err != nil {
		b.t.Fatal(output, err)
	}
	b.awaitAPI("/v1/torrents", `"deleted":true`)
}

func TestAReloadThatStallsForLongUnregistersNothing(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 3)
	b.moveIn()
	b.exec("CREATE TABLE saved AS SELECT * FROM torrents WHERE ID = 1; SET foreign_key_checks = 0; DELETE FROM torrents WHERE ID = 1")
	b.await("SELECT COUNT(*) FROM lanternhold_approvals WHERE kind = 'deletions'", "1")
	b.awaitPass()
	b.requireCount("/v1/torrents", `"deleted":true`, 0)
	b.requireCount("/v1/torrents", `"status":"pending"`, 1)
	b.exec("INSERT INTO torrents SELECT * FROM saved")
	b.await("SELECT COUNT(*) FROM lanternhold_approvals", "0")
	b.awaitAPI(fmt.Sprintf("/v1/torrents/%x", id20(1)), `"status":"approved"`)
}

func TestALoadThatIsFirstMetNearItsEndRemovesNothing(t *testing.T) {
	t.Parallel()
	const rows, lacking = 20, 5
	b := newSmallSite(t, unit3dSite, rows)
	// A pass lists the tracker's tokens before it reads any of the site's tables. One more row has arrived by each reading.
	var loading atomic.Bool
	var readings atomic.Int32
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodDelete {
			t.Errorf("the bridge sent DELETE %s", r.URL.Path)
		}
		if loading.Load() && r.URL.Path == "/v1/freeleech-tokens" {
			if n := readings.Add(1); n == 1 {
				b.exec("CREATE TABLE saved AS SELECT * FROM torrents; DELETE FROM torrents WHERE id > %d", rows-lacking)
			} else {
				b.exec("INSERT INTO torrents SELECT * FROM saved WHERE id = %d", rows-lacking+n-1)
			}
		}
		return false
	})
	b.moveIn()
	loading.Store(true)
	b.await("SELECT (SELECT COUNT(*) FROM saved), COUNT(*) FROM torrents", fmt.Sprint(rows, rows))
	b.awaitPass()
	b.await("SELECT COUNT(*) FROM lanternhold_approvals", "0")
}

func TestALargeRemovalWaitsForTheOperatorAndTheRestGoesOn(t *testing.T) {
	t.Parallel()
	const disabled = `"disabled":true`
	b := newSmallSite(t, gazelleSite, 400)
	bridge := b.moveIn()
	b.exec("UPDATE users_main SET Enabled = '2' WHERE ID <= 100")
	b.awaitPass()
	b.requireCount("/v1/members", disabled, 100)

	b.exec("UPDATE users_main SET Enabled = '2' WHERE ID <= 250; DELETE FROM torrents WHERE ID = 1")
	b.awaitPass()
	b.approveADeletion()
	b.requireCount("/v1/members", disabled, 100)
	b.requireCount("/v1/torrents", `"deleted":true`, 1)
	if list, err := b.approve(); err != nil || !strings.Contains(list, "lanternhold bridge approve members 150") {
		t.Errorf("the list is %q (%v)", list, err)
	}
	for _, wrong := range [][]string{{"members"}, {"members", "20"}, {"torrents", "150"}} {
		if output, err := b.approve(wrong...); err == nil {
			t.Errorf("approve %v: %s", wrong, output)
		}
	}
	bridge.kill()
	b.startBridge()
	b.awaitPass()
	b.requireCount("/v1/members", disabled, 100)
	_, err := b.approve("members", "150")
	must(t, err)
	b.awaitPass()
	b.requireCount("/v1/members", disabled, 250)

	b.exec("UPDATE users_main SET Enabled = '2' WHERE ID <= 400") // an approval serves once
	b.awaitPass()
	b.requireCount("/v1/members", disabled, 250)
}
