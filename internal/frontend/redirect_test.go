package frontend

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

var receipt, ticket = model.ReceiptOf([]byte("an id")), model.ReceiptOf([]byte("a ticket"))

// redirector is a shard that asks for a redirect whatever it is told, and keeps the last announce.
type redirector struct {
	fsm.StateMachine
	last model.Announce
}

func (r *redirector) Apply(stamp fsm.Stamp, command []byte, wantReply bool) []byte {
	if command[0] != torrent.AppendAnnounce(nil, new(model.Announce))[0] {
		return r.StateMachine.Apply(stamp, command, wantReply)
	}
	r.last = model.Announce{}
	_ = codec.Decode(command[1:], &r.last)
	return codec.Append([]byte{fsm.ReplyOK}, &model.AnnounceReply{IntervalSec: 60, Peers4: []byte("peer\x1a\xe1"), Receipt: receipt, Ticket: ticket})
}

func (f *fixture) redirectAll() *redirector {
	f.mu.Lock()
	defer f.mu.Unlock()
	group := f.server.layout.TorrentGroup(model.InfoHash([]byte(hashA)))
	shard := &redirector{StateMachine: f.stateMachines[group]}
	f.stateMachines[group] = shard
	return shard
}

// ask sends one request, and follows nothing. It returns what the shard was told too.
func (f *fixture) ask(shard *redirector, target, headers string) (status int, location, body string, told model.Returned) {
	f.Helper()
	conn, err := net.Dial("tcp", f.server.Addr().String())
	if err != nil {
		f.Fatal(err)
	}
	defer conn.Close()
	_, _ = fmt.Fprintf(conn, "GET %s HTTP/1.0\r\n%s\r\n", target, headers) // the read fails too
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		f.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	f.mu.Lock()
	defer f.mu.Unlock()
	return response.StatusCode, response.Header.Get("Location"), string(text), shard.last.Returned
}

func TestARedirectHoldsTheWholeReplyAndIsFollowedOnce(t *testing.T) {
	f := start(t)
	shard, echo := f.redirectAll(), "&trackerid="+string(receipt.Append(nil))
	status, location, redirected, told := f.ask(shard, announce+echo, "Host: evil.example\r\n")
	if status != http.StatusFound || !strings.HasPrefix(location, "announce?info_hash=") || told != (model.Returned{Echo: receipt}) {
		t.Fatalf("got %d to %q, and the shard %+v", status, location, told)
	}
	status, location, body, told := f.ask(shard, "/"+passkey+"/"+location, "")
	if status != http.StatusOK || location != "" || told != (model.Returned{Echo: receipt, Ticket: ticket, NoRedirect: true}) {
		t.Fatalf("got %d to %q, and the shard %+v", status, location, told)
	}
	if body != redirected || !strings.Contains(body, "5:peers6:peer\x1a\xe110:tracker id8:"+string(receipt.Append(nil))) {
		t.Errorf("the redirect holds %q, and the acknowledgement %q", redirected, body)
	}
}

func TestSomeRequestsAreNeverRedirected(t *testing.T) {
	f := start(t)
	shard := f.redirectAll()
	status, _, _, told := f.ask(shard, announce+"&trackerid="+string(receipt.Append(nil)), "Lanternhold-Mirror: 1\r\n")
	if status != http.StatusOK || told != (model.Returned{Unread: true}) {
		t.Errorf("a mirror got %d, and the shard %+v", status, told)
	}
	status, _, _, told = f.ask(shard, announce+"&long="+strings.Repeat("/", 2000), "")
	if status != http.StatusOK || told != (model.Returned{NoRedirect: true}) {
		t.Errorf("a long request got %d, and the shard %+v", status, told)
	}
	before, id, _ := strings.Cut(announce, "peer_id=")
	for client, follows := range map[string]bool{"-WW0109-": false, "-WD0024-": false, "-WW0204-": true} {
		if status, _, _, told = f.ask(shard, before+"peer_id="+client+id[len(client):], ""); (status == http.StatusFound) != follows || told.NoRedirect == follows {
			t.Errorf("%s got %d, and the shard %+v", client, status, told)
		}
	}
}

func TestARefusedClientIsRedirectedToItsRefusal(t *testing.T) {
	f := start(t)
	shard := f.redirectAll()
	if err := directory.Import(f.fakeCluster, directory.Act{}, &directory.Rows{Members: []directory.MemberRow{
		{ID: 1, Passkey: model.Passkey([]byte(strings.ToUpper(passkey)))},
	}}); err != nil {
		t.Fatal(err)
	}
	f.expect(strings.Replace(announce, "0123", "ffff", 1), 200, "this passkey is not valid") // which brings the node's copy up to date
	status, location, redirected, _ := f.ask(shard, announce, "")
	if status != http.StatusFound {
		t.Fatalf("got %d %q", status, redirected)
	}
	status, _, body, told := f.ask(shard, "/"+passkey+"/"+location, "")
	if status != http.StatusOK || body != "d14:failure reason25:this passkey is not valide" || redirected != body || told.Ticket != ticket {
		t.Errorf("got %q and then %d %q, and the shard %+v", redirected, status, body, told)
	}
}

func TestNoReceiptReachesAShardBeforeLevel4(t *testing.T) {
	policy := model.DefaultPolicy(1_800_000, 1_800_000)
	policy.Level = model.Level3
	f := startWith(t, policy)
	shard, text := f.redirectAll(), string(ticket.Append(nil))
	for _, headers := range []string{"", "Lanternhold-Mirror: 1\r\n"} {
		if status, _, _, told := f.ask(shard, announce+"&trackerid="+text+"&ticket="+text, headers); status != http.StatusOK || told != (model.Returned{}) {
			t.Errorf("got %d, and the shard %+v", status, told)
		}
	}
}
