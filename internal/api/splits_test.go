package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// splitUntilMoved splits shards until the torrent has a new one.
func (s site) splitUntilMoved() {
	s.Helper()
	for was := s.Engine.Layout().TorrentGroup(hash); s.Engine.Layout().TorrentGroup(hash) == was; {
		if err := s.Engine.Split(); err != nil {
			s.Fatal(err)
		}
	}
}

func TestATorrentKeepsItsSeedingTimeThroughSplitsUntilItIsDeleted(t *testing.T) {
	s := start(t)
	seededMs := func() int64 { return call(s, api.GetTorrent, api.TorrentRef{InfoHash: hash}).SeededMs }
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.wait(1)
	s.announce(model.Announce{Member: 1, Event: model.EventStopped})
	s.want("DELETE /v1/members/1", "", http.StatusOK, "")
	s.wait(30)
	s.want("GET /v1/stats", "", http.StatusOK, `"torrents":0`)
	before := seededMs()
	if s.splitUntilMoved(); before == 0 || seededMs() != before {
		t.Errorf("a split has made %d ms of %d", seededMs(), before)
	}
	if s.want("DELETE /v1/torrents/"+hash.String(), "", http.StatusOK, ""); seededMs() != 0 {
		t.Errorf("the deleted torrent has %d ms", seededMs())
	}
	if s.want("PUT /v1/torrents/"+hash.String(), torrentFile, http.StatusOK, ""); seededMs() != 0 {
		t.Errorf("its second upload has %d ms", seededMs())
	}
}

func TestAnImportThatIsSentAgainNeverUndoesALaterOne(t *testing.T) {
	importOf := func(uploaded int) write {
		return write{"POST /v1/import", fmt.Sprintf(
			`{"type":"peer","member":2,"info_hash":"%v","peer_id":"02%038d","ip":"192.0.2.2","port":6881,"uploaded":%d,"downloaded":0,"left":0}`, hash, 0, uploaded)}
	}
	for name, c := range map[string]struct {
		first, later   int
		fails, isSplit bool
	}{
		"after a split":                      {first: 1000, later: 5000, isSplit: true},
		"after a split and a client's reset": {first: 9000, later: 5000, isSplit: true},
		"after a failure":                    {first: 1000, later: 5000, fails: true},
	} {
		s := newStage(t)
		before := call(s.site, api.GetMember, api.MemberRef{ID: 2}).Claimed
		if c.fails {
			s.down = []fsm.Group{s.Engine.Layout().TorrentGroup(hash)}
		}
		if got := importOf(c.first).sendTo(s.handler); c.fails == (got.status == http.StatusOK) {
			t.Fatalf("%s: the first attempt got %+v", name, got)
		}
		s.down = nil
		if s.sendAll([]write{importOf(c.later)}); c.isSplit {
			s.splitUntilMoved()
		}
		s.sendAll([]write{importOf(c.first)})
		s.wait(1)
		s.announce(model.Announce{Member: 2, Uploaded: 5100})
		s.wait(2)
		if claimed := call(s.site, api.GetMember, api.MemberRef{ID: 2}).Claimed - before; claimed != 100 {
			t.Errorf("%s: %d bytes are claimed in place of 100", name, claimed)
		}
	}
}

func TestAFeedCursorOutlivesARestoreBackIntoFewerMemberShards(t *testing.T) {
	for _, shards := range []int{2, 3} {
		s := start(t)
		s.trade()
		cursor := call(s, api.Feed, api.FeedRequest{}).Next
		s.Service.Layout = fsm.Layout{TorrentShards: 4, MemberShards: shards}.Fixed()
		s.Restores.Add(1)
		got, all := call(s, api.Feed, api.FeedRequest{After: cursor}), call(s, api.Feed, api.FeedRequest{})
		if !got.Restored || len(got.Members) != len(all.Members) || len(all.Members) == 0 {
			t.Errorf("with %d shards, the old cursor gets %+v", shards, got)
		}
	}
}
