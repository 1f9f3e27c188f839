package api

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// PeerList is live peers. Witnesses are never among them.
type PeerList struct {
	Seeding  int            `json:"seeding"`
	Leeching int            `json:"leeching"`
	Peers    []torrent.Peer `json:"peers"`
}

// TorrentPeers lists a torrent's peers.
var TorrentPeers = operation("torrents.peers", "GET /v1/torrents/{info_hash}/peers", ScopePeers, "All of a torrent's live peers.",
	func(c call, r *TorrentRef) (PeerList, error) {
		if _, err := c.torrent(r.InfoHash); err != nil {
			return PeerList{}, err
		}
		return c.peers([]fsm.Group{c.Layout.TorrentGroup(r.InfoHash)}, torrent.PeerListing{InfoHash: r.InfoHash})
	})

func (c call) peers(groups []fsm.Group, first torrent.PeerListing) (PeerList, error) {
	parts, err := fanout.Each(groups, func(group fsm.Group) ([]torrent.Peer, error) { return c.readPeers(group, first) })
	if err != nil {
		return PeerList{}, err
	}
	peers := slices.Concat(parts...)
	slices.SortFunc(peers, byInfoHash)
	return newPeerList(peers), nil
}

func byInfoHash(a, b torrent.Peer) int {
	return cmp.Or(a.InfoHash.Compare(b.InfoHash), cmp.Compare(a.Member, b.Member), bytes.Compare(a.PeerID[:], b.PeerID[:]))
}

// newPeerList takes peers that are sorted byInfoHash.
func newPeerList(peers []torrent.Peer) PeerList {
	list := PeerList{Peers: slices.CompactFunc(peers, func(a, b torrent.Peer) bool { return byInfoHash(a, b) == 0 })}
	for i := range list.Peers {
		if list.Peers[i].Left == 0 {
			list.Seeding++
		}
	}
	list.Leeching = len(list.Peers) - list.Seeding
	return list
}

func (c call) readPeers(shard fsm.Group, listing torrent.PeerListing) (peers []torrent.Peer, _ error) {
	for {
		page, err := torrent.ListPeers.Call(c.Cluster, shard, &torrent.PeerPageRequest{PeerListing: listing})
		if peers = append(peers, page.Peers...); err != nil || page.Next == nil {
			return peers, err
		}
		if err := c.enter(bulkRoom); err != nil {
			return nil, err
		}
		listing = *page.Next
	}
}
