//go:build debian

package endtoend_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
)

// delayWrite keeps the first PATCH of a member from the cluster, for the bridges that start from now on.
// The function that arrives on the channel delivers it.
func (b *bridged) delayWrite() <-chan func() {
	var delaying atomic.Bool
	delayed := make(chan func(), 1)
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPatch || r.URL.Path != "/v1/members/1" {
			return false
		}
		body, _ := io.ReadAll(r.Body) // a short one is refused
		r.Body = io.NopCloser(bytes.NewReader(body))
		if !bytes.Contains(body, []byte(`"can_leech":false`)) {
			return false
		}
		if header := r.Header.Clone(); !delaying.Swap(true) {
			delayed <- func() {
				request, err := http.NewRequestWithContext(b.t.Context(), http.MethodPatch, b.Nodes[0].APIURL+"/v1/members/1", bytes.NewReader(body))
				must(b.t, err)
				request.Header = header
				response, err := http.DefaultClient.Do(request)
				must(b.t, err)
				response.Body.Close()
			}
		}
		<-r.Context().Done() // the later attempts are lost
		return true
	})
	return delayed
}

func TestAWriteThatWasGivenUpUndoesNoLaterCall(t *testing.T) {
	t.Parallel()
	for name, pausesHolder := range map[string]bool{"of the same bridge": false, "of a paused holder": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, gazelleSite, 1)
			b.bridgeOption = []string{"--reconcile-every", "1h"}
			delayed := b.delayWrite()
			holder := b.moveIn()
			conn, err := net.Dial("tcp", b.calls)
			must(t, err)
			defer conn.Close()
			_, err = fmt.Fprintf(conn, "GET /%s/update?action=update_user&can_leech=0&passkey=%s HTTP/1.1\r\n\r\n", siteKey, passkey(1))
			must(t, err)
			deliver := <-delayed
			if pausesHolder {
				b.startStandby()
				must(t, holder.command.Process.Signal(syscall.SIGSTOP))
			}
			eventually(t, func() error {
				if status := b.update("update_user&can_leech=1&passkey=" + passkey(1)); status != http.StatusOK {
					return fmt.Errorf("the later call got %d", status)
				}
				return nil
			})
			deliver()
			b.requireAPI("/v1/members/1", `"can_leech":true`)
		})
	}
}

func TestTheClusterOpensOnlyOnceTheMoveIsNoted(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	// The noting of the move waits for the job.
	b.exec(`CREATE TABLE lanternhold_state (id TINYINT PRIMARY KEY, version INT NOT NULL, moved_in BOOL NOT NULL DEFAULT 0, feed TEXT, peers TEXT);
		CREATE TRIGGER noting BEFORE UPDATE ON lanternhold_state FOR EACH ROW IF NEW.moved_in THEN UPDATE torrents_leech_stats SET Seeders = 0; END IF`)
	job, err := b.db.Begin()
	must(t, err)
	_, err = job.Exec("UPDATE torrents_leech_stats SET Snatched = 1")
	must(t, err)
	bridge := b.startBridge()
	b.await("SELECT COUNT(*) FROM information_schema.processlist WHERE info LIKE 'UPDATE torrents_leech_stats SET Seeders = 0%'", "1")
	b.requireAPI("/v1/policy", `"moving_in":true`)
	bridge.kill()
	must(t, job.Commit())
	b.moveIn()
}
