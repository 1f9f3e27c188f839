package api

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

// unlistedBefore returns an unlisting that is older than any of this call's, in whichever attempt.
func (c call) unlistedBefore() model.UnlistingNumber {
	if c.repeated() {
		return 0
	}
	return c.Directory.LastUnlisting()
}

// unlistSince takes the peers of members who have lost access since the given unlisting
// off the lists. A shard that fails now is told by its own leader later, so that is no error.
func (s *Service) unlistSince(known model.UnlistingNumber) {
	if s.Directory.LastUnlisting() == known {
		return
	}
	_, _ = eachTorrentShard(s, func(shard fsm.Group) (None, error) { return None{}, s.unlist(shard) })
}

// unlist brings a shard all the unlistings of this node's copy of the directory.
func (s *Service) unlist(shard fsm.Group) error {
	return pipeline.Unlist(s.Cluster, s.Directory, shard, new(model.UnlistingNumber))
}
