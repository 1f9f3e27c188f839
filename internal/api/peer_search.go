package api

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"net/netip"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	// A place is a member at one address. These keep a seedbox's thousands of torrents from hiding its neighbours.
	foundPlacesMax, foundPeersPerPlace = 200, 5
	// foundPeersReadMax bounds what one search has each shard send.
	foundPeersReadMax = 50_000
)

// PeerSearch is what to look for among the live peers.
type PeerSearch struct {
	Text string `query:"q" arg:"" help:"An address, a range such as 192.0.2.0/24, a peer id in 40 hex digits, or the start of one as text, such as -qB5."`
}

// FoundPeers is the peers that match.
type FoundPeers struct {
	Delay
	Peers   []torrent.Peer  `json:"peers" help:"By member: up to five of a member at one address, for up to 200 such pairs."`
	More    bool            `json:"more" help:"Whether further members may match."`
	Refused []RefusedSender `json:"refused" help:"Up to 200 members that the nodes remember refusing at such an address, newest first."`
	Partial bool            `json:"partial,omitempty" help:"Whether a node did not answer, so that those it refused are missing."`
}

func parsePeerSearch(text string) (torrent.PeerSearch, error) {
	text = strings.TrimSpace(text)
	addresses, isRange := model.ParseRange(text)
	id, notHex := hex.DecodeString(text)
	switch {
	case isRange:
		return torrent.PeerSearch{Range: addresses}, nil
	case notHex == nil && len(id) == len(model.PeerID{}):
		return torrent.PeerSearch{IDPrefix: id}, nil
	case len(text) <= len(model.PeerID{}) && strings.Trim(text, "0123456789./:") != "": // which would be a mistyped address
		return torrent.PeerSearch{IDPrefix: []byte(text)}, nil
	}
	return torrent.PeerSearch{}, invalid("q", "must be an address, a range such as 192.0.2.0/24, a peer id in 40 hex digits, or up to 20 characters that begin one")
}

// SearchPeers finds live peers.
var SearchPeers = operation("peers.search", "GET /v1/peer-search", ScopePeers, "Find live peers by address, range or peer id, and refused members by address or range. It reads every peer, which takes seconds on a large site.",
	func(c call, r *PeerSearch) (FoundPeers, error) {
		search, err := parsePeerSearch(r.Text)
		if err == nil {
			err = c.needRule(model.PeerSearch)
		}
		if err != nil {
			return FoundPeers{}, err
		}
		shards, delay, err := fromServing(c.Layout.TorrentGroups(), func(shard fsm.Group) (peerSample, error) { return c.searchShard(shard, search) })
		var all peerSample
		for _, shard := range fanout.Present(shards) {
			all.add(shard.peers)
			all.more = all.more || shard.more
		}
		slices.SortFunc(all.peers, byMember)
		found := FoundPeers{Delay: delay, Peers: all.peers, More: all.more}
		if err == nil {
			err = c.findRefused(search.Range, &found)
		}
		return found, err
	}, in(bulkRoom), slow)

func (s *Service) searchShard(shard fsm.Group, search torrent.PeerSearch) (found peerSample, _ error) {
	for read := 0; read < foundPeersReadMax && !found.more; {
		page, err := torrent.FindPeers.Call(s.Cluster, shard, &search)
		if found.add(page.Peers); err != nil || page.Next == nil {
			return found, err
		}
		read, search.From = read+len(page.Peers), *page.Next
	}
	found.more = true
	return found, nil
}

// peerSample keeps the first few peers of the first places.
type peerSample struct {
	peers  []torrent.Peer
	counts map[place]int
	more   bool
}

type place struct {
	member model.MemberID
	addr   netip.Addr
}

func (s *peerSample) add(peers []torrent.Peer) {
	if s.counts == nil {
		s.counts = map[place]int{}
	}
	for _, p := range peers {
		at := place{member: p.Member}
		if len(p.Addrs) > 0 {
			at.addr = p.Addrs[0].Addr()
		}
		switch count := s.counts[at]; {
		case count == 0 && len(s.counts) == foundPlacesMax:
			s.more = true
		case count < foundPeersPerPlace && !slices.ContainsFunc(s.peers, func(kept torrent.Peer) bool { return byMember(kept, p) == 0 }):
			s.peers, s.counts[at] = append(s.peers, p), count+1
		}
	}
}

func byMember(a, b torrent.Peer) int {
	return cmp.Or(cmp.Compare(a.Member, b.Member), a.InfoHash.Compare(b.InfoHash), bytes.Compare(a.PeerID[:], b.PeerID[:]))
}
