package cluster

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// A wrapper that hid LazySnapshot or Preview would break nothing, and only make its shard slow.
func TestHostingHidesNothingOfATorrentShard(t *testing.T) {
	layout := fsm.Layout{TorrentShards: 1, MemberShards: 1}
	factory := pipeline.StateMachines(layout, model.DefaultPolicy(1000, 1000))
	h, pieces := newHosted(factory, layout.TorrentGroups()[0]), 0
	announce := torrent.AppendAnnounce(nil, &model.Announce{Member: 1})
	h.StateMachine.Apply(fsm.Stamp{AtMs: 1}, announce, false)
	if fsm.Preview(h, [][]byte{announce}) == 0 {
		t.Error("the Host cannot show a hosted torrent shard its commands")
	}
	for range fsm.LazySnapshot(h) {
		pieces++
	}
	if pieces < 2 {
		t.Fatal("the Host cannot take a lazy snapshot of a hosted torrent shard")
	}
}
