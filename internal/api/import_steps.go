package api

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func (c call) applyImport(in *intake) error {
	unlisted, policy := c.unlistedBefore(), c.Directory.Policy()
	ticket, err := directory.ImportWhole(&overlapper{Caller: c.background()}, c.act, &in.rows, in.begun, &policy)
	if err := c.catchUpAfter(err); err != nil {
		return err
	}
	if series := in.rows.Series; series.More && policy.Follows(model.ImportsInOrder) {
		in.counts.Series = uint64(cmp.Or(series.First, ticket))
	}
	c.unlistSince(unlisted)
	if ticket == 0 && len(in.balances)+len(in.peers)+len(in.snatches) > 0 {
		return errBegunEarlier
	}
	err = fanout.InParts(in.balances, func(group fsm.Group, _ uint64, part []ledger.Balance) error {
		_, err := ledger.SetBalancesOnce.Call(c.Cluster, group, &ledger.FencedBalances{Ticket: ticket, Request: part})
		return err
	})
	if err != nil {
		return err
	}
	_, err = fsm.Steady(c.Layout, func() (None, error) { return None{}, in.fillSwarms(ticket, c.Layout()) })
	return err
}

// fillSwarms cuts the rows into parts before it drops any, so that every attempt has the same parts.
// It cuts them by the founding shards, since both halves of a split remember which parts they have had.
func (in *intake) fillSwarms(ticket fsm.Ticket, layout fsm.Layout) error {
	founding, peers, snatches := layout.AfterSplits(0), fanout.ByGroup[model.Announce]{}, fanout.ByGroup[torrent.SwarmCounts]{}
	for _, peer := range in.peers {
		peers.Add(founding.TorrentGroup(peer.InfoHash), peer)
	}
	for _, row := range in.snatches {
		snatches.Add(founding.TorrentGroup(row.InfoHash), row)
	}
	// An earlier deletion must not reach a shard after the rows of the torrent's second upload.
	behind := map[fsm.Group]bool{}
	for hash := range in.named {
		if in.Directory.DeletedLately(hash) {
			behind[layout.TorrentGroup(hash)] = true
		}
	}
	if _, err := fanout.Each(slices.Sorted(maps.Keys(behind)), func(shard fsm.Group) (None, error) { return None{}, in.unlist(shard) }); err != nil {
		return err
	}
	ownerOfRow := func(row *torrent.SwarmCounts) fsm.Group { return layout.TorrentGroup(row.InfoHash) }
	err := fanout.InParts(snatches, fanout.Shared(ownerOfRow, func(shard fsm.Group, number uint64, share []torrent.SwarmCounts) error {
		_, err := torrent.ImportOnce.Call(in.Cluster, shard, &torrent.ImportPart{Ticket: ticket, Number: 2 * number, Snatches: in.servedSnatches(share)})
		return err
	}))
	if err != nil {
		return err
	}
	ownerOfPeer := func(peer *model.Announce) fsm.Group { return layout.TorrentGroup(peer.InfoHash) }
	return fanout.InParts(peers, fanout.Shared(ownerOfPeer, func(shard fsm.Group, number uint64, share []model.Announce) error {
		if err := in.expectDownloads(shard, share); err != nil {
			return err
		}
		_, err := torrent.ImportOnce.Call(in.Cluster, shard, &torrent.ImportPart{Ticket: ticket, Number: 2*number + 1, Peers: in.servedPeers(share)})
		return err
	}))
}

// expectDownloads tells the homes of limited members about their imported leechers.
func (s *Service) expectDownloads(shard fsm.Group, peers []model.Announce) error {
	if !new(s.Directory.Policy()).Follows(model.SlotCensus) {
		return nil
	}
	var leechers []model.MemberID
	for i := range peers {
		if peers[i].Left > 0 {
			leechers = append(leechers, peers[i].Member)
		}
	}
	byHome := fanout.ByGroup[model.MemberID]{}
	for _, member := range s.Directory.WithoutUnlimited(leechers, 0) {
		byHome.Add(torrent.Home(s.Layout(), member), member)
	}
	return fanout.InParts(byHome, func(home fsm.Group, _ uint64, members []model.MemberID) error {
		_, err := torrent.ExpectDownloads.Call(s.Cluster, home, &torrent.Expected{Shard: shard, Members: members})
		return err
	})
}

// servedSnatches returns the rows of torrents that are not deleted.
func (s *Service) servedSnatches(rows []torrent.SwarmCounts) []torrent.SwarmCounts {
	return slices.DeleteFunc(slices.Clone(rows), func(row torrent.SwarmCounts) bool { return s.deleted(row.InfoHash) })
}

// servedPeers returns, with their terms, the peers whose torrents are not deleted and whose members are not erased.
func (s *Service) servedPeers(peers []model.Announce) (served []model.Announce) {
	for _, peer := range peers {
		if s.Directory.AuthorizeImported(&peer) {
			served = append(served, peer)
		}
	}
	return served
}

func (s *Service) deleted(hash model.InfoHash) bool {
	t, _, _ := s.Directory.Torrent(hash) // an unknown one is not deleted
	return t.Deleted
}
