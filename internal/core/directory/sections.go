package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// codeSections codes the directory's fields from feature level 4 on.
func (s *state) codeSections(c *codec.Coder) {
	codec.Sections(c,
		codec.Section{Number: 10, Code: s.access.firstOfLevel4.Code},
		codec.Section{Number: 11, Empty: s.access.horizon == 0, Code: s.access.horizon.Code},
		codec.Section{Number: 20, Empty: s.bans.last == 0, Code: s.bans.Code},
		codec.Section{Number: 26, Empty: s.slotEpochs.current == 0, Code: s.slotEpochs.Code},
		codec.Section{Number: 40, Code: func(c *codec.Coder) { codec.Uint(c, &s.log.outcomes.archived) }},
		codec.Section{Number: 49, Code: func(c *codec.Coder) { codec.Int(c, &s.settings.RestoredToMs) }},
		codec.Section{Number: 50, Empty: len(s.revivals) == 0, Code: s.revivals.Code},
		codec.Section{Number: 60, Empty: len(s.imports.tickets) == 0, Code: s.imports.Code},
		codec.Section{Number: 61, Empty: !s.settings.UpFromBackup && !s.settings.DownFromBackup && !s.settings.AfterRestore, Code: func(c *codec.Coder) {
			codec.Flags(c, &s.settings.UpFromBackup, &s.settings.DownFromBackup, &s.settings.AfterRestore)
		}},
		codec.Section{Number: 62, Empty: s.settings.repeated == model.Period{}, Code: s.settings.repeated.Code},
		codec.Section{Number: 63, Empty: s.spent.sweptAtMs == 0 && len(s.spent.atMs) == 0, Code: s.spent.Code},
		codec.Section{Number: 70, Empty: s.log.edits.last == 0, Code: s.log.edits.Code},
		codec.Section{Number: 71, Empty: len(s.webhooks.byName) == 0, Code: s.webhooks.Code},
		s.expiries(72),
		codec.Section{Number: 73, Empty: s.log.editsFromMs == 0, Code: func(c *codec.Coder) { codec.Int(c, &s.log.editsFromMs) }},
		codec.Section{Number: 74, Empty: s.log.writer == 0, Code: s.log.writer.Code},
		codec.Section{Number: 75, Empty: len(s.webhooks.deferred) == 0, Code: s.webhooks.deferred.Code},
		codec.Section{Number: 76, Empty: len(s.ports) == 0, Code: s.ports.Code},
		codec.Section{Number: 87, Empty: s.unreadPaddingRows == 0, Code: func(c *codec.Coder) { codec.Int(c, &s.unreadPaddingRows) }},
		controlsOf(90, s.hosts),
		codec.Section{Number: 110, Empty: s.revisions == priceRevisions{}, Code: s.revisions.Code},
		codec.Section{Number: 130, Empty: s.wording == Wording{}, Code: s.wording.Code},
		codec.Section{Number: 131, Empty: s.casework.empty(), Code: s.casework.Code},
		codec.Section{Number: 140, Empty: s.lineage == 0, Code: s.lineage.Code},
		codec.Section{Number: 141, Empty: s.parent == 0, Code: func(c *codec.Coder) { codec.Uint(c, &s.parent) }},
	)
}
