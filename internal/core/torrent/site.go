package torrent

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// deleteTorrent leaves the records to expire, so that counting stays exact if
// the torrent is registered again.
func (s *Shard) deleteTorrent(_ fsm.Stamp, hash *model.InfoHash) (codec.Empty, error) {
	s.forgetTotals(*hash)
	sw := s.changing(*hash)
	if sw == nil {
		return codec.Empty{}, nil
	}
	for i := range sw.peers {
		if sw.peers[i].listed() {
			s.unlist(sw, int32(i))
		}
	}
	sw.totals = (totals{})
	if s.policy.Follows(model.PeerActivity) {
		sw.changedAtMs = s.clock.NowMs
	}
	if sw.buffer != nil {
		sw.buffer.CancelAudits()
	}
	return codec.Empty{}, nil
}

func (s *Shard) eraseMember(_ fsm.Stamp, member *model.MemberID) (codec.Empty, error) {
	s.endWaitsOf(*member)
	// No row can tell readers of the end of a peer that has no id any more, so they are told of a gap.
	forgottenAtMs := s.tombstones.erase(*member)
	s.doubts = slices.DeleteFunc(s.doubts, func(d doubt) bool { return d.member == *member })
	for sw := range s.swarmsWith(*member) {
		maps.DeleteFunc(sw.held, func(key peerKey, _ heldBytes) bool { return key.member == *member })
		if _, found := sw.forgotten[*member]; found {
			sw.preserve()
			delete(sw.forgotten, *member)
		}
		sw.eraseCanaries(*member)
		newest := sw.newestOf(*member)
		if newest == noPeer {
			continue
		}
		sw.release()
		if sw.buffer != nil {
			sw.buffer.ForgetEndpoints(*member)
		}
		for i := newest; i != noPeer; i = sw.peers[i].older {
			if sw.peers[i].listed() {
				s.unlist(sw, i)
			}
			forgottenAtMs = max(forgottenAtMs, sw.peers[i].changedAtMs())
		}
		s.dropPeers(sw, func(p *peer) bool { return p.member == *member })
	}
	if s.policy.Follows(model.OrderedAccess) {
		s.tombstones.forgottenAtMs = max(s.tombstones.forgottenAtMs, forgottenAtMs)
	}
	return codec.Empty{}, nil
}

func (s *Shard) scrape(hashes *Hashes) (CountsList, error) {
	list := make(CountsList, len(*hashes))
	for i, hash := range *hashes {
		list[i].Snatches = s.dormant[hash].snatches
		if sw := s.swarm(hash); sw != nil {
			list[i] = sw.counts()
			if sw.watched {
				list[i].Leechers += int64(len(sw.buffer.Witnesses(0, s.clock.NowMs)))
			}
		}
	}
	return list, nil
}

func (s *Shard) peers(request *PeersRequest) (PeersPage, error) {
	var page PeersPage
	var hashes []model.InfoHash
	switch {
	case request.InfoHash != nil:
		past := s.dormant[*request.InfoHash]
		page.Counts.Snatches, page.SeededMs = past.snatches, past.seededMs
		if sw := s.swarm(*request.InfoHash); sw != nil {
			hashes, page.Counts, page.SeededMs = append(hashes, sw.hash), sw.counts(), sw.seededMs
		}
		if err := s.addArchivedSeeding(&page.SeededMs, *request.InfoHash); err != nil {
			return PeersPage{}, err
		}
	case request.Member != 0:
		hashes = s.torrentsOf(request.Member, model.InfoHash{}, s.sweepQueue.len()+1)
	default:
		return PeersPage{}, fsm.Refuse(fsm.Invalid, "info_hash or member must be given")
	}
	skip, limit := request.Offset, PeersPageMax
	if request.Limit > 0 {
		limit = min(limit, request.Limit)
	}
	for _, hash := range hashes {
		sw := s.swarm(hash)
		for p := range sw.listedPeers(request.Member) {
			skip--
			if skip >= 0 {
				continue
			}
			page.More = len(page.Peers) == limit
			if page.More {
				return page, nil
			}
			described := s.describe(sw, p)
			described.Addrs = sw.appendAddrs(nil, p)
			page.Peers = append(page.Peers, described)
		}
	}
	return page, nil
}
