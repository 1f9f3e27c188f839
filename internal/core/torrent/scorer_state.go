package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ScorerState is what a swarm's latest window has handed to the next. It is empty once the scorer has nothing left to pay.
type ScorerState []byte

// Code implements codec.Value.
func (s *ScorerState) Code(c *codec.Coder) { codec.Bytes(c, (*[]byte)(s)) }

// ReadScorerState lets staff be told why a swarm still holds bytes.
var ReadScorerState = fsm.Query(197, func(s *Shard, hash *model.InfoHash) (ScorerState, error) {
	if sw := s.swarm(*hash); sw != nil && sw.buffer != nil {
		return sw.buffer.ScorerState(), nil
	}
	return nil, s.checkOwner(*hash)
}).Since(model.Level6)
