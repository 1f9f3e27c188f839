package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// SwarmCountsList is ImportSnatches' request.
type SwarmCountsList = codec.List[SwarmCounts, *SwarmCounts]

// ImportSnatches raises torrents' snatches to those that another tracker counted.
var ImportSnatches = fsm.Command(140, (*Shard).importSnatches).Since(model.Level2)

func (s *Shard) importSnatches(_ fsm.Stamp, list *SwarmCountsList) (codec.Empty, error) {
	if err := frame.CheckOwners(&s.frame, *list, func(row *SwarmCounts) model.InfoHash { return row.InfoHash }); err != nil {
		return codec.Empty{}, err
	}
	for _, row := range *list {
		sw, past := s.swarms.Changing(row.InfoHash), s.swarms.Dormant[row.InfoHash]
		switch {
		case sw != nil && row.Snatches > sw.Snatches:
			sw.Snatches, sw.ChangedAtMs = row.Snatches, s.frame.Clock.NowMs
		case sw == nil && row.Snatches > past.Snatches:
			past.Snatches = row.Snatches
			s.swarms.Dormant[row.InfoHash] = past
		default:
			continue
		}
		s.noteImportedSnatches()
	}
	return codec.Empty{}, nil
}
