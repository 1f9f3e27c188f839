package api_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// keyed returns a write that can be sent any number of times, as attempts at one request.
func (s site) keyed(route, body string) func() (status int, reply string) {
	return func() (int, string) {
		s.Helper()
		method, path, _ := strings.Cut(route, " ")
		request := httptest.NewRequestWithContext(s.Context(), method, path, strings.NewReader(body))
		request.RemoteAddr = "127.0.0.1:4000"
		request.Header.Set("Authorization", "Bearer "+apitest.Token)
		request.Header.Set(client.IdempotencyHeader, "one key, used for every request")
		reply := httptest.NewRecorder()
		s.Service.Server(http.NotFoundHandler()).Handler.ServeHTTP(reply, request)
		return reply.Code, reply.Body.String()
	}
}

func TestALateAttemptUndoesNothing(t *testing.T) {
	torrent, balance := "/v1/torrents/"+hash.String(), `{"type":"balance","member":1,"uploaded":%d,"downloaded":0}`
	type request struct{ route, body string }
	for name, c := range map[string]struct {
		first, second request
		status        int
		read, want    string
	}{
		"a member":  {request{"PATCH /v1/members/1", `{"disabled":false}`}, request{"PATCH /v1/members/1", `{"disabled":true}`}, 200, "/v1/members/1", `"disabled":true`},
		"a refusal": {request{"PATCH /v1/members/3", `{"disabled":true}`}, request{"POST /v1/import", memberLine(3)}, 404, "/v1/members/3", `"disabled":false`},
		"a no-op":   {request{"PUT " + torrent, torrentFile}, request{"DELETE " + torrent, ""}, 200, torrent, `"deleted":true`},
		"a delete":  {request{"DELETE " + torrent, ""}, request{"PUT " + torrent, torrentFile}, 200, torrent, `"deleted":false`},
		"a token":   {request{"PUT /v1/tokens/a", `{"scopes":["read"]}`}, request{"DELETE /v1/tokens/a", ""}, 200, "/v1/tokens", `[]`},
		"a setting": {request{"PATCH /v1/settings", `{"moving_in":true}`}, request{"PATCH /v1/settings", `{"moving_in":false}`}, 200, "/v1/policy", `"moving_in":false`},
		"a balance": {request{"POST /v1/import", fmt.Sprintf(balance, 5)}, request{"POST /v1/import", fmt.Sprintf(balance, 6)}, 200, "/v1/members/1", `"opening_uploaded":6`},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t)
			attempt := s.keyed(c.first.route, c.first.body)
			first, _ := attempt()
			second, _ := s.keyed(c.second.route, c.second.body)()
			if late, reply := attempt(); first != c.status || second != 200 || late != c.status {
				t.Errorf("got %d, %d and %d %s", first, second, late, reply)
			}
			s.want("GET "+c.read, "", 200, c.want)
		})
	}
}

func TestALateAttemptIsKnownOnABusySite(t *testing.T) {
	s := start(t)
	attempt := s.keyed("PATCH /v1/members/1", `{"disabled":false}`)
	attempt()
	for id := range uint64(20_000) {
		if err := directory.Note.Do(s.Engine.Caller(), directory.Act{ID: id + 1}, &codec.Empty{}); err != nil {
			t.Fatal(err)
		}
	}
	s.want("PATCH /v1/members/1", `{"disabled":true}`, 200, "")
	attempt()
	s.want("GET /v1/members/1", "", 200, `"disabled":true`)
}

func TestALateDeleteLeavesTheNewSwarmAlone(t *testing.T) {
	s := start(t)
	attempt := s.keyed("DELETE /v1/torrents/"+hash.String(), "")
	attempt()
	s.want("PUT /v1/torrents/"+hash.String(), torrentFile, 200, "")
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	attempt()
	s.want("GET /v1/torrents/"+hash.String(), "", 200, `"seeders":1`)
}

