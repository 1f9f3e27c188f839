package sealing

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// PackedSeal is a window with the priors of the members that Due has listed for it.
type PackedSeal struct {
	window.ID
	// Unauditable is set if it can have no audit.
	Unauditable bool
	Priors      evidence.PackedPriors
}

// Code implements codec.Value.
func (p *PackedSeal) Code(c *codec.Coder) {
	p.ID.Code(c)
	codec.Bool(c, &p.Unauditable)
	p.Priors.Code(c)
}

// PackedSeals is SealPacked's request.
type PackedSeals = codec.List[PackedSeal, *PackedSeal]

// SealPacked implements the operation of that name.
func (s *Sealer) SealPacked(_ fsm.Stamp, seals *PackedSeals) (codec.Empty, error) {
	for i := range *seals {
		s.swarms.FetchAhead(i, len(*seals), func(i int) *model.InfoHash { return &(*seals)[i].InfoHash })
		seal := &(*seals)[i]
		s.seal(seal.ID, seal.Unauditable, func(in *window.Draft) { in.PackedPriors = &seal.Priors })
	}
	return codec.Empty{}, nil
}
