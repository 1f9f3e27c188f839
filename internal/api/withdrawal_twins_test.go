package api_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// In one history the operator lost the new token before the upgrade, and has only the old one. In the other the old one
// has leaked, and the operator has yet to install the new. To end the old token would lock the first out of its cluster.
func TestALapsedRotationIsTheSameWhetherItsNewTokenWasLostOrKept(t *testing.T) {
	begun := startInAnEarlierReleasesRotation(t).Service.Directory.Snapshot(nil)
	var states [][]byte
	var replies []string
	for _, kept := range []bool{false, true} {
		s := startInAnEarlierReleasesRotation(t)
		if err := s.Service.Directory.Restore(begun); err != nil { // for the same random ids
			t.Fatal(err)
		}
		s.wait(1)
		if err := s.Service.Round(); err != nil {
			t.Fatal(err)
		}
		// This comes from the operator in the first history, and from the thief in the second.
		_, reply := s.send(apitest.Token, "GET /v1/members/1", "")
		states, replies = append(states, s.Service.Directory.Snapshot(nil)), append(replies, reply)
		if !kept {
			s.want("GET /v1/cluster", "", http.StatusOK, `"repairs":[]`)
			continue
		}
		// The second operator is not told that the old token has ended, and a new rotation ends it.
		s.want("DELETE /v1/operator-token/rotation", "", http.StatusConflict, "the old token still works")
		call(s, api.RotateOperatorToken, api.Rotation{Overlap: "1s"})
		s.wait(1)
		s.want("GET /v1/members/1", "", http.StatusUnauthorized, "")
	}
	if !bytes.Equal(states[0], states[1]) || replies[0] != replies[1] {
		t.Errorf("the directories differ, or the replies do: %q", replies)
	}
}

func TestKnownBugTheOldTokenOfALapsedRotationStillWorks(t *testing.T) {
	s := startInAnEarlierReleasesRotation(t)
	s.wait(1)
	if err := s.Service.Round(); err != nil {
		t.Fatal(err)
	}
	status, _ := s.send(apitest.Token, "GET /v1/members/1", "")
	knownbug.ExpectUnsized(t, status != http.StatusOK, "the old token gets status %d", status)
}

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
