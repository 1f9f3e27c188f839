package api_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

func TestAnAddressIsTakenFromANodeThatDoesNotAnswerThere(t *testing.T) {
	s := start(t)
	s.EditStatus.Store(new(func(status *overview.Status) {
		status.Nodes[0].Addr = "first:7003"
		status.Nodes[1].Addr, status.Nodes[1].OwnAddr, status.Nodes[1].UndialledBy = "third:7003", "second:7003", []roster.NodeID{1, 3}
		status.Nodes[2].Addr, status.Nodes[2].UndialledBy = "second:7003", []roster.NodeID{1}
	}))
	s.want("GET /v1/cluster", "", http.StatusOK, "Node 2 (third:7003) runs, but node 1 and node 3 cannot dial it")
	s.want("GET /v1/cluster", "", http.StatusOK, "lanternhold cluster add 2 'second:7003'")
	s.want("PUT /v1/cluster/nodes/2", `{"peer_addr":"first:7003"}`, http.StatusConflict, "node 1 answers there")
	// This one is passed on to the roster, which the rig lacks.
	s.want("PUT /v1/cluster/nodes/2", `{"peer_addr":"second:7003"}`, http.StatusServiceUnavailable, "try again")
}

// A machine dials its secondary address from its primary one.
func TestAVouchIsTakenFromAnyAddressOfTheMachine(t *testing.T) {
	s := start(t)
	networks, err := net.InterfaceAddrs()
	if err != nil {
		t.Fatal(err)
	}
	for _, network := range networks {
		request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.Vouch.Path, nil), httptest.NewRecorder()
		request.RemoteAddr = netip.AddrPortFrom(netip.MustParsePrefix(network.String()).Addr(), 4000).String()
		request.Header.Set("Authorization", "Bearer "+apitest.Token)
		if handlerOf(s.Service).ServeHTTP(reply, request); reply.Code != http.StatusOK {
			t.Errorf("a vouch from %s gets status %d", request.RemoteAddr, reply.Code)
		}
	}
}
