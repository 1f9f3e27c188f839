package api_test

import (
	"fmt"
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
