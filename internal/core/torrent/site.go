package torrent

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/torrent/watch"
)

// deleteTorrent leaves the records to expire, so that counting stays exact if
// the torrent is registered again.
func (s *Shard) deleteTorrent(_ fsm.Stamp, hash *model.InfoHash) (codec.Empty, error) {
	s.forgetTotals(*hash)
	sw := s.swarms.Changing(*hash)
	if sw == nil {
		return codec.Empty{}, nil
	}
	for i := range sw.End() {
		if sw.At(i).Listed() {
			s.registry.Unlist(sw, i)
		}
	}
	sw.Totals = (swarms.Totals{})
	if s.frame.Policy.Follows(model.PeerActivity) {
		sw.ChangedAtMs = s.frame.Clock.NowMs
	}
	if sw.Buffer != nil {
		sw.Buffer.CancelAudits()
	}
	return codec.Empty{}, nil
}

func (s *Shard) eraseMember(_ fsm.Stamp, member *model.MemberID) (codec.Empty, error) {
	s.endWaitsOf(*member)
	// No row can tell readers of the end of a peer that has no id any more, so they are told of a gap.
	forgottenAtMs := s.registry.Tombstones.Erase(*member)
	s.doubts = slices.DeleteFunc(s.doubts, func(d doubt) bool { return d.Member == *member })
	for sw := range s.swarms.With(*member) {
		maps.DeleteFunc(sw.Held, func(key swarms.PeerKey, _ swarms.HeldBytes) bool { return key.Member == *member })
		if _, found := sw.Forgotten[*member]; found {
			sw.Preserve()
			delete(sw.Forgotten, *member)
		}
		watch.EraseCanaries(sw, *member)
		newest := sw.NewestOf(*member)
		if newest == swarms.NoPeer {
			continue
		}
		sw.Preserve()
		if sw.Buffer != nil {
			sw.Buffer.ForgetEndpoints(*member)
		}
		for i := newest; i != swarms.NoPeer; i = sw.At(i).Older {
			if sw.At(i).Listed() {
				s.registry.Unlist(sw, i)
			}
			forgottenAtMs = max(forgottenAtMs, sw.At(i).ChangedAtMs())
		}
		s.registry.DropPeers(sw, func(p *swarms.Peer) bool { return p.Member == *member })
	}
	if s.frame.Policy.Follows(model.OrderedAccess) {
		s.registry.Tombstones.ForgottenAtMs = max(s.registry.Tombstones.ForgottenAtMs, forgottenAtMs)
	}
	return codec.Empty{}, nil
}

func (s *Shard) scrape(hashes *Hashes) (CountsList, error) {
	list := make(CountsList, len(*hashes))
	for i, hash := range *hashes {
		list[i].Snatches = s.swarms.Dormant[hash].Snatches
		if sw := s.swarms.Find(hash); sw != nil {
			list[i] = sw.Counts()
			if sw.Watched {
				list[i].Leechers += int64(len(sw.Buffer.Witnesses(0, s.frame.Clock.NowMs)))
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
		past := s.swarms.Dormant[*request.InfoHash]
		page.Counts.Snatches, page.SeededMs = past.Snatches, past.SeededMs
		if sw := s.swarms.Find(*request.InfoHash); sw != nil {
			hashes, page.Counts, page.SeededMs = append(hashes, sw.Hash), sw.Counts(), sw.SeededMs
		}
		if err := s.addArchivedSeeding(&page.SeededMs, *request.InfoHash); err != nil {
			return PeersPage{}, err
		}
	case request.Member != 0:
		hashes = s.swarms.TorrentsOf(request.Member, model.InfoHash{}, s.swarms.Len()+1)
	default:
		return PeersPage{}, fsm.Refuse(fsm.Invalid, "info_hash or member must be given")
	}
	skip, limit := request.Offset, PeersPageMax
	if request.Limit > 0 {
		limit = min(limit, request.Limit)
	}
	for _, hash := range hashes {
		sw := s.swarms.Find(hash)
		for p := range sw.ListedPeers(request.Member) {
			skip--
			if skip >= 0 {
				continue
			}
			page.More = len(page.Peers) == limit
			if page.More {
				return page, nil
			}
			described := s.registry.Describe(sw, p)
			described.Addrs = sw.AppendAddrs(nil, p)
			page.Peers = append(page.Peers, described)
		}
	}
	return page, nil
}
