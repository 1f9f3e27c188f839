package api

import (
	"context"
	"encoding/base64"
	"iter"
	"net/http"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Recorded inputs travel in the cluster's own encoding, since replay needs them bit for bit.

// scoredInPlaceBytesMax is more than a page of ordinary windows. Scoring takes many times a window's size.
const scoredInPlaceBytesMax = 2 << 20

// WindowsRequest asks for a page of one torrent shard's finalized windows.
type WindowsRequest struct {
	Shard    uint16         `path:"shard" help:"The torrent shard, from 0."`
	InfoHash model.InfoHash `query:"info_hash" help:"Only this torrent's windows."`
	FromMs   int64          `query:"from" help:"Leave out the windows that start earlier, but for those that later ones are replayed from."`
	After    string         `query:"after" help:"The previous page's cursor, in URL-safe base64 without padding."`
}

// RecordedWindows replies with a torrent.RecordedPage.
var RecordedWindows = operation("recorded.windows", "GET /v1/recorded/windows/{shard}", ScopeReview,
	"Finalized windows with their recorded inputs, for lanternhold replay.",
	func(c call, r *WindowsRequest) (http.Handler, error) {
		after, err := base64.RawURLEncoding.DecodeString(r.After)
		if err != nil {
			return nil, invalid("after", "is not a cursor")
		}
		request := torrent.RecordedRequest{FromMs: r.FromMs, After: after}
		if r.InfoHash != (model.InfoHash{}) {
			request.InfoHash = &r.InfoHash
		}
		shard, err := shardAt(c.Layout.TorrentGroups(), r.Shard)
		if err != nil {
			return nil, err
		}
		return binary(c.readRecorded(shard, &request))
	}, replies(typeBinary), slow)

// readRecorded returns an encoded torrent.RecordedPage. A storm's last window is too large for one reply between nodes.
func (c call) readRecorded(shard fsm.Group, request *torrent.RecordedRequest) ([]byte, error) {
	return torrent.ReadRecorded(c.Cluster, shard, request, func() error { return c.enter(bulkRoom) })
}

// replayRecorded scores a torrent's recorded windows again, on this node.
func (c call) replayRecorded(request torrent.RecordedRequest) iter.Seq2[*window.Replayed, error] {
	return func(yield func(*window.Replayed, error) bool) {
		for _, shard := range c.Layout.Lineage(*request.InfoHash) {
			for replayed, err := range window.Replay(request, func(r *torrent.RecordedRequest) (window.Page, error) { return c.recordedPage(shard, r) }) {
				if !yield(replayed, err) || err != nil {
					return
				}
			}
		}
	}
}

// recordedPage reads a page of one torrent's windows.
func (c call) recordedPage(shard fsm.Group, request *torrent.RecordedRequest) (page window.Page, _ error) {
	encoded, err := c.readRecorded(shard, request)
	if err == nil && len(encoded) > scoredInPlaceBytesMax {
		err = c.enter(bulkRoom)
	}
	if err == nil {
		err = codec.Decode(encoded, &page)
	}
	return page, err
}

// HistoryRequest asks for a page of one member shard's steps.
type HistoryRequest struct {
	Shard  uint16          `path:"shard" help:"The member shard, from 0."`
	Member model.MemberID  `query:"member" help:"The member of the last step already read."`
	After  ledger.Position `query:"after" help:"The place of that step."`
}

// RecordedHistory replies with a ledger.HistoryPage.
var RecordedHistory = operation("recorded.history", "GET /v1/recorded/history/{shard}", ScopeReview,
	"Verdicts and credit entries with their recorded inputs, by member, for lanternhold replay.",
	func(c call, r *HistoryRequest) (http.Handler, error) {
		request := ledger.HistoryRequest{Member: r.Member, After: r.After, Onward: true}
		shard, err := shardAt(c.Layout.MemberGroups(), r.Shard)
		if err != nil {
			return nil, err
		}
		return binary(c.passOn(shard, ledger.History.Encode(&request)))
	}, replies(typeBinary))

func shardAt(groups []fsm.Group, index uint16) (fsm.Group, error) {
	if int(index) >= len(groups) {
		return 0, fsm.Refuse(fsm.NotFound, "there are only %d such shards", len(groups))
	}
	return groups[index], nil
}

// passOn returns a shard's answer without decoding it.
func (s *Service) passOn(shard fsm.Group, query []byte) ([]byte, error) {
	reply, err := s.Cluster.Query(shard, query)
	if err != nil {
		return nil, err
	}
	return fsm.OpenReply(reply)
}

// ReplayWindows fetches RecordedWindows from the given page on, and scores them again.
func ReplayWindows(ctx context.Context, c *client.Client, request WindowsRequest) iter.Seq2[*window.Replayed, error] {
	return window.Replay(window.PageRequest{FromMs: request.FromMs}, func(r *window.PageRequest) (page window.Page, err error) {
		request.After = base64.RawURLEncoding.EncodeToString(r.After)
		err = fetchPage(ctx, c, RecordedWindows, &request, &page)
		return page, err
	})
}

// HistoryPages fetches the pages of RecordedHistory from the given one on.
func HistoryPages(ctx context.Context, c *client.Client, request HistoryRequest) iter.Seq2[*ledger.HistoryPage, error] {
	return func(yield func(*ledger.HistoryPage, error) bool) {
		for {
			page := new(ledger.HistoryPage)
			if err := fetchPage(ctx, c, RecordedHistory, &request, page); !yield(page, err) || err != nil || len(page.Steps) == 0 {
				return
			}
			last := &page.Steps[len(page.Steps)-1]
			request.Member, request.After = last.Member, last.Position
		}
	}
}

func fetchPage[Req any](ctx context.Context, c *client.Client, op *Operation[Req, http.Handler], request *Req, page codec.Value) error {
	reply, err := op.Fetch(ctx, c, request)
	if err != nil {
		return err
	}
	return codec.Decode(reply, page)
}
