package api_test

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
	"github.com/lanternhold/lanternhold/internal/trace"
)

func (s site) joinLine(witness string, port int) string {
	return fmt.Sprintf(`{"type":"witness_join","witness":%q,"info_hash":"%s","peer_id":"%040d","ip":"198.51.100.9","port":%d}`+"\n",
		witness, hash, port, port)
}

// Whoever is listed is dialled, and learns the member's address.
func TestAWitnessIsListedOnlyWhereItWasSent(t *testing.T) {
	s := start(t)
	token := call(s, api.AddHost, api.NewHost{Name: "w"}).Token
	s.wantAs(token, "POST /v1/witness/events", s.joinLine("never-offered", 7100), 200, "")

	var reply model.AnnounceReply
	line := trace.Line{Type: trace.TypeAnnounce, AtMs: s.Engine.NowMs(), Announce: model.Announce{
		Member: 1, InfoHash: hash, Addr: netip.MustParseAddrPort("192.0.2.1:6881"), Event: model.EventStarted, NumWant: 50,
	}}
	if err := s.Engine.Announce(&line, &reply); err != nil {
		t.Fatal(err)
	}
	if len(reply.Peers4) > 0 {
		t.Errorf("a host with no task put %v in a member's peer list", reply.Peers4)
	}
}

func TestOneWitnessHostCannotShutOthersOut(t *testing.T) {
	s := start(t)
	broken, sound := call(s, api.AddHost, api.NewHost{Name: "broken"}), call(s, api.AddHost, api.NewHost{Name: "sound"})
	var lines strings.Builder
	for i := range window.SessionsMax {
		lines.WriteString(s.joinLine(fmt.Sprint(i), 1+i))
	}
	s.wantAs(broken.Token, "POST /v1/witness/events", lines.String(), 409, "too many stays")
	s.wantAs(sound.Token, "POST /v1/witness/events", s.joinLine("w", 7100), 200, "")

	if err := s.Service.Round(); err != nil {
		t.Fatal(err)
	}
	if hosts := s.Engine.Directory().Hosts(); !strings.Contains(hosts[broken.ID-1].Flag, "refused") || hosts[sound.ID-1].Flag != "" {
		t.Errorf("staff are told %+v", hosts)
	}
}

// A paused node finds a join whose sender has since been answered elsewhere, and has ended that stay.
func TestALateCopyOfAJoinOpensNoStay(t *testing.T) {
	s := start(t)
	const route = "POST /v1/witness/events"
	token, join := call(s, api.AddHost, api.NewHost{Name: "w"}).Token, s.joinLine("w", 7100)
	s.wantAs(token, route, join, 200, "")
	s.wantAs(token, route, fmt.Sprintf(`{"type":"witness_report","witness":"w","info_hash":"%s","seq":1,"from":%d,"to":%d,"final":true,"peers":[]}`,
		hash, s.Engine.NowMs()-1, s.Engine.NowMs()), 200, "")

	conn, err := net.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	resume := make(chan struct{})
	s.Lag.Store(new(func() { <-resume }))
	fmt.Fprintf(conn, "%s HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", route, token, len(join), join)
	_ = conn.(*net.TCPConn).CloseWrite()
	close(resume)
	if reply, _ := io.ReadAll(conn); !strings.Contains(string(reply), " 200 ") {
		t.Errorf("got %q", reply)
	}
	s.want("GET /v1/witness-machines", "", 200, `"open_stays":0`)

	s.wantAs(token, route, join, 200, "") // this sender waits, so it may mean another stay
	s.want("GET /v1/witness-machines", "", 200, `"open_stays":1`)
}
