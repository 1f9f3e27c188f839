//go:build debian

package endtoend_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
)

func TestATokenThatASecondDownloadSpendsEndsOnTheSite(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.moveIn()
	b.download(1, 1, 0)
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.await("SELECT COUNT(*) FROM xbt_snatched", "1")
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW())")
	b.update("add_token&userid=1&info_hash=" + url.QueryEscape(id20(1)))

	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes + 1, left: torrentBytes - 1})
	b.announce(peer{member: 1, hash: id20(1), downloaded: 2 * torrentBytes, event: "completed"})
	b.await("SELECT Expired, Downloaded, (SELECT COUNT(*) FROM xbt_snatched) FROM users_freeleeches", fmt.Sprint("1 ", torrentBytes, " 1"))
}

func TestATokenThatIsSpentWhileNoBridgeRunsIsNotGrantedAgain(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored: ", restored), func(t *testing.T) {
			t.Parallel()
			spendTokenWithoutBridge(t, restored)
		})
	}
}

func spendTokenWithoutBridge(t *testing.T, restored bool) {
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW())")
	b.moveIn().kill()
	b.download(1, 1, 0)
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.awaitAPI("/v1/freeleech-tokens", `"tokens":[]`)
	if restored {
		b.awaitMember(1, func(m api.Member) bool { return m.Snatches == 1 })
		b.restoreCluster(b.backUp())
	}

	// The feed is slower than the reconciler.
	b.requireNoGrantBeforeTheFeed(func(_ http.ResponseWriter, _ *http.Request, passed <-chan struct{}) bool {
		<-passed
		return false
	})
}

// requireNoGrantBeforeTheFeed starts a bridge whose requests for the feed go to stall until it has made two whole passes.
// A spent token's row stands meanwhile, and the tracker must never have that token again.
func (b *bridged) requireNoGrantBeforeTheFeed(stall func(w http.ResponseWriter, r *http.Request, passed <-chan struct{}) (answered bool)) {
	passes, havePassed := context.WithCancel(b.t.Context())
	defer havePassed()
	var listings atomic.Int32
	b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/freeleech-tokens" && b.t.Context().Err() == nil {
			if list, err := api.ListFreeleech.Call(r.Context(), b.api, &api.FreeleechListing{}); err == nil && len(list.Tokens) > 0 {
				b.t.Errorf("the tracker has %+v", list.Tokens)
			}
			if r.Method == http.MethodGet && listings.Add(1) == 3 {
				havePassed()
			}
		}
		return r.URL.Path == "/v1/feed" && passes.Err() == nil && stall(w, r, passes.Done())
	})
	b.startBridge()
	b.await("SELECT Expired FROM users_freeleeches", "1")
	b.awaitPass()
}

func TestTheTokenOfAMemberThatTheTrackerLacksWaitsForIt(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.exec("UPDATE users SET group_id = 2 WHERE id = 2; INSERT INTO freeleech_tokens VALUES (2, 1)")
	var grants atomic.Int32
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/freeleech-tokens" && r.Method == http.MethodPost {
			grants.Add(1)
		}
		return false
	})
	b.moveIn()
	b.awaitPass()
	if n := grants.Load(); n > 0 {
		t.Errorf("a banned member's token was sent %d times", n)
	}
	b.exec("UPDATE users SET group_id = 1 WHERE id = 2")
	b.awaitAPI("/v1/freeleech-tokens", `"member":2`)
}

func TestADownloadUnderATokenThatARestoreLacksStaysFree(t *testing.T) {
	t.Parallel()
	const buy = "INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (%[1]d, %[1]d, NOW())"
	b := newSmallSite(t, gazelleSite, 3)
	finish := func(id int, event string) {
		b.announce(peer{member: id, hash: id20(id), downloaded: torrentBytes, event: event})
	}
	b.exec(buy, 3)
	bridge := b.moveIn()
	for id := 1; id <= 3; id++ {
		b.download(id, id, 0)
	}
	finish(3, "completed")
	b.await("SELECT Expired FROM users_freeleeches", "1")
	file := b.backUp()
	time.Sleep(time.Second) // the site's times are in seconds
	b.exec(buy, 1)
	b.awaitAPI("/v1/freeleech-tokens", `"member":1`)
	finish(1, "completed")
	finish(2, "completed")
	b.await("SELECT Expired FROM users_freeleeches", "1, 1")

	b.restore(file, bridge)
	b.awaitPass()
	b.requireAPI("/v1/freeleech-tokens", `"tokens":[]`)
	finish(1, "")
	finish(2, "")
	b.download(1, 2, 0)
	b.download(1, 2, 1000)
	b.await(b.totals+" WHERE UserID <= 3", fmt.Sprintf("1 0 1000, 2 0 %d, 3 0 0", int64(torrentBytes)))
	b.awaitPass()
	b.requireAPI("/v1/freeleech-tokens", `"tokens":[]`)
}

