package api

import (
	"slices"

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
		return c.peers([]fsm.Group{c.Layout.TorrentGroup(r.InfoHash)}, torrent.PeersRequest{InfoHash: &r.InfoHash})
	})

func (s *Service) peers(groups []fsm.Group, first torrent.PeersRequest) (PeerList, error) {
	parts, err := each(groups, func(group fsm.Group) (peers []torrent.Peer, _ error) {
		for request := first; ; request.Offset = len(peers) {
			page, err := torrent.Peers.Call(s.Cluster, group, &request)
			peers = append(peers, page.Peers...)
			if err != nil || !page.More {
				return peers, err
			}
		}
	})
	list := PeerList{Peers: slices.Concat(parts...)}
	for i := range list.Peers {
		if list.Peers[i].Left == 0 {
			list.Seeding++
		}
	}
	list.Leeching = len(list.Peers) - list.Seeding
	return list, err
}

// MemberPeers lists a member's peers.
var MemberPeers = operation("members.peers", "GET /v1/members/{id}/peers", ScopePeers, "All of a member's live peers.",
	func(c call, r *MemberRef) (PeerList, error) {
		if _, err := c.Directory.Member(r.ID); err != nil {
			return PeerList{}, err
		}
		return c.peers(c.Layout.TorrentGroups(), torrent.PeersRequest{Member: r.ID})
	})
