//go:build debian

package endtoend_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

// update makes one of Gazelle's calls.
func (b *bridged) update(action string) (status int) {
	status, _ = b.call(http.MethodGet, "/"+siteKey+"/update?action="+action, "")
	return status
}

// putUser makes UNIT3D's call for member 1, with its first passkey. A new passkey of 0 is none.
func (b *bridged) putUser(newPasskey int) {
	b.t.Helper()
	reset := "null"
	if newPasskey != 0 {
		reset = fmt.Sprintf("%q", passkey(newPasskey))
	}
	body := fmt.Sprintf(`{"id":1,"group_id":1,"passkey":%q,"new_passkey":%s,"can_download":true}`, passkey(1), reset)
	b.makeCalls("/announce/"+siteKey+"/", []siteCall{{request: "PUT users", body: body}})
}

func TestACallOutlastsAPassThatReadItsRowBefore(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.moveIn().kill()
	b.exec("UPDATE users_main SET Username = 'renamed'") // so that the next pass sends the row
	sending, release := make(chan struct{}), make(chan struct{})
	var held atomic.Bool
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/import" && !held.Swap(true) {
			close(sending)
			<-release
		}
		return false
	})
	b.startBridge()
	<-sending
	b.exec("UPDATE users_main SET torrent_pass = '%s'", passkey(11))
	time.AfterFunc(time.Second, func() { close(release) }) // the call is made by then, or waits for the pass
	if status := b.update("change_passkey&oldpasskey=" + passkey(1) + "&newpasskey=" + passkey(11)); status != http.StatusOK {
		t.Fatalf("the call got %d", status)
	}
	b.requireAPI("/v1/passkeys/"+passkey(11), `"id":1`)
	b.awaitPass()
	b.requireAPI("/v1/passkeys/"+passkey(11), `"id":1`)
}

func TestACallHoldsOnlyWhatItSaidAndOnlyUntilItsRowChanges(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("UPDATE users_main SET Enabled = '2', can_leech = 0")
	b.moveIn()
	b.update("add_user&id=1&visible=1&passkey=" + passkey(1))
	b.requireAPI("/v1/members/1", `"can_leech":true`)
	b.exec("UPDATE users_main SET Enabled = '1', can_leech = 1")
	b.update("change_passkey&oldpasskey=" + passkey(1) + "&newpasskey=" + passkey(11))
	b.exec("UPDATE users_main SET Username = 'renamed'")
	b.awaitPass()
	b.requireAPI("/v1/members/1", `"name":"renamed"`)
	b.requireAPI("/v1/passkeys/"+passkey(11), `"id":1`)
	// The call is saved, and the next reset's call is dropped.
	b.exec("UPDATE users_main SET torrent_pass = '%s'", passkey(12))
	b.awaitPass()
	b.requireAPI("/v1/passkeys/"+passkey(12), `"can_leech":true`)
}

func TestALateCallBringsNoReplacedPasskeyBack(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.moveIn()
	b.putUser(11)
	b.putUser(0) // from a job that read the row before
	b.requireAPI("/v1/passkeys/"+passkey(11), `"id":1`)
	b.exec("UPDATE users SET passkey = '%s'", passkey(12))
	b.awaitPass()
	b.putUser(11)
	b.requireAPI("/v1/passkeys/"+passkey(12), `"id":1`)
}

func TestAPasskeyThatWasNeverSavedIsUndoneThoughNoPassSawItsCall(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.bridgeOption = []string{"--reconcile-every", "1h"}
	b.moveIn()
	pass := func() { b.makeCalls("/announce/"+siteKey+"/", []siteCall{{request: "PUT groups"}}) }
	b.exec(b.addMember, 2, passkey(2))
	pass()
	b.awaitAPI("/v1/passkeys/"+passkey(2), `"id":2`)
	b.putUser(11)
	// The call's grace ends now. If its note were older, it would have been due at a pass that began during the call.
	b.exec("UPDATE lanternhold_notes SET at = %d", time.Now().Add(-2*time.Hour).UnixMilli())
	pass()
	b.awaitAPI("/v1/passkeys/"+passkey(1), `"id":1`)
}

func TestATorrentWhoseCallFailedIsLoadedWithItsRules(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	var refusing atomic.Bool
	b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		refuses := r.URL.Path == "/v1/import" && refusing.Load()
		if refuses {
			w.WriteHeader(http.StatusForbidden)
		}
		return refuses
	})
	b.moveIn()
	content := &swarm.Content{Seed: 1, Size: contentBytes}
	hash := content.Torrent().InfoHash
	refusing.Store(true)
	if b.update("add_torrent&id=7&freetorrent=0&info_hash="+url.QueryEscape(string(hash[:]))) == http.StatusOK {
		t.Fatal("the call succeeded")
	}
	refusing.Store(false)
	b.publish(7, content)
	b.awaitAPI("/v1/torrents/"+hash.String(), `"has_file":true`)
	b.requireAPI("/v1/torrents/"+hash.String(), `"site_id":7`)
}

