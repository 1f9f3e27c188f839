package api

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const refusedHostFlag = "It is refused new sessions, because it keeps owing reports or opens too many that nobody assigned."

// refusedHosts lists the witness hosts that some shard has lately refused a session.
func (s *Service) refusedHosts() ([]model.HostID, error) {
	if policy := s.Directory.Policy(); !policy.Follows(model.MachineConduct) {
		return nil, nil
	}
	parts, err := callEach(s, s.Layout.TorrentGroups(), torrent.RefusedHosts, &codec.Empty{})
	return slices.Concat(parts...), err
}
