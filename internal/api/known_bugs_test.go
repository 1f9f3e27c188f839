package api_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// backlog answers an OutboxWatch as shards do whose batches for the first member shard are still on their way.
type backlog struct {
	fsm.Caller
	layout fsm.Layout
}

func (b backlog) Query(group fsm.Group, _ []byte) ([]byte, error) {
	seqs := make(outbox.Seqs, b.layout.TorrentShards)
	if group.Kind() == fsm.KindTorrent {
		seqs = slices.Concat(outbox.Seqs{1000}, make(outbox.Seqs, b.layout.MemberShards-1))
	}
	return codec.Append([]byte{fsm.ReplyOK}, &seqs), nil
}

// A read of one member waits for the backlog.
func TestKnownBugTheFeedDoesNotSayThatAShardIsCatchingUp(t *testing.T) {
	site := apitest.Start(t)
	layout := site.Service.Layout
	site.Service.Outboxes = api.NewOutboxWatch(backlog{layout: layout}, layout, site.Engine.Directory().Policy)
	page := apitest.Call(t, site, api.Feed, api.FeedRequest{})
	knownbug.ExpectUnsized(t, page.Delayed, "the page is not delayed, and more is %t", page.More)
}
