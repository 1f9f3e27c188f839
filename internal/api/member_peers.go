package api

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// memberPeersPageUsual is the size of a page for which only the start is given.
const memberPeersPageUsual = 1000

// MemberPeerListing selects a page of a member's peers or, without either field, all of them.
type MemberPeerListing struct {
	MemberRef
	Limit uint32         `query:"limit" help:"Ask for a page of about so many peers, up to 5,000. It ends between two torrents."`
	From  model.InfoHash `query:"from" help:"The next of the page before."`
}

// MemberPeerList is peers by info hash. Its counts are those of the page.
type MemberPeerList struct {
	PeerList
	Next *model.InfoHash `json:"next,omitempty" help:"Where the next page begins. The last page has none."`
}

// MemberPeers lists a member's peers.
var MemberPeers = operation("members.peers", "GET /v1/members/{id}/peers", ScopePeers, "A member's live peers by info hash: a page of them, or all.",
	func(c call, r *MemberPeerListing) (MemberPeerList, error) {
		if r.Limit > torrent.PeersPageMax {
			return MemberPeerList{}, invalid("limit", "must be at most 5000")
		}
		if _, err := c.Directory.Member(r.ID); err != nil {
			return MemberPeerList{}, err
		}
		if r.Limit == 0 && r.From == (model.InfoHash{}) {
			all, err := c.peers(c.Layout.TorrentGroups(), torrent.PeerListing{Member: r.ID})
			return MemberPeerList{PeerList: all}, err
		}
		return c.memberPeersPage(r.ID, r.From, int(cmp.Or(r.Limit, memberPeersPageUsual)))
	})

// memberPeersPage asks each shard once. The page ends where the first of them stopped, or sooner.
func (c call) memberPeersPage(member model.MemberID, from model.InfoHash, limit int) (page MemberPeerList, _ error) {
	shards, listing := c.Layout.TorrentGroups(), torrent.PeerPageRequest{PeerListing: torrent.PeerListing{Member: member, InfoHash: from}}
	if new(c.Directory.Policy()).Follows(model.PeerSearch) {
		// Hashes fall evenly, so with this much to spare a shard seldom stops before the limit.
		listing.Limit = limit/len(shards)*5/4 + 8
	}
	parts, err := fanout.Each(shards, func(shard fsm.Group) (torrent.PeerListPage, error) {
		return torrent.ListPeers.Call(c.Cluster, shard, new(listing))
	})
	if err != nil {
		return page, err
	}
	var peers []torrent.Peer
	for _, part := range parts {
		peers = append(peers, part.Peers...)
		if part.Next != nil && (page.Next == nil || part.Next.InfoHash.Compare(*page.Next) < 0) {
			page.Next = &part.Next.InfoHash
		}
	}
	slices.SortFunc(peers, byInfoHash)
	for i, p := range peers {
		full := i >= limit && p.InfoHash != peers[i-1].InfoHash
		if full || page.Next != nil && p.InfoHash.Compare(*page.Next) >= 0 {
			if page.Next == nil || p.InfoHash.Compare(*page.Next) < 0 {
				page.Next = &p.InfoHash
			}
			peers = peers[:i]
			break
		}
	}
	page.PeerList = newPeerList(peers)
	return page, nil
}
