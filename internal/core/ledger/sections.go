package ledger

import "github.com/lanternhold/lanternhold/internal/core/codec"

// codeSections codes the shard's fields from feature level 4 on.
func (s *state) codeSections(c *codec.Coder) {
	codec.Sections(c,
		codec.Section{Number: 20, Empty: len(s.concerns) == 0, Code: s.concerns.Code},
		codec.Section{Number: 21, Empty: len(s.unbans) == 0, Code: s.unbans.Code},
		codec.Section{Number: 30, Empty: s.pairs == pairTable{}, Code: s.pairs.Code},
		codec.Section{Number: 31, Empty: s.free.empty(), Code: func(c *codec.Coder) { s.free.code(c, s.pause) }},
		codec.Section{Number: 32, Empty: len(s.ahead.pairs) == 0, Code: s.ahead.Code},
		codec.Section{Number: 33, Empty: s.dividedFrom == 0, Code: func(c *codec.Coder) { codec.Int(c, &s.dividedFrom) }},
		codec.Section{Number: 50, Empty: !s.draws.begun(), Code: s.draws.Code},
		codec.Section{Number: 60, Empty: s.aheadWait.sinceMs == 0, Code: s.aheadWait.Code},
		codec.Section{Number: 65, Empty: s.inbox.pages == 0 && len(s.inbox.waiting) == 0, Code: func(c *codec.Coder) { s.inbox.code(c, s.pause) }},
		codec.Section{Number: 66, Empty: len(s.draws.missed) == 0, Code: s.draws.missed.Code},
		codec.Section{Number: 67, Empty: len(s.unfinished) == 0, Code: s.unfinished.Code},
		codec.Section{Number: 68, Empty: s.billsAfterMs == 0, Code: func(c *codec.Coder) { codec.Int(c, &s.billsAfterMs) }},
		codec.Section{Number: 75, Empty: len(s.unended) == 0, Code: s.unended.Code},
		codec.Section{Number: 85, Empty: len(s.endedCases) == 0, Code: s.endedCases.Code},
		codec.Section{Number: 110, Empty: len(s.repricings.standing) == 0, Code: s.repricings.Code},
		codec.Section{Number: 111, Empty: len(s.inbox.putOff.waiting) == 0, Code: s.inbox.putOff.Code},
		codec.Section{Number: 112, Empty: s.oldHolds.next == 0 && !s.oldHolds.done && len(s.oldHolds.byMember) == 0, Code: s.oldHolds.Code},
		codec.Section{Number: 130, Empty: len(s.heldLately) == 0, Code: s.heldLately.Code},
		codec.Section{Number: 131, Empty: len(s.releases) == 0, Code: s.releases.Code},
		codec.Section{Number: 172, Empty: !s.pairs.undated, Code: func(c *codec.Coder) { codec.Bool(c, &s.pairs.undated) }},
		codec.Section{Number: 173, Empty: s.inbox.rows.written == 0, Code: s.inbox.codeStored},
		codec.Section{Number: 174, Empty: len(s.beforeRestore.marks) == 0, Code: s.beforeRestore.Code},
	)
}
