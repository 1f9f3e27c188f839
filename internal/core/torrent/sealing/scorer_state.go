package sealing

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ScorerState is what a swarm's latest window has handed to the next. It is empty once the scorer has nothing left to pay.
type ScorerState []byte

// Code implements codec.Value.
func (s *ScorerState) Code(c *codec.Coder) { codec.Bytes(c, (*[]byte)(s)) }

// ReadScorerState implements the operation of that name.
func (s *Sealer) ReadScorerState(hash *model.InfoHash) (ScorerState, error) {
	if sw := s.swarms.Find(*hash); sw != nil && sw.Buffer != nil {
		return sw.Buffer.ScorerState(), nil
	}
	return nil, s.CheckOwner(*hash)
}
