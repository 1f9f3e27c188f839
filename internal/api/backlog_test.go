package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// backlog answers an OutboxWatch as shards do whose batches for member 1's shard are still on their way.
type backlog struct {
	fsm.Caller
	layout fsm.Layout
}

func (b backlog) Query(group fsm.Group, _ []byte) ([]byte, error) {
	seqs := make(outbox.Seqs, b.layout.TorrentShards)
	if group.Kind() == fsm.KindTorrent {
		seqs = make(outbox.Seqs, b.layout.MemberShards)
		seqs[b.layout.MemberGroup(1).Index()] = 1000
	}
	return codec.Append([]byte{fsm.ReplyOK}, &seqs), nil
}

func TestTheFeedSaysThatAShardIsCatchingUpAndGoesOn(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
	s.ClaimUnbacked(t, 1, 1)
	s.wait(1)
	layout := s.Service.Layout
	current := call(s, api.Feed, api.FeedRequest{})
	s.Service.Outboxes = api.NewOutboxWatch(backlog{layout: layout()}, layout, s.Engine.Directory().Policy)
	page := call(s, api.Feed, api.FeedRequest{})
	if current.Delayed || !page.Delayed || !page.More {
		t.Errorf("without a backlog the page is %+v, and with one %+v", current, page)
	}
	if len(page.Members) == 0 || len(page.Transfers) == 0 || page.Next != current.Next {
		t.Errorf("the page %+v lacks what the shard has", page)
	}
}