func TestATokenOutlastsItsTorrentAndItsMembersAccount(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 3)
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) SELECT ID, ID, NOW() FROM torrents")
	b.moveIn()
	download := func(bytes int64) {
		for member := 1; member <= 3; member++ {
			target := peer{member: member, hash: id20(member), downloaded: bytes, left: torrentBytes - bytes}.target()
			eventually(t, func() error { // a refusal counts too, but a busy node's "try again" does not
				if status, body := get(t.Context(), b.Nodes[0].AnnounceURL+target); status != http.StatusOK {
					return fmt.Errorf("%d %s", status, body)
				}
				return nil
			})
		}
	}
	download(0)
	b.exec("DELETE FROM torrents WHERE ID = 1; UPDATE users_main SET Enabled = '2' WHERE ID = 2; DELETE FROM users_freeleeches WHERE UserID <> 2")
	b.approveADeletion()
	b.awaitPass()
	download(1000)
	for member, charged := range map[int]string{1: `"charged":0`, 2: `"charged":0`, 3: `"charged":1000`} {
		b.awaitAPI(fmt.Sprint("/v1/members/", member), `"downloaded":1000`)
		b.requireAPI(fmt.Sprint("/v1/members/", member), charged)
	}
}

func TestUnusableRowsHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.exec("INSERT INTO blacklist_clients VALUES ('-XL'), ('A pasted user agent, which is too long'), (' '), (x'ff')")
	b.exec(b.addTorrent, 3, "abcd", 1)
	b.moveIn()
	b.requireAPI("/v1/policy", `"denied_clients":["-XL"]`)
	b.exec("UPDATE users SET passkey = '' WHERE id = 1")
	b.awaitAPI("/v1/members/1", `"disabled":true`)
}

func TestNobodyIsServedUntilThePeersAreLoaded(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	var imports atomic.Int32
	var early sync.Map
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/import" && b.shows("/v1/policy", `"moving_in":true`) == nil {
			status, _ := get(t.Context(), b.Nodes[0].AnnounceURL+peer{member: 1, hash: id20(1)}.target())
			early.Store(imports.Add(1), status)
		}
		return false
	})
	b.moveIn()
	for n := int32(1); n <= max(2, imports.Load()); n++ {
		if status, _ := early.Load(n); status != http.StatusServiceUnavailable {
			t.Errorf("before import %d an announce got %v", n, status)
		}
	}
	b.announce(peer{member: 1, hash: id20(1)})
}

func TestACallThatTheSiteGaveUpIsNotMade(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	bridge := b.moveIn()
	must(t, bridge.command.Process.Signal(syscall.SIGSTOP))
	time.Sleep(3 * time.Second)
	conn, err := net.Dial("tcp", b.calls)
	must(t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "GET /%s/update?action=remove_user&passkey=%s HTTP/1.1\r\n\r\n", siteKey, passkey(1))
	must(t, errors.Join(err, conn.(*net.TCPConn).CloseWrite(), bridge.command.Process.Signal(syscall.SIGCONT)))
	_, _ = io.ReadAll(conn) // the bridge is done with it, one way or the other
	b.requireAPI("/v1/members/1", `"disabled":false`)
}

func TestAClientListThatIsSavedAfterItsCallTakesEffect(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.bridgeOption = []string{"--reconcile-every", "1h"}
	b.moveIn()
	b.exec("INSERT INTO blacklist_clients VALUES ('-XL')")
	b.makeCalls("/announce/"+siteKey+"/", []siteCall{{request: "DELETE blacklisted-agents"}})
	b.awaitAPI("/v1/policy", `"denied_clients":["-XL"]`)
	b.exec("DELETE FROM blacklist_clients")
	b.awaitAPI("/v1/policy", `"denied_clients":[]`)
}

func TestTheSearchForRefusedRowsMayTakeLongerThanATurn(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 8)
	b.exec("UPDATE users_main SET torrent_pass = '%s' WHERE ID < 8", passkey(1))
	var slow atomic.Bool
	slow.Store(true)
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/import" && slow.Load() {
			time.Sleep(time.Second) // finding six rows of eight takes fifteen requests
		}
		return false
	})
	b.startBridge()
	b.awaitAPI("/v1/passkeys/"+passkey(8), `"id":8`)
	slow.Store(false)
	b.awaitMoveIn()
}