func TestEveryAttemptGetsTheTokenThatWorks(t *testing.T) {
	s := start(t)
	target, err := url.Parse(s.URL)
	if err != nil {
		t.Fatal(err)
	}
	losesReplies := httputil.NewSingleHostReverseProxy(target)
	losesReplies.ModifyResponse = func(r *http.Response) error {
		r.StatusCode = http.StatusBadGateway
		return nil
	}
	proxy := httptest.NewServer(losesReplies)
	defer proxy.Close()
	issue := func(method, path string, body map[string]any) string {
		c, err := client.New([]string{proxy.URL, s.URL}, apitest.Token)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		var issued api.Issued
		if err := c.JSON(t.Context(), method, path, body, &issued); err != nil {
			t.Fatal(err)
		}
		return issued.Token
	}
	s.wantAs(issue("PUT", "/v1/tokens/a", map[string]any{"scopes": []string{"read"}}), "GET /v1/policy", "", 200, "")
	s.wantAs(issue("POST", "/v1/witness-machines", map[string]any{"name": "w"}), "POST /v1/witness/events", "", 200, "")
	if hosts := s.Engine.Directory().Hosts(); len(hosts) != 1 {
		t.Errorf("two attempts added %+v", hosts)
	}
}

// A client that has only shut its sending side sends the same packets as one that has left, so it is refused too.
func TestAWriteWithoutAKeyIsDroppedOnceItsClientHasLeft(t *testing.T) {
	s := start(t)
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	resume := make(chan struct{})
	s.Lag.Store(new(func() { <-resume }))
	const body = `{"disabled":true}`
	fmt.Fprintf(conn, "PATCH /v1/members/1 HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", apitest.Token, len(body), body)
	_ = conn.(*net.TCPConn).CloseWrite()
	close(resume)
	if reply, _ := io.ReadAll(conn); !strings.Contains(string(reply), " 503 ") {
		t.Errorf("got %q", reply)
	}
	s.want("GET /v1/members/1", "", 200, `"disabled":false`)
}

func TestASecondAttemptAtADecisionSucceedsAndChangesNothing(t *testing.T) {
	s := start(t)
	s.makeSuspect(2)
	ban := s.keyed("POST /v1/members/2/ban", `{"reason":"fakes","on_judgment":true}`)
	first, _ := ban()
	s.want("POST /v1/members/2/pardon", `{"reason":"a mistake"}`, 200, "")
	if late, reply := ban(); first != 200 || late != 200 || s.refused(api.MemberRef{ID: 2}) {
		t.Errorf("got %d, and then %d %s", first, late, reply)
	}
}

func TestAnAttemptUnderAKeyOfLongAgoChangesNothing(t *testing.T) {
	s := start(t)
	made, refused := s.keyed("PATCH /v1/members/1", `{"disabled":false}`), s.keyed("DELETE /v1/members/99", "")
	made()
	status, reply := refused()
	s.wait(intervalsPerDay + 1)
	s.want("PATCH /v1/members/1", `{"disabled":true}`, 200, "")
	s.want("POST /v1/import", `{"type":"member","id":99,"passkey":"99999999999999999999999999999999"}`, 200, "")
	if late, why := made(); late != http.StatusConflict || !call(s, api.GetMember, api.MemberRef{ID: 1}).Disabled {
		t.Errorf("an attempt that was a day late got %d %s, or took effect", late, why)
	}
	if late, why := refused(); late != status || why != reply || status != http.StatusNotFound {
		t.Errorf("a refusal was %d %s, and a day later %d %s", status, reply, late, why)
	}
}

func TestAKeyedVouchNeedsNoDirectory(t *testing.T) {
	s := start(t)
	s.CutOff.Store(true)
	if status, reply := s.keyed("POST /v1/cluster/vouch", "")(); status != http.StatusOK {
		t.Errorf("got %d %s", status, reply)
	}
}
