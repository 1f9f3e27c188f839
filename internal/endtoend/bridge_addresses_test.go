//go:build debian

package endtoend_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api/client"
)

// watchAddresses returns a function that waits until the addresses confirmed since its last call are the wanted ones.
func (b *bridged) watchAddresses(restored bool) (await func(want ...string)) {
	var mu sync.Mutex
	var confirmed []string
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/member-addresses" {
			return false
		}
		var body struct{ Addresses []client.MemberAddress }
		text, _ := io.ReadAll(r.Body) // a failure shows in the JSON
		if r.Body = io.NopCloser(bytes.NewReader(text)); json.Unmarshal(text, &body) == nil {
			mu.Lock()
			defer mu.Unlock()
			for _, a := range body.Addresses {
				confirmed = append(confirmed, fmt.Sprint(a.Member, " ", a.IP))
			}
		}
		return false
	})
	return func(want ...string) {
		b.t.Helper()
		b.awaitPass() // by which time a repeat would have come
		eventually(b.t, func() error {
			mu.Lock()
			defer mu.Unlock()
			// A pass may end before the bridge has learned of a restore, and it then confirms everything again.
			if !slices.Equal(confirmed, want) && (!restored || !slices.Equal(confirmed, slices.Repeat(want, 2))) {
				return fmt.Errorf("confirmed %q, want %q", confirmed, want)
			}
			confirmed = nil
			return nil
		})
	}
}

func TestGazellesVisitsAreConfirmedAndNothingThatCameFromAnAnnounce(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 3)
	b.exec(`CREATE TABLE users_history_ips (UserID INT, IP VARCHAR(15), StartTime DATETIME, PRIMARY KEY (UserID, IP, StartTime));
		CREATE TABLE users_sessions (UserID INT, SessionID CHAR(32), IP VARCHAR(15), LastUpdate DATETIME, PRIMARY KEY (UserID, SessionID));
		CREATE TABLE user_seedbox (user_id INT, name VARCHAR(100), ipaddr INT UNSIGNED);
		INSERT INTO users_history_ips VALUES (1, '192.0.2.9', '2020-01-01'), (1, '192.0.2.2', '2021-01-01'), (1, 'junk', '2021-01-01'), (9, '192.0.2.5', '2021-01-01');
		UPDATE users_main SET IP = ELT(ID, '192.0.2.2', '127.0.0.1', '0.0.0.0');
		INSERT INTO user_seedbox VALUES (3, 'my box', INET_ATON('192.0.2.66'));
		INSERT INTO xbt_snatched (uid, fid, tstamp, IP) VALUES (3, 1, 0, '192.0.2.66');
		INSERT INTO xbt_files_users (fid, uid, peer_id, active, ip) VALUES (1, 3, '%s', 1, '192.0.2.66')`, id20(3))
	await := b.watchAddresses(false)
	bridge := b.moveIn()
	await("1 192.0.2.9", "1 192.0.2.2")
	b.exec("INSERT INTO users_sessions VALUES (2, 'a', '192.0.2.3', NOW())")
	await("2 192.0.2.3")
	if strings.Contains(bridge.logged(), "not confirmed") {
		t.Error("the tracker refused the addresses")
	}

	bridge.kill()
	b.restoreCluster(b.backUp())
	await = b.watchAddresses(true)
	b.moveIn()
	await("1 192.0.2.9", "1 192.0.2.2", "2 192.0.2.3")
}

func TestUnit3dsSessionsAndDeclaredSeedboxesAreConfirmed(t *testing.T) {
	t.Parallel()
	// 198.51.100.7 in Laravel's form, made with OpenSSL's command.
	const appKey, sealed = "base64:AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=", "eyJpdiI6IlpHVm1aMmhwYW10c2JXNXZjSEZ5Y3c9PSIsInZhbHVlIjoiWTRjYUQ0TUsxN214dEh3bHdrdVFFejkx" +
		"UUJNUXpGQ05VUzZBV3NHWHM1TT0iLCJtYWMiOiIxY2IwNDI5YmUzZDE5ZmIzZmJjNzE3NDVlYWJlNjdiZGI3ZGZiNDZiNjVjZTU2ZWE3YWQ2ZjZhNWRhMjlhODU5IiwidGFnIjoiIn0="
	b := newSmallSite(t, unit3dSite, 2)
	b.exec(`CREATE TABLE sessions (id VARCHAR(255) PRIMARY KEY, user_id INT UNSIGNED, ip_address VARCHAR(255), last_activity INT NOT NULL);
		CREATE TABLE seedboxes (id INT UNSIGNED PRIMARY KEY, user_id INT UNSIGNED NOT NULL, ip VARCHAR(255) NOT NULL);
		CREATE TABLE failed_login_attempts (user_id INT UNSIGNED, ip_address VARCHAR(255));
		INSERT INTO sessions VALUES ('a', 1, '2001:db8::1', 1), ('b', NULL, '192.0.2.66', 1), ('c', 1, NULL, 1);
		INSERT INTO failed_login_attempts VALUES (1, '192.0.2.66'); INSERT INTO seedboxes VALUES (1, 2, '%s');
		INSERT INTO peers VALUES (1, 1, '%s', x'c0000242', 1001, 'client', 0, 0, 0, 1, 1, 1, NULL, NULL)`, sealed, id20(1))
	await := b.watchAddresses(false)
	b.bridgeOption = append(b.bridgeOption, "--app-key", strings.Repeat("x", 32))
	bridge := b.moveIn()
	await("1 2001:db8::1")
	bridge.awaitLog("--app-key")
	bridge.kill()
	b.bridgeOption[len(b.bridgeOption)-1] = appKey
	b.startBridge()
	await("1 2001:db8::1", "2 198.51.100.7")
}
