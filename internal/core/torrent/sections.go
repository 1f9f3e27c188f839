package torrent

import "github.com/lanternhold/lanternhold/internal/core/codec"

// codeSections codes the shard's fields from feature level 4 on.
func (s *Shard) codeSections(c *codec.Coder) {
	codec.Sections(c,
		codec.Section{Number: 1, Empty: len(s.deferred) == 0, Code: s.deferred.Code},
		codec.Section{Number: 2, Empty: s.switchedAtMs == 0, Code: func(c *codec.Coder) { codec.Int(c, &s.switchedAtMs) }},
		codec.Section{Number: 3, Empty: len(s.liveRequests) == 0, Code: s.liveRequests.Code},
		codec.Section{Number: 12, Empty: s.canaryFleet.Empty(), Code: s.canaryFleet.Code},
		codec.Section{Number: 25, Empty: len(s.pastStorms) == 0, Code: s.pastStorms.Code},
		codec.Section{Number: 26, Empty: s.undivided.shards == 0, Code: s.codeSplit},
		codec.Section{Number: 27, Empty: len(s.slotCensus) == 0, Code: s.slotCensus.Code},
		codec.Section{Number: 31, Empty: len(s.waits) == 0, Code: s.waits.Code},
		codec.Section{Number: 32, Empty: len(s.overloads) == 0, Code: s.overloads.Code},
		codec.Section{Number: 33, Empty: len(s.endedDownloads) == 0, Code: s.endedDownloads.Code},
		codec.Section{Number: 34, Empty: len(s.shortages.periods) == 0, Code: s.shortages.Code},
		codec.Section{Number: 57, Empty: len(s.listBudgets) == 0, Code: s.listBudgets.Code},
		codec.Section{Number: 58, Empty: !s.outbox.HasShelves(), Code: s.outbox.CodeShelves},
		codec.Section{Number: 63, Empty: s.peerlessMove == peerlessMove{}, Code: s.peerlessMove.Code},
	)
}

// codeSections codes the swarm's likewise.
func (sw *swarm) codeSections(c *codec.Coder) {
	codec.Sections(c,
		codec.Section{Number: 1, Empty: len(sw.forgotten) == 0, Code: sw.codeForgotten},
		codec.Section{Number: 12, Empty: !sw.hasCanaries, Code: sw.codeCanaries},
	)
}
