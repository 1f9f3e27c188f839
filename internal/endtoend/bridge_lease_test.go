//go:build debian

package endtoend_test

import (
	"crypto/md5"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/bridge"
)

const (
	standsBy  = "stands by"
	leaseTerm = "SELECT value FROM lanternhold_marks WHERE name = 'lease_term'"
)

// startStandby returns once the site's calls reach a second bridge.
func (b *bridged) startStandby() *process {
	standby := b.startBridge()
	standby.awaitLog(standsBy)
	return standby
}

func (b *bridged) changePasskey(from, to int) {
	b.t.Helper()
	if status := b.update("change_passkey&oldpasskey=" + passkey(from) + "&newpasskey=" + passkey(to)); status != http.StatusOK {
		b.t.Fatalf("the call got %d", status)
	}
}

func TestAStandbyHasTheHolderMakeItsCallsAndTakesTheirNotesOver(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	holder := b.moveIn()
	var sent atomic.Int32
	b.intercept(func(http.ResponseWriter, *http.Request) bool { sent.Add(1); return false })
	b.startStandby()
	b.changePasskey(1, 11)
	if status := b.update("add_user&id=x"); status != http.StatusBadRequest {
		t.Errorf("a bad call got %d", status)
	}
	b.awaitPass()
	b.requireAPI("/v1/passkeys/"+passkey(11), `"id":1`)
	b.await("SELECT COUNT(*) FROM lanternhold_calls", "0")
	if n := sent.Load(); n > 0 {
		t.Errorf("the standby made %d requests of the cluster", n)
	}
	holder.kill()
	b.await(leaseTerm, "2")
	b.awaitPass()
	b.requireAPI("/v1/passkeys/"+passkey(11), `"id":1`)
}

func TestACallIsMadeWhileTheHolderIsPausedAndOutranksTheTablesAfterwards(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	holder := b.moveIn()
	b.startStandby()
	must(t, holder.command.Process.Signal(syscall.SIGSTOP))
	b.changePasskey(1, 11)
	b.requireAPI("/v1/passkeys/"+passkey(11), `"id":1`)
	must(t, holder.command.Process.Signal(syscall.SIGCONT))
	b.await("SELECT said FROM lanternhold_notes", fmt.Sprintf("%q", passkey(11)))
	b.awaitPass()
	b.requireAPI("/v1/passkeys/"+passkey(11), `"id":1`)
}

// The lock is the one that release 2b0a0042 takes. A limit on statements once ended the wait for it.
func TestABridgeWaitsForTheLockOfAReleasedOne(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	released, err := b.db.Conn(t.Context())
	must(t, err)
	defer released.Close()
	_, err = released.ExecContext(t.Context(), fmt.Sprintf("DO GET_LOCK('lanternhold %x', 0)", md5.Sum([]byte("test"))))
	must(t, err)
	b.exec("SET GLOBAL %s", byServer("max_statement_time = 1", "max_execution_time = 1000"))
	b.startStandby()
	if tables, err := b.rows("SHOW TABLES LIKE 'lanternhold%'"); tables != "" || err != nil {
		t.Errorf("the bridge made the tables %q (%v)", tables, err)
	}
	_, err = released.ExecContext(t.Context(), "DO RELEASE_ALL_LOCKS()")
	must(t, err)
	b.awaitMoveIn()
}

// holdFeed lets a test keep the feed's pages from the bridges that start from now on. It returns once one has asked.
func (b *bridged) holdFeed() (hold func() (release func())) {
	var holding sync.RWMutex
	var waiting atomic.Int32
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == api.Feed.Path {
			waiting.Add(1)
			holding.RLock()
			defer holding.RUnlock()
			waiting.Add(-1)
		}
		return false
	})
	return func() func() {
		holding.Lock()
		release := sync.OnceFunc(holding.Unlock)
		b.t.Cleanup(release)
		eventually(b.t, func() error {
			if waiting.Load() == 0 {
				return errors.New("no bridge asks for a page")
			}
			return nil
		})
		return release
	}
}

const downloads = "SELECT u.downloaded, h.downloaded FROM users u, history h"

func TestAHolderThatTheClusterDoesNotAnswerHandsOverAndItsPageCountsOnce(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	hold := b.holdFeed()
	first := b.moveIn()
	b.proxyURL = ""
	second := b.startStandby()
	b.download(1, 1, 0)
	release := hold()
	b.download(1, 1, 1000)
	b.await(downloads, "1000 1000")
	release()
	first.awaitLog(standsBy)
	second.kill()
	b.download(1, 1, 3000)
	b.await(downloads, "3000 3000")
}

// The holder still has its lock, as when the database has failed over behind its address.
func TestAHolderWhoseTermIsOverCommitsNothing(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	hold := b.holdFeed()
	b.bridgeOption = []string{"--reconcile-every", "1h"}
	b.moveIn()
	b.exec(`CREATE TABLE paid_in (term BIGINT); CREATE TRIGGER paid AFTER UPDATE ON users FOR EACH ROW INSERT INTO paid_in %s`, leaseTerm)
	b.download(1, 1, 0)
	release := hold()
	b.download(1, 1, 1000)
	b.awaitMember(1, func(m api.Member) bool { return m.Charged == 1000 })
	b.exec("UPDATE lanternhold_marks SET value = 7 WHERE name = 'lease_term'")
	release()
	b.await(downloads, "1000 1000")
	b.await("SELECT term FROM paid_in", "8")
}

func TestACallThatWaitsAtAStandbyOutranksNoLaterRow(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	holder := b.moveIn()
	b.startStandby()
	must(t, holder.command.Process.Signal(syscall.SIGSTOP))
	conn, err := net.Dial("tcp", b.calls)
	must(t, err)
	_, err = fmt.Fprintf(conn, "GET /%s/update?action=change_passkey&oldpasskey=%s&newpasskey=%s HTTP/1.1\r\n\r\n", siteKey, passkey(1), passkey(11))
	must(t, err)
	b.await("SELECT COUNT(*) FROM lanternhold_calls", "1")
	must(t, conn.Close()) // the site gives the call up, and the member resets its passkey once more
	b.exec("UPDATE users_main SET torrent_pass = '%s' WHERE ID = 1", passkey(12))
	b.await("SELECT COUNT(*) FROM lanternhold_calls", "0")
	must(t, holder.command.Process.Signal(syscall.SIGCONT))
	b.awaitPass()
	b.awaitPass() // by now the standby would have handed over a note
	must(t, b.shows("/v1/passkeys/"+passkey(12), `"id":1`))
	b.await("SELECT COUNT(*) FROM lanternhold_notes", "0")
}

// The row is what a stalled database leaves of an INSERT that a standby has given up on.
func TestACallThatNoStandbyWaitsForIsNotMade(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.moveIn()
	content, err := json.Marshal(map[string]bridge.Call{"call": {Method: http.MethodDelete, Resource: "users", Body: []byte(`{"id":1}`)}})
	must(t, err)
	b.exec("INSERT INTO lanternhold_calls (id, content) VALUES ('late', x'%x')", content)
	b.await("SELECT COUNT(*) FROM lanternhold_calls WHERE status <= 0", "0")
	b.requireAPI("/v1/members/1", `"disabled":false`)
}
