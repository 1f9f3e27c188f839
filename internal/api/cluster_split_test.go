package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/replay"
)

func splitTo(t *testing.T, s *apitest.Site, shards int) {
	for s.Engine.Layout().TorrentShards < shards {
		if err := s.Engine.Split(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestWindowsAndPeerChangesGoOnThroughSplits(t *testing.T) {
	s := start(t)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.announce(model.Announce{Member: 2, Event: model.EventStarted})
	s.pass(10_000)
	cursor := call(s, api.PeerChanges, api.PeerChangesRequest{}).Next
	for i, shards := range []int{4, 6, 8, 16, 40, 64} {
		s.announce(model.Announce{Member: 1, Uploaded: int64(i+1) << 20})
		s.pass(10_000)
		splitTo(t, s.Site, shards)
		page := call(s, api.PeerChanges, api.PeerChangesRequest{After: cursor})
		active := slices.DeleteFunc(page.Peers, func(p api.PeerChange) bool { return !p.Active })
		if cursor = page.Next; len(active) != 1 || active[0].Uploaded != int64(i+1)<<20 || page.Gap {
			t.Errorf("with %d shards the changes are %+v", shards, active)
		}
		s.pass(apitest.IntervalMs)
	}
	s.pass(4 * apitest.IntervalMs)
	if lineage := s.Service.Layout.Lineage(hash); len(lineage) < 2 {
		t.Fatalf("the torrent has stayed in %v", lineage)
	}
	var uploaded int64
	for _, member := range call(s, api.GetSwarm, api.SwarmRequest{TorrentRef: api.TorrentRef{InfoHash: hash}}).Members {
		uploaded += member.Uploaded
	}
	if uploaded != 6<<20 {
		t.Errorf("the recorded windows have %d bytes", uploaded)
	}
	for name, run := range map[string]func(*replay.Run) error{
		"all":     func(r *replay.Run) error { return r.All(t.Context()) },
		"torrent": func(r *replay.Run) error { return r.Torrent(t.Context(), hash) },
	} {
		r := &replay.Run{Client: s.Client}
		if err := run(r); err != nil || r.Report().Windows < 6 || r.Report().Differences > 0 {
			t.Errorf("the replay of %s gave %+v and %v", name, r.Report(), err)
		}
	}
}

func TestAFeedCursorOutlivesARestoreIntoMoreMemberShards(t *testing.T) {
	s := start(t)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	s.announce(model.Announce{Member: 1, Uploaded: 1 << 20})
	s.pass(apitest.IntervalMs)
	s.Service.Layout = fsm.Layout{TorrentShards: 4, MemberShards: 2}.Fixed()
	cursor := call(s, api.Feed, api.FeedRequest{}).Next
	s.Service.Layout = s.Engine.Layout
	s.want("GET /v1/feed?after="+cursor, "", 400, "is not a cursor")
	s.Restores.Add(1)
	s.want("GET /v1/feed?after="+cursor, "", 200, `"claimed":1048576`)
}

func TestNoSplitMakesAShardWhoseBatchesWouldPassForRepeats(t *testing.T) {
	s := start(t)
	shards := s.Engine.Layout().TorrentShards
	// As after an earlier release's salvage, which left a member shard its cursor for a lost shard.
	lost := outbox.Batch{Source: fsm.NewGroup(fsm.KindTorrent, 2*shards), Seq: 1}
	if _, err := ledger.Deliver.Call(s.Engine.Caller(), s.Engine.Layout().MemberGroup(1), &lost); err != nil {
		t.Fatal(err)
	}
	const route = "PUT /v1/cluster/torrent-shards"
	s.want(route, fmt.Sprintf(`{"torrent_shards":%d}`, 4*shards), http.StatusConflict, "restore it")
	s.want(route, fmt.Sprintf(`{"torrent_shards":%d}`, 2*shards), http.StatusServiceUnavailable, "") // it reaches the roster, which this site lacks
}
