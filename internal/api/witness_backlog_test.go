package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
)

// The backlog takes several commands, and has its joins far ahead of their reports.
func TestALongBacklogThatIsSentAgainOpensNoStay(t *testing.T) {
	s := start(t)
	token := s.addHost()
	var joins, reports strings.Builder
	for n := range 70 {
		joins.WriteString(s.joinLine(fmt.Sprint("w", n), 1+n))
		fmt.Fprintf(&reports, `{"type":"witness_report","witness":"w%d","info_hash":"%s","seq":1,"from":%d,"to":%[3]d,"final":true,"peers":[]}`+"\n", n, hash, s.Engine.NowMs())
	}
	for range 2 {
		s.wantAs(token, "POST /v1/witness/events", joins.String()+reports.String(), 200, "")
		s.pass(3000)
	}
	if open := call(s, api.ListHosts, api.None{}).Hosts[0].OpenSessions; open != 0 {
		t.Errorf("%d stays are open", open)
	}
}
