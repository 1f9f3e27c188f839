package api_test

import (
	"cmp"
	"crypto/sha1"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const torrentBytes = 64 << 20

var (
	info        = fmt.Sprintf("d6:lengthi%de4:name1:a12:piece lengthi%de6:pieces40:%se", torrentBytes, torrentBytes/2, strings.Repeat("p", 40))
	torrentFile = "d8:announce12:http://t/abc4:info" + info + "e"
	hash        = model.InfoHash(sha1.Sum([]byte(info)))
)

type site struct {
	*apitest.Site
	*testing.T
}

func memberLine(id int) string {
	return fmt.Sprintf(`{"type":"member","id":%d,"passkey":"%032d"}`+"\n", id, id)
}

// start serves a cluster with members 1 and 2, and one torrent.
func start(t *testing.T) site {
	s := site{apitest.Start(t), t}
	s.want("POST /v1/import", memberLine(1)+memberLine(2), 200, `"members":2`)
	s.want("PUT /v1/torrents/"+hash.String(), torrentFile, 200, `"has_file":true`)
	return s
}

func call[Req, Resp any](s site, op *api.Operation[Req, Resp], request Req) Resp {
	s.Helper()
	return apitest.Call(s.T, s.Site, op, request)
}

func (s site) send(token, route, body string) (status int, reply string) {
	s.Helper()
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(s.Context(), method, s.URL+path, strings.NewReader(body))
	if err != nil {
		s.Fatal(err)
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		s.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		s.Fatal(err)
	}
	return response.StatusCode, string(text)
}

func (s site) wantAs(token, route, body string, status int, part string) {
	s.Helper()
	if got, reply := s.send(token, route, body); got != status || !strings.Contains(reply, part) {
		s.Errorf("%s %.80q: got %d %.300s, want %d with %q", route, body, got, reply, status, part)
	}
}

func (s site) want(route, body string, status int, part string) {
	s.Helper()
	s.wantAs(apitest.Token, route, body, status, part)
}

func (s site) wait(intervals int64) {
	s.Helper()
	if err := s.Engine.Advance(s.Engine.NowMs() + intervals*apitest.IntervalMs); err != nil {
		s.Fatal(err)
	}
}

func (s site) announce(a model.Announce) {
	s.Helper()
	a.InfoHash, a.PeerID = cmp.Or(a.InfoHash, hash), model.PeerID{byte(a.Member), byte(a.Key)}
	a.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(a.Member)}), 6881)
	if err := s.Engine.Feed(&trace.Line{Type: trace.TypeAnnounce, AtMs: s.Engine.NowMs(), Announce: a}); err != nil {
		s.Fatal(err)
	}
}

// trade has member 1 send the whole torrent to member 2, and lets the verdict fall.
func (s site) trade() {
	s.Helper()
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
	s.wait(1)
	s.announce(model.Announce{Member: 2, Event: model.EventCompleted, Downloaded: torrentBytes})
	s.announce(model.Announce{Member: 1, Event: model.EventStopped, Uploaded: torrentBytes})
	s.wait(4)
}
