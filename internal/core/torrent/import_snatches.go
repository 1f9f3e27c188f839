package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// SwarmCountsList is ImportSnatches' request.
type SwarmCountsList = codec.List[SwarmCounts, *SwarmCounts]

// ImportSnatches raises torrents' snatches to those that another tracker counted.
var ImportSnatches = fsm.Command(140, (*Shard).importSnatches).Since(model.Level2)

func (s *Shard) importSnatches(_ fsm.Stamp, list *SwarmCountsList) (codec.Empty, error) {
	if err := checkOwners(s, *list, func(row *SwarmCounts) model.InfoHash { return row.InfoHash }); err != nil {
		return codec.Empty{}, err
	}
	for _, row := range *list {
		sw, past := s.changing(row.InfoHash), s.dormant[row.InfoHash]
		switch {
		case sw != nil && row.Snatches > sw.snatches:
			sw.snatches, sw.changedAtMs = row.Snatches, s.clock.NowMs
		case sw == nil && row.Snatches > past.snatches:
			past.snatches = row.Snatches
			s.dormant[row.InfoHash] = past
		default:
			continue
		}
		s.noteImportedSnatches()
	}
	return codec.Empty{}, nil
}
