//go:build debian

package endtoend_test

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
)

// siteCall is a call, a part of its answer, and what a route of the API must show right after it.
type siteCall struct{ request, body, answer, path, shows string }

func (b *bridged) makeCalls(prefix string, calls []siteCall) {
	b.t.Helper()
	for _, c := range calls {
		method, target, _ := strings.Cut(c.request, " ")
		if status, answer := b.call(method, prefix+target, c.body); status != http.StatusOK || !strings.Contains(answer, c.answer) {
			b.t.Errorf("%s: got %d %q, want %q", c.request, status, answer, c.answer)
		}
		if c.path == "" {
			continue
		}
		if err := b.shows(c.path, c.shows); err != nil {
			b.t.Errorf("after %s: %v", c.request, err)
		}
	}
}

func TestGazellesCallsChangeTheTrackerAndOutrankItsTables(t *testing.T) {
	t.Parallel()
	b := newBridged(t, gazelleSite, local.Options{Cluster: quick})
	b.addMembers(2)
	b.startBridge()
	b.awaitMoveIn()
	hash := b.publish(12345, &swarm.Content{Seed: 1, Size: contentBytes})
	b.exec("UPDATE torrents SET FreeTorrent = '1'")
	raw, torrent, update := url.QueryEscape(hash), fmt.Sprintf("/v1/torrents/%x", hash), "GET "+siteKey+"/update?action="

	b.cluster.KillNode(0) // the first call waits for the elections
	b.makeCalls("/", []siteCall{
		{update + "add_user&id=7&visible=0&passkey=" + passkey(7), "", "success", "/v1/members/7", `"hide_address":true`},
		{update + "update_user&can_leech=0&passkey=" + passkey(7), "", "success", "/v1/members/7", `"can_leech":false`},
		{update + "change_passkey&oldpasskey=" + passkey(1) + "&newpasskey=" + passkey(11), "", "success", "/v1/passkeys/" + passkey(11), `"id":1`},
		{update + "remove_users&passkeys=" + passkey(99) + passkey(2), "", "success", "/v1/members/2", `"disabled":true`},
		{update + "add_torrent&id=12345&freetorrent=0&info_hash=" + raw, "", "success", torrent, `"freeleech":true`},
		{update + "update_torrent&freetorrent=2&info_hash=" + raw, "", "success", torrent, `"has_file":true`},
		{update + "add_token&userid=7&info_hash=" + raw, "", "success", "/v1/freeleech-tokens", `"ends_at_snatch":true`},
		{update + "add_whitelist&peer_id=-qB4", "", "success", "/v1/policy", `"clients":["-qB4"]`},
		{update + "edit_whitelist&old_peer_id=-qB4&new_peer_id=00", "", "success", "/v1/policy", `"clients":["00"]`},
		{update + "update_announce_interval&new_announce_interval=3", "", "success", "/v1/policy", `"announce_interval_ms":3000`},
		{"GET " + reportKey + "/report?get=stats", "", `"announce interval":{"type":"number","value":3}`, "", ""},
		{"GET " + reportKey + "/report?get=user&key=" + passkey(7), "", `"id":7,"leeching":0,"protected":0,"seeding":0,"traced":0}` + "\n", "", ""},
		{update + "trace_user&trace=1&passkey=" + passkey(7), "", "success", "/v1/members/7/announces", `"traced":true`},
		{"GET " + reportKey + "/report?get=user&key=" + passkey(7), "", `"traced":1}`, "", ""},
		{update + "trace_user&trace=0&passkey=" + passkey(7), "", "success", "/v1/members/7/announces", `"traced":false`},
		{"GET " + reportKey + "/report?get=torrent&info_hash=" + raw, "", `"fltoken_list":[7]`, "", ""},
	})
	for _, target := range []string{"/" + reportKey + "/update?action=remove_user&passkey=" + passkey(7), "/" + siteKey + "/update?action=add_user&id=x"} {
		if status, _ := b.call(http.MethodGet, target, ""); status == http.StatusOK {
			t.Errorf("%s passed for a success", target)
		}
	}

	// None of that is in the tables. A dropped call's change is, and only that is reconciled.
	b.exec(b.addMember, 8, passkey(8))
	b.awaitAPI("/v1/members/8", `"name":"user8"`)
	b.awaitPass()
	b.makeCalls("/", []siteCall{
		{update + "trace_user", "", "success", "/v1/passkeys/" + passkey(11), `"id":1`},
		{update + "trace_user", "", "success", "/v1/members/7", `"disabled":false`},
		{update + "delete_torrent&id=12345&reason=1&info_hash=" + raw, "", "success", torrent, `"deletion_reason":"Trump"`},
	})
	// Once the calls are old, the tables win.
	b.exec("DELETE FROM lanternhold_notes")
	b.awaitAPI("/v1/passkeys/"+passkey(1), `"id":1`)
	b.awaitAPI("/v1/members/7", `"disabled":true`)
	b.awaitAPI(torrent, `"deleted":false`)
	b.awaitAPI("/v1/freeleech-tokens", `"tokens":[]`)
}

