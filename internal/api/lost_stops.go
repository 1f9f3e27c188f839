package api

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	endedPeersMax      = 10_000
	endedPeersBytesMax = 2 << 20
)

// EndedPeers is peers that a site saw end in the cluster that a restore has replaced.
type EndedPeers struct {
	Peers []torrent.EndedPeer `json:"peers" required:""`
}

// EndRestoredPeers passes on the stops that a restore has lost. A late attempt is harmless, since a peer that is heard again is passed over.
var EndRestoredPeers = operation("peers.end", "POST /v1/ended-peers", ScopeManage,
	"After a restore, unlist up to 10,000 peers that ended in the lost time. One that has announced since is passed over.",
	func(c call, r *EndedPeers) (Done, error) {
		if !new(c.Directory.Policy()).Follows(model.PresenceApart) {
			return done(fsm.Refuse(fsm.Conflict, "this needs feature level 5"))
		}
		if len(r.Peers) > endedPeersMax {
			return done(invalid("peers", "has more than %d", endedPeersMax))
		}
		c.act.Detail = fmt.Sprintf("%d peers", len(r.Peers))
		if err := c.note(); err != nil {
			return done(err)
		}
		_, err := fsm.Steady(c.Layout, func() (None, error) {
			layout, byShard := c.Layout(), fanout.ByGroup[torrent.EndedPeer]{}
			for _, peer := range r.Peers {
				byShard.Add(layout.TorrentGroup(peer.InfoHash), peer)
			}
			return None{}, fanout.InParts(byShard, func(shard fsm.Group, _ uint64, part []torrent.EndedPeer) error {
				_, err := torrent.EndRestoredPeers.Call(c.Cluster, shard, (*torrent.EndedPeers)(&part))
				return err
			})
		})
		return done(err)
	}, bodyUpTo(endedPeersBytesMax))
