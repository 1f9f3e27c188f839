package evidence

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// ProvesPiece reports whether a witness that was sent to the member got a good piece from it.
func (e *Observation) ProvesPiece() bool { return e.Member != 0 && e.TakeBytes > 0 && e.Verified > 0 }

// CodeProofs codes the field that feature level 4 adds to observations, after they have been coded.
func CodeProofs(c *codec.Coder, observations []Observation) {
	for i := range observations {
		partBytes := observations[i].PartBytes
		if codec.Int(c, &partBytes); c.Decoding() {
			observations[i].PartBytes = partBytes
		}
	}
}

func (in *Inputs) hasPartialProofs() bool {
	partial := func(e Observation) bool { return e.PartBytes != 0 }
	return slices.ContainsFunc(in.Observations, partial) || slices.ContainsFunc(in.LaterObservations, partial)
}

func (in *Inputs) codeProofs(c *codec.Coder) {
	CodeProofs(c, in.Observations)
	CodeProofs(c, in.LaterObservations)
}
