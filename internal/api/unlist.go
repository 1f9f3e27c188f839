package api

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

// unlistSince takes the peers of members who have lost access since the given unlisting
// off the lists. A shard that fails now is told by its own leader later, so that is no error.
func (s *Service) unlistSince(known model.UnlistingNumber) {
	if s.Directory.LastUnlisting() == known {
		return
	}
	_, _ = each(s.Layout.TorrentGroups(), func(shard fsm.Group) (applied model.UnlistingNumber, _ error) {
		err := pipeline.Unlist(s.Cluster, s.Directory, shard, &applied)
		return applied, err
	})
}
