package api

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// checkUnused refuses to begin a move into a cluster that has counted bytes, as behind a mirror.
// A site adds the feed's totals to its own from zero, so it would pay for those a second time.
func (s *Service) checkUnused() error {
	if s.Directory.Settings().Loading {
		return nil // this move has begun
	}
	member, err := s.memberWithBytes()
	if member == 0 {
		return err
	}
	return fsm.Refuse(fsm.Conflict, "loading: this cluster has already counted bytes, as of member %d, which the site would add again; "+
		"move into a new cluster, or set earlier_totals_applied if the site's reader of the feed has them", member)
}

// admitEnforcement lets whoever moves a site in choose the stage that it begins with.
func (c call) admitEnforcement(stage *model.Enforcement) error {
	if stage == nil || c.who.Can(ScopeAdmin) || c.repeated() {
		return nil
	}
	if member, err := c.memberWithBytes(); member == 0 {
		return err
	}
	return fsm.Refuse(fsm.Forbidden, "enforcement: this cluster has counted bytes, so only an admin may change that")
}

// memberWithBytes returns zero if the cluster has counted none.
func (s *Service) memberWithBytes() (model.MemberID, error) {
	for _, shard := range s.Layout.MemberGroups() {
		for page := (ledger.FeedPage{More: true}); page.More; {
			var err error
			if page, err = ledger.ReadFeed.Call(s.Cluster, shard, &page.Next); err != nil {
				return 0, err
			}
			for i := range page.Accounts {
				if a := &page.Accounts[i]; a.Claimed > 0 || a.Downloaded > 0 {
					return a.Member, nil
				}
			}
		}
	}
	return 0, nil
}

// voidEarlierPeers waits until every torrent shard knows that a load has begun, so that none learns it after the new peers.
func (s *Service) voidEarlierPeers() error {
	_, err := eachTorrentShard(s, func(shard fsm.Group) (None, error) { return None{}, s.unlist(shard) })
	return err
}
