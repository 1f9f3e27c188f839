package api_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
)

// In one history the other nodes have died, and the alerts need this node's metrics. In the other it is cut off, and
// they have removed the scraper.
func TestANodeThatIsCutOffFromARemovalIsLikeOneWhoseOthersHaveDied(t *testing.T) {
	majority := start(t)
	token := call(majority, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: "prometheus"}, Scopes: []string{"metrics"}}).Token
	var states [][]byte
	for _, removed := range []bool{false, true} {
		alone := start(t)
		if err := alone.Service.Directory.Restore(majority.Service.Directory.Snapshot(nil)); err != nil {
			t.Fatal(err)
		}
		alone.CutOff.Store(true)
		if removed {
			majority.want("DELETE /v1/tokens/prometheus", "", http.StatusOK, "")
			majority.wantAs(token, "GET /metrics", "", http.StatusUnauthorized, "")
		} else {
			alone.wantAs(token, "GET /metrics", "", http.StatusOK, "")
		}
		states = append(states, alone.Service.Directory.Snapshot(nil))
		for _, route := range []string{"GET /v1/cluster", "GET /v1/members/1", "GET /debug/pprof/heap"} {
			if status, _ := alone.send(token, route, ""); status == http.StatusOK {
				t.Errorf("the token also opens %s", route)
			}
		}
	}
	if !bytes.Equal(states[0], states[1]) {
		t.Error("the node's directories differ")
	}
}
