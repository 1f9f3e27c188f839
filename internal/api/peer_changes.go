package api

import (
	"fmt"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	peerCursorVersion = 1
	// peerChangesPageRows is shared among the torrent shards.
	peerChangesPageRows = 20_000
)

// PeerChangesRequest asks for the peers that changed after a cursor.
type PeerChangesRequest struct {
	After string `query:"after" help:"The previous page's next. Without it, every live peer is sent."`
}

// PeerChange is the present state of a peer that has changed.
type PeerChange struct {
	torrent.PeerState
	SiteID uint64 `json:"site_id,omitempty" help:"The site's own number for the torrent."`
}

// SwarmChange is the present size of a swarm that has changed.
type SwarmChange struct {
	torrent.SwarmCounts
	SiteID uint64 `json:"site_id,omitempty" help:"The site's own number for the torrent."`
}

// PeerChangePage is rows to store in order, each in place of the last with its key. A row may come twice.
type PeerChangePage struct {
	Delay
	Peers       []PeerChange  `json:"peers"`
	Torrents    []SwarmChange `json:"torrents"`
	LiveSinceMs int64         `json:"live_since" help:"Once more is false, a peer whose last_at is earlier has ended, even if no row has said so. It is 0 while a shard is delayed."`
	Next        string        `json:"next"`
	More        bool          `json:"more" help:"Whether more is waiting now, or may be in a shard that is delayed."`
	Gap         bool          `json:"gap" help:"Whether peers may have ended without a row, after a long absence or a restore. No live peer is ever skipped."`
}

type peerCursor struct {
	epoch   uint64 // of the cluster that handed it out
	shards  []torrent.ChangeCursor
	lineage directory.Lineage
}

func (p *peerCursor) Code(c *codec.Coder) {
	codec.Version(c, "peer cursor", peerCursorVersion)
	codec.Uint(c, &p.epoch)
	codec.Slice(c, &p.shards)
	if codec.Tail(c, p.lineage != 0) {
		p.lineage.Code(c)
	}
}

// openPeerCursor starts again from nothing after a restore.
func (s *Service) openPeerCursor(text string) (_ peerCursor, restored bool, _ error) {
	layout := s.Layout()
	start := peerCursor{s.Cluster.Epoch(), make([]torrent.ChangeCursor, layout.TorrentShards), s.Directory.Lineage()}
	var given peerCursor
	switch {
	case text == "":
		return start, false, nil
	case decodeCursor(text, &given) != nil:
		return start, false, errNoPeerCursor
	case s.followLineage(&given.lineage) != nil:
		return start, false, errOtherLineage
	case given.epoch != start.epoch:
		return start, true, nil
	case len(given.shards) < layout.AfterSplits(0).TorrentShards:
		return start, false, errNoPeerCursor
	case len(given.shards) > layout.TorrentShards:
		return start, false, fmt.Errorf("%w: this node has not heard of the latest split yet", fsm.ErrUnavailable)
	}
	// A shard that was split off since goes on from its parent's position.
	for _, child := range layout.TorrentGroups()[len(given.shards):] {
		parent, _ := layout.Sides(layout.SplitOf(child))
		given.shards = append(given.shards, given.shards[parent.Index()])
	}
	return given, false, nil
}

var errNoPeerCursor = invalid("after", "is not a cursor of this cluster's peer changes")

// PeerChanges is the stream from which a site keeps its table of peers.
var PeerChanges = operation("peer_changes", "GET /v1/peer-changes", ScopePeers,
	"The present state of each peer and swarm that has changed. Every announce is a change.",
	func(c call, r *PeerChangesRequest) (PeerChangePage, error) {
		if err := c.needRule(model.PeerActivity); err != nil {
			return PeerChangePage{}, err
		}
		cursor, restored, err := c.openPeerCursor(r.After)
		if err != nil {
			return PeerChangePage{}, err
		}
		parts, delay, err := fromServing(c.Layout.TorrentGroups()[:len(cursor.shards)], func(group fsm.Group) (torrent.Changes, error) {
			return torrent.ReadChanges.Call(c.Cluster, group, &torrent.ChangesRequest{
				After: cursor.shards[group.Index()], Limit: peerChangesPageRows / len(cursor.shards),
			})
		})
		if err != nil {
			return PeerChangePage{}, err
		}
		page := PeerChangePage{Delay: delay, LiveSinceMs: math.MaxInt64, Gap: restored}
		readThroughMs := c.NowMs()
		for i := range parts {
			readThroughMs = min(readThroughMs, cursor.shards[i].AtMs())
			if parts[i] == nil {
				page.LiveSinceMs = 0 // that shard's peers may have announced, for all that the reader knows
				continue
			}
			c.addChanges(&page, parts[i])
			// A pass of several pages leaves out what changed behind the reader meanwhile, so another must follow.
			page.More = page.More || cursor.shards[i].More()
			cursor.shards[i] = parts[i].Next
		}
		c.NoteConsumer(StreamPeers, readThroughMs)
		page.Next, page.More = encodeCursor(&cursor), delay.more(r.After, page.More)
		return page, nil
	}, in(streamRoom))

func (s *Service) addChanges(page *PeerChangePage, part *torrent.Changes) {
	for _, peer := range part.Peers {
		if s.Directory.HidesAddress(peer.Member) {
			peer.Addrs = nil
		}
		page.Peers = append(page.Peers, PeerChange{peer, s.Directory.SiteIDs(peer.InfoHash).At(peer.LastAtMs)})
	}
	for _, swarm := range part.Swarms {
		page.Torrents = append(page.Torrents, SwarmChange{swarm, s.Directory.SiteIDs(swarm.InfoHash).Current})
	}
	page.LiveSinceMs = min(page.LiveSinceMs, part.LiveSinceMs)
	page.More, page.Gap = page.More || part.Next.More(), page.Gap || part.Gap
}