func TestALateSnatchSparesATokenThatWasBoughtSince(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	bridge := b.moveIn()
	bridge.kill()
	b.snatch(1, 1)
	b.snatch(2, 1)
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW() - INTERVAL 1 HOUR), (2, 1, NOW() + INTERVAL 1 MINUTE)")
	bridge.start()
	b.await("SELECT UserID, Expired FROM users_freeleeches JOIN xbt_snatched ON uid = UserID ORDER BY uid", "1 1, 2 0")
}

// A pass and its second look find the token only in the tracker, since the site has not committed it. It is spent before the pass ends.
func TestARecentCallDoesNotGrantASpentTokenAgain(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	var listings atomic.Int32
	planned, spent := make(chan struct{}), make(chan struct{})
	notePlanned, noteSpent := sync.OnceFunc(func() { close(planned) }), sync.OnceFunc(func() { close(spent) })
	defer noteSpent()
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		switch {
		case r.Method != http.MethodGet:
		case r.URL.Path == "/v1/freeleech-tokens" && r.URL.Query().Has("after"): // so the first page had it
			listings.Add(1)
		case r.URL.Path == "/v1/members" && listings.Load() >= 2:
			notePlanned()
			<-spent
		}
		return false
	})
	b.moveIn()
	b.update("add_token&userid=1&info_hash=" + url.QueryEscape(id20(1)))
	<-planned
	b.download(1, 1, 0)
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.awaitAPI("/v1/freeleech-tokens", `"tokens":[]`)
	noteSpent()
	b.awaitPass()
	b.requireAPI("/v1/freeleech-tokens", `"tokens":[]`)
}

// A feed that is not delayed may still lack the announces of the last 5 s.
func TestASpentTokenIsNotGrantedAgainWhileTheFeedMayLackItsSnatch(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW())")
	b.moveIn().kill()
	b.download(1, 1, 0)
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.awaitAPI("/v1/freeleech-tokens", `"tokens":[]`)
	b.requireNoGrantBeforeTheFeed(func(w http.ResponseWriter, r *http.Request, _ <-chan struct{}) bool {
		fmt.Fprintf(w, `{"next":%q}`, r.URL.Query().Get("after"))
		return true
	})
}

// The pass has listed the tracker's tokens before the call, and reads the site's after it. Its grant comes once that token is spent.
func TestAPassThatCrossesACallGrantsNoSpentToken(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	var crosses atomic.Bool
	granting, grants := context.WithCancel(t.Context())
	spending, spent := context.WithCancel(t.Context())
	defer spent()
	var listings atomic.Int32
	b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case r.URL.Path == "/v1/feed" && crosses.Load():
			fmt.Fprintf(w, `{"next":%q}`, r.URL.Query().Get("after"))
			return true
		case r.URL.Path == "/v1/freeleech-tokens" && r.Method == http.MethodPost:
			grants()
			<-spending.Done()
		case r.URL.Path == "/v1/freeleech-tokens" && spending.Err() != nil:
			listings.Add(1)
		}
		return false
	})
	b.moveIn()
	crosses.Store(true)
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW())")
	<-granting.Done()
	b.command("member", "grant-freeleech", "1", fmt.Sprintf("%x", id20(1)), "--ends-at-snatch") // as a slow call would
	b.snatch(1, 1)
	b.awaitAPI("/v1/freeleech-tokens", `"tokens":[]`)
	spent()
	eventually(t, func() error {
		if listings.Load() == 0 {
			return errors.New("the pass has not ended")
		}
		return nil
	})
	b.requireAPI("/v1/freeleech-tokens", `"tokens":[]`)
}

