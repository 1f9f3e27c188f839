package endtoend_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

// A leecher that loses its access in mid-download leaves the list at once, and is charged
// for the rest. Otherwise its seeder's bytes would be held for good.
func TestWhatARefusedLeecherStillReportsIsCounted(t *testing.T) {
	t.Parallel()
	settings := quick
	settings.Interval = config.Duration(time.Minute)
	cluster := localtest.Start(t, local.Options{Dir: t.TempDir(), Nodes: 1, Cluster: settings})
	s := newSite(t, &cluster.Description)
	s.register(6, id20(1), id20(2), id20(3), id20(4))
	for i, change := range []struct{ method, path, body, refusal string }{
		{http.MethodPatch, "/v1/members/1", `{"disabled":true}`, "disabled"},
		{http.MethodPatch, "/v1/members/2", `{"can_leech":false}`, "not download"},
		{http.MethodPatch, "/v1/members/3", fmt.Sprintf(`{"passkey":%q}`, passkey(33)), "this passkey is not valid"},
		{http.MethodDelete, fmt.Sprintf("/v1/torrents/%x", id20(4)), `{}`, "unregistered"},
	} {
		leecher := peer{member: i + 1, hash: id20(i + 1), left: torrentBytes, event: "started"}
		s.announce(leecher)
		_, err := s.api.Do(t.Context(), change.method, change.path, "application/json", []byte(change.body))
		must(t, err)
		listed := func() bool {
			_, body := get(t.Context(), s.Nodes[0].AnnounceURL+peer{member: 6, hash: leecher.hash}.target())
			return strings.Contains(body, "10:incompletei1e")
		}
		if listed() {
			t.Errorf("after %s %s it is still listed", change.path, change.body)
		}
		leecher.event, leecher.downloaded, leecher.left = "", 1<<20, torrentBytes-1<<20
		if _, body := get(t.Context(), s.Nodes[0].AnnounceURL+leecher.target()); !strings.Contains(body, change.refusal) || listed() {
			t.Errorf("after %s %s it is answered %q", change.path, change.body, body)
		}
		s.awaitMember(leecher.member, func(m api.Member) bool { return m.Downloaded == leecher.downloaded })
	}
}

func TestASpentTokenLeavesTheListWithoutAnotherAnnounce(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Dir: t.TempDir(), Nodes: 1, Cluster: quick})
	s := newSite(t, &cluster.Description)
	s.register(1, id20(1))
	_, err := s.api.Do(t.Context(), http.MethodPut, fmt.Sprintf("/v1/members/1/freeleech/%x", id20(1)), "application/json", []byte(`{"ends_at_snatch":true}`))
	must(t, err)
	s.announce(peer{member: 1, hash: id20(1), left: torrentBytes, event: "started"})
	s.announce(peer{member: 1, hash: id20(1), downloaded: torrentBytes, event: "completed"})
	s.awaitMember(1, func(m api.Member) bool { return m.Snatches == 1 && m.Charged == 0 })
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		list, err := s.api.Do(t.Context(), http.MethodGet, "/v1/freeleech-tokens", "", nil)
		must(t, err)
		if !strings.Contains(string(list), "info_hash") {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the list is still %s", list)
		}
	}
}
