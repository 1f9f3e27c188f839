package torrent

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// codeSections codes the shard's fields from feature level 4 on.
func (s *Shard) codeSections(c *codec.Coder) {
	sections := slices.Concat(s.teller.Sections(), s.registry.Sections(), s.lister.Sections(), s.watch.Sections(), s.sealer.Sections(), []codec.Section{
		{Number: 26, Empty: !s.registry.WasSplit(), Code: s.codeSplit},
		{Number: 27, Empty: len(s.slotCensus) == 0, Code: s.slotCensus.Code},
		{Number: 31, Empty: len(s.waits) == 0, Code: s.waits.Code},
		{Number: 58, Empty: !s.outbox.HasShelves(), Code: s.outbox.CodeShelves},
		{Number: 63, Empty: s.peerlessMove == peerlessMove{}, Code: s.peerlessMove.Code},
		{Number: 172, Empty: !s.outbox.HasHeld(), Code: s.outbox.CodeHeld},
		{Number: 220, Empty: s.claimants == claimants{}, Code: s.claimants.Code},
	})
	slices.SortFunc(sections, func(a, b codec.Section) int { return cmp.Compare(a.Number, b.Number) })
	codec.Sections(c, sections...)
}