func TestAPassGrantsATokenThatWasBoughtAfterTheLastWasSpent(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW())")
	b.moveIn()
	b.snatch(1, 1)
	b.await("SELECT Expired FROM users_freeleeches", "1")
	b.awaitAPI("/v1/freeleech-tokens", `"tokens":[]`)
	b.exec("UPDATE users_freeleeches SET Expired = 0, Time = NOW() + INTERVAL 1 MINUTE")
	b.awaitAPI("/v1/freeleech-tokens", `"member":1`)
}

func TestASpentTokenIsNotGrantedAgainWhileTheDatabaseRefusesItsSnatch(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW()); ALTER TABLE xbt_snatched ADD CONSTRAINT none CHECK (uid = 0)")
	bridge := b.moveIn()
	bridge.kill()
	b.download(1, 1, 0)
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.awaitAPI("/v1/freeleech-tokens", `"tokens":[]`)
	b.awaitMember(1, func(m api.Member) bool { return m.Snatches == 1 })
	bridge.start()
	b.await("SELECT COUNT(*) > 0 FROM lanternhold_refused", "1")
	b.awaitPass()
	b.requireAPI("/v1/freeleech-tokens", `"tokens":[]`)
	b.exec("ALTER TABLE xbt_snatched DROP CONSTRAINT none")
	b.await("SELECT Expired FROM users_freeleeches", "1")
}

func TestATokenEndsAtItsSnatchAlthoughTheDatabasesClockIsAhead(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	b.setDatabaseClock(time.Now().Add(time.Hour))
	// Only the bridge is shown that clock. By it, the first token was bought before the snatches and the second after them.
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW() + INTERVAL 50 MINUTE), (2, 1, NOW() + INTERVAL 70 MINUTE)")
	b.moveIn()
	b.snatch(1, 1)
	b.snatch(2, 1)
	b.await("SELECT UserID, Expired FROM users_freeleeches JOIN xbt_snatched ON uid = UserID ORDER BY uid", "1 1, 2 0")
}

func TestADownloadThatARestoreLostStaysFreeWhileItsSnatchIsRefused(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("ALTER TABLE xbt_snatched ADD CONSTRAINT none CHECK (uid = 0)")
	bridge := b.moveIn()
	b.download(1, 1, 0)
	file := b.backUp()
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW())")
	b.awaitAPI("/v1/freeleech-tokens", `"member":1`)
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	b.await("SELECT COUNT(*) > 0 FROM lanternhold_refused", "1")
	bridge.kill()
	b.restoreCluster(file)
	b.moveIn()
	b.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes})
	b.awaitMember(1, func(m api.Member) bool { return m.Downloaded == torrentBytes })
	b.requireAPI("/v1/members/1", `"charged":0,`)
	b.awaitPass()
	b.requireAPI("/v1/freeleech-tokens", `"tokens":[]`)
}

// The site refuses the first callback.
func TestGazelleIsToldToDropItsCacheOfAnEndedToken(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	var calls atomic.Int32
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		expired, err := b.rows("SELECT Expired FROM users_freeleeches")
		if r.RequestURI != "/tools.php?action=ocelot&key="+siteKey+"&tokens=1%3A2147483647&type=expiretoken" || expired != "1" {
			t.Errorf("the site got %s with its row at %q, %v", r.RequestURI, expired, err)
		}
		if calls.Add(1) == 1 {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	defer site.Close()
	b.bridgeOption = append(b.bridgeOption, "--site-url", site.URL)
	b.exec("INSERT INTO users_freeleeches (UserID, TorrentID, Time) VALUES (1, 1, NOW())")
	bridge := b.moveIn()
	b.snatch(2, 1)
	b.snatch(1, 1)
	bridge.awaitLog("502 Bad Gateway")
	b.await("SELECT COUNT(*) FROM lanternhold_uncached", "0")
	if calls.Load() < 2 || strings.Contains(bridge.logged(), siteKey) {
		t.Errorf("the site got %d calls, and the log is %s", calls.Load(), bridge.logged())
	}
}
