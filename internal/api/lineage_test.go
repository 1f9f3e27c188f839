package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestTheStreamsRefuseTheCursorsOfAnotherCluster(t *testing.T) {
	cursorsOf := func(s site) []string {
		return []string{"GET /v1/feed?after=" + call(s, api.Feed, api.FeedRequest{}).Next, "GET /v1/peer-changes?after=" + call(s, api.PeerChanges, api.PeerChangesRequest{}).Next}
	}
	addMember := func(s site, id int) {
		s.want(fmt.Sprint("PATCH /v1/members/", id), fmt.Sprintf(`{"passkey":"%032d"}`, id), http.StatusOK, "")
	}
	own, other, upgraded := site{apitest.Start(t), t}, site{apitest.Start(t), t}, site{apitest.StartUnder(t, model.SixthLevelPolicy), t}
	early := cursorsOf(own)
	addMember(own, 1)
	addMember(upgraded, 1)
	cursors := cursorsOf(own)
	for _, route := range cursors {
		other.want(route, "", http.StatusConflict, "another cluster")
	}
	other.wait(1)
	addMember(other, 1)
	own.wait(1)
	addMember(own, 2)
	for range 2 { // a new cluster with the same credentials has the same epoch, and a restored one has another
		for i := range cursors {
			own.want(early[i], "", http.StatusOK, "")
			own.want(cursors[i], "", http.StatusOK, "")
			other.want(cursors[i], "", http.StatusConflict, "another cluster")
			upgraded.want(cursors[i], "", http.StatusConflict, "another cluster")
			own.want(cursorsOf(upgraded)[i], "", http.StatusConflict, "another cluster")
		}
		own.Restores.Add(1)
		other.Restores.Add(1)
	}
}

func TestLeavingClosesTheClusterAndKeepsItsImportedPeers(t *testing.T) {
	const route, leaving = "PATCH /v1/settings", `{"moving_in":true,"loading":true,"leaving":true}`
	s := start(t)
	s.want("POST /v1/import", fmt.Sprintf(`{"type":"peer","member":1,"info_hash":"%s","peer_id":"%040d","ip":"192.0.2.1","port":1,"uploaded":7,"downloaded":0,"left":0}`, hash, 1), http.StatusOK, "")
	peers := fmt.Sprintf("GET /v1/torrents/%s/peers", hash)
	s.want(route, leaving, http.StatusOK, `"loading":true`)
	s.wait(1)
	s.want(peers, "", http.StatusOK, `"seeding":1`)
	s.want(route, `{"moving_in":true,"loading":true}`, http.StatusOK, `"loading":true`)
	s.want(peers, "", http.StatusOK, `"seeding":0`)
	site{apitest.StartUnder(t, model.SixthLevelPolicy), t}.want(route, leaving, http.StatusConflict, "feature level 7")
}
