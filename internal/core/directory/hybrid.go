package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Hybrid pairs the two hashes that clients announce for one torrent (BEP 52).
// Neither follows from the other without the torrent's file.
type Hybrid struct{ V1, V2 model.InfoHash }

// Code implements codec.Value.
func (h *Hybrid) Code(c *codec.Coder) {
	h.V1.Code(c)
	h.V2.Code(c)
}

// Hybrids is a list of hybrid torrents.
type Hybrids = codec.List[Hybrid, *Hybrid]

// NameHybrids gives torrents that were registered without their files their v2
// hashes. It passes over unknown torrents.
var NameHybrids = fsm.Command(19, func(d *Directory, _ fsm.Stamp, hybrids *Hybrids) (codec.Empty, error) {
	d.nameHybrids(*hybrids)
	return codec.Empty{}, nil
})

func (s *state) nameHybrids(hybrids Hybrids) {
	for _, h := range hybrids {
		if _, known := s.rowOfHash(h.V1); known {
			s.hybrids[h.V2] = h.V1
		}
	}
}
