package torrent

import "github.com/lanternhold/lanternhold/internal/core/codec"

// codeSections codes the shard's fields from feature level 4 on.
func (s *Shard) codeSections(c *codec.Coder) {
	codec.Sections(c,
		codec.Section{Number: 25, Empty: len(s.pastStorms) == 0, Code: s.pastStorms.Code},
	)
}
