package api_test

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAReaderIsCurrentOnceThereIsNoMore(t *testing.T) {
	const members = torrent.PeersPageMax + 10
	s := start(t)
	var lines strings.Builder
	for id := 3; id <= members; id++ {
		lines.WriteString(memberLine(id))
	}
	s.want("POST /v1/import", lines.String(), 200, "")
	for id := range model.MemberID(members) {
		s.announce(model.Announce{Member: 1 + id, Event: model.EventStarted})
	}
	s.pass(1000)
	page := call(s, api.PeerChanges, api.PeerChangesRequest{})
	stopped, active := page.Peers[0].Member, true
	s.announce(model.Announce{Member: stopped, Event: model.EventStopped})
	for page.More {
		page = call(s, api.PeerChanges, api.PeerChangesRequest{After: page.Next})
		for _, peer := range page.Peers {
			active = active && (peer.Member != stopped || peer.Active)
		}
	}
	if active {
		t.Error("a peer that stopped between two pages is still active")
	}
}
