package api

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
)

// checkUnused refuses to begin a move into a cluster that has counted bytes, as behind a mirror.
// A site adds the feed's totals to its own from zero, so it would pay for those a second time.
func (s *Service) checkUnused() error {
	if s.Directory.Settings().Loading {
		return nil // this move has begun
	}
	for _, shard := range s.Layout.MemberGroups() {
		for page := (ledger.FeedPage{More: true}); page.More; {
			var err error
			if page, err = ledger.ReadFeed.Call(s.Cluster, shard, &page.Next); err != nil {
				return err
			}
			for i := range page.Accounts {
				if a := &page.Accounts[i]; a.Claimed > 0 || a.Downloaded > 0 {
					return fsm.Refuse(fsm.Conflict, "loading: this cluster has already counted bytes, as of member %d, which the site would add again; "+
						"move into a new cluster, or set earlier_totals_applied if the site's reader of the feed has them", a.Member)
				}
			}
		}
	}
	return nil
}

// voidEarlierPeers waits until every torrent shard knows that a load has begun, so that none learns it after the new peers.
func (s *Service) voidEarlierPeers() error {
	_, err := eachTorrentShard(s, func(shard fsm.Group) (None, error) { return None{}, s.unlist(shard) })
	return err
}
