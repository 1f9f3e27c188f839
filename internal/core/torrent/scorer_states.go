package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/sealing"
)

// A reply of ReadScorerStates ends after so many, or past so many bytes.
const scorerStatesMax, scorerStatesBytesMax = 500, 256 << 10

// ScorerStates is in the order of the torrents that were asked for.
type ScorerStates = codec.List[sealing.ScorerState, *sealing.ScorerState]

// ReadScorerStates is ReadScorerState for the first of some torrents, and at least for one.
var ReadScorerStates = fsm.Query(198, func(s *Shard, hashes *Hashes) (states ScorerStates, _ error) {
	for i, bytes := 0, 0; i < min(len(*hashes), scorerStatesMax) && bytes < scorerStatesBytesMax; i++ {
		state, err := part[sealing.Sealer](s).ReadScorerState(&(*hashes)[i])
		if err != nil {
			return nil, err
		}
		states, bytes = append(states, state), bytes+len(state)
	}
	return states, nil
}).Since(model.Level(model.StaffReleases))
