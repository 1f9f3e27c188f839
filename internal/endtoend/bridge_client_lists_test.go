//go:build debian

package endtoend_test

import (
	"net/http"
	"sync/atomic"
	"testing"
)

func TestAClientListThatIsBeingLoadedShutsOutNoClient(t *testing.T) {
	t.Parallel()
	b := loadClientList(t, "-C")
	b.exec("DELETE FROM xbt_client_whitelist WHERE peer_id = '-C'")
	b.awaitAPI("/v1/policy", `"clients":["-A","-B"]`)
}

// Its empty prefix is the last row to come back.
func TestAClientListThatAllowsEveryClientIsNotCopiedWhileItIsLoaded(t *testing.T) {
	t.Parallel()
	loadClientList(t, "").requireAPI("/v1/policy", `"clients":[]`)
}

// loadClientList empties and fills a site's list of three rows, and fails if the bridge changes the tracker's meanwhile.
func loadClientList(t *testing.T, last string) *bridged {
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("INSERT INTO xbt_client_whitelist VALUES ('-A'), ('-B'), ('%s')", last)
	// Each plan begins by listing the tokens, and then finds the table as one of these has left it.
	statements := make(chan string, 3)
	var loading atomic.Bool
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/freeleech-tokens" && len(statements) > 0 {
			if _, err := b.db.Exec(<-statements); err != nil {
				t.Error(err)
			}
		} else if r.URL.Path == "/v1/settings" && r.Method != http.MethodGet && loading.Load() {
			t.Error("the bridge has changed the client list")
		}
		return false
	})
	b.moveIn()
	b.awaitPass()
	loading.Store(true)
	statements <- "DELETE FROM xbt_client_whitelist WHERE peer_id <> '-A'"
	statements <- "INSERT INTO xbt_client_whitelist VALUES ('-B')"
	statements <- "INSERT INTO xbt_client_whitelist VALUES ('" + last + "')"
	b.awaitPass()
	b.await("SELECT COUNT(*) FROM xbt_client_whitelist", "3")
	loading.Store(false)
	return b
}