func TestUnit3dsCallsChangeTheTracker(t *testing.T) {
	t.Parallel()
	b := newBridged(t, unit3dSite, local.Options{Cluster: quick, Nodes: 1})
	b.addMembers(2)
	b.startBridge()
	b.awaitMoveIn()
	hash := b.publish(9, &swarm.Content{Seed: 1, Size: contentBytes})
	torrent := fmt.Sprintf("/v1/torrents/%x", hash)
	put := func(status int) string {
		return fmt.Sprintf(`{"id":9,"status":%d,"info_hash":"%x","is_deleted":false,"times_completed":0,"download_factor":25,"upload_factor":100}`, status, hash)
	}
	b.makeCalls("/announce/"+siteKey+"/", []siteCall{
		{"PUT users", fmt.Sprintf(`{"id":1,"group_id":3,"passkey":%q,"new_passkey":null,"can_download":true}`, passkey(1)), "", "/v1/members/1", `"up_percent":200,"down_percent":0`},
		{"PUT users", fmt.Sprintf(`{"id":2,"group_id":1,"passkey":%q,"new_passkey":%q,"can_download":true}`, passkey(2), passkey(22)), "", "/v1/passkeys/" + passkey(22), `"id":2`},
		{"PUT personal-freeleech", `{"user_id":2}`, "", "/v1/members/2", `"down_percent":0`},
		{"DELETE personal-freeleech", `{"user_id":2}`, "", "/v1/members/2", `"down_percent":100`},
		{"PUT torrents", put(0), "", torrent, `"status":"pending"`},
		{"PUT torrents", put(1), "", torrent, `"down_percent":25`},
		{"PUT featured-torrents", `{"torrent_id":9}`, "", torrent, `"up_percent":200,"down_percent":0`},
		{"PUT freeleech-tokens", `{"user_id":2,"torrent_id":9}`, "", "/v1/freeleech-tokens", `"member":2`},
	})
	b.announce(peer{member: 1, hash: hash, event: "started"})
	b.exec("INSERT INTO blacklist_clients VALUES ('-XL')")
	b.makeCalls("/announce/"+siteKey+"/", []siteCall{
		{"GET torrents/9", "", fmt.Sprintf(`"peers":{"1-%x":{"downloaded":0,"ip_address":"127.0.0.1","is_active":true`, id20(1)), "", ""},
		{"GET users/1", "", `"num_leeching":0,"num_seeding":1`, "", ""},
		{"GET stats", "", `"requests_per_7200s":`, "", ""},
		{"PUT blacklisted-agents", `{"peer_id_prefix":"Xunlei"}`, "", "", ""},
		{"DELETE users", `{"id":2}`, "", "/v1/members/2", `"disabled":true`},
		{"DELETE torrents", fmt.Sprintf(`{"id":10,"info_hash":"%x"}`, hash), "", torrent, `"deleted":false`},
		{"DELETE torrents", fmt.Sprintf(`{"id":9,"info_hash":"%x"}`, hash), "", torrent, `"deleted":true`},
	})
	b.awaitAPI("/v1/policy", `"denied_clients":["-XL"]`)
	for _, target := range []string{"/announce/" + siteKey + "/users/77", "/announce/" + reportKey + "/stats"} {
		if status, _ := b.call(http.MethodGet, target, ""); status != http.StatusNotFound {
			t.Errorf("%s: got %d", target, status)
		}
	}
}

func TestEditsOfGazellesClientListAtOnceAllCount(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	// Each edit reads the list and writes it back. A slow write gives the others time to read the old one.
	b.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPatch {
			time.Sleep(50 * time.Millisecond)
		}
		return false
	})
	b.moveIn()
	first := *b
	b.startBridge()
	eventually(t, func() error {
		conn, err := net.Dial("tcp", b.calls)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	const edits = 8
	var calls sync.WaitGroup
	for i := range edits {
		through := []*bridged{&first, b}[i%2]
		calls.Go(func() {
			if status, answer := through.call(http.MethodGet, fmt.Sprintf("/%s/update?action=add_whitelist&peer_id=-qB%d", siteKey, i), ""); status != http.StatusOK {
				t.Errorf("got %d %q", status, answer)
			}
		})
	}
	calls.Wait()
	for i := range edits {
		b.requireAPI("/v1/policy", fmt.Sprintf(`"-qB%d"`, i))
	}
}

func TestAnEmptyPrefixInGazellesClientListAdmitsEveryClient(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("INSERT INTO xbt_client_whitelist VALUES ('-A'), (''), (NULL)")
	b.moveIn()
	b.announce(peer{member: 1, hash: id20(1)})
	b.exec("INSERT INTO xbt_client_whitelist VALUES ('-B')")
	b.makeCalls("/"+siteKey+"/", []siteCall{
		{"GET update?action=add_whitelist&peer_id=-B", "", "success", "/v1/policy", `"clients":[]`},
		{"GET update?action=remove_whitelist&peer_id=", "", "success", "/v1/policy", `"clients":["-A","-B"]`},
		{"GET update?action=add_whitelist&peer_id=", "", "success", "/v1/policy", `"clients":[]`},
	})
}

func TestAnUploaderIsPaidForATorrentWhoseSizeIsNotKnownYet(t *testing.T) {
	t.Parallel()
	b, hash := newSmallSite(t, unit3dSite, 2), id20(9)
	b.bridgeOption = []string{"--reconcile-every", "1m"}
	b.moveIn()
	body := fmt.Sprintf(`{"id":9,"info_hash":"%x","status":1,"upload_factor":100,"download_factor":100}`, hash)
	b.makeCalls("/announce/"+siteKey+"/", []siteCall{{"PUT torrents", body, "", "", ""}})
	b.announce(peer{member: 1, hash: hash, event: "started"})
	b.announce(peer{member: 2, hash: hash, event: "started", left: torrentBytes})
	b.announce(peer{member: 2, hash: hash, event: "stopped", downloaded: torrentBytes})
	b.announce(peer{member: 1, hash: hash, event: "stopped", uploaded: torrentBytes})
	b.awaitAPI("/v1/members/1", fmt.Sprint(`"credited":`, int64(torrentBytes)))
}
