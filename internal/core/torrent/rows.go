package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// rowKinds has all that a torrent shard may put in its archive.
var rowKinds = fsm.RowKinds[*Part]{
	window.RowPrefix: {
		AtSplit:   "A window stays with the parent, and readers ask each shard of the torrent's lineage.",
		AtErasure: "It stays, since it has no address, peer id or passkey.",
		Divide:    (*Part).keepWindow,
	},
	outbox.SpillPrefix: {
		AtSplit:   "A batch stays with the parent's outbox, which delivers it.",
		AtErasure: "It stays until a week or two after its delivery. From feature level 7 it has no address.",
		Divide:    (*Part).keepSpilled,
	},
	seededPrefix: {
		AtSplit:   "Seeding time stays with the parent, and EarlierSeededMs asks each shard of the torrent's lineage.",
		AtErasure: "It names no member. A deletion removes it from the torrent's own shard, and voids it in the earlier ones.",
		Divide:    (*Part).keepSeeding,
	},
}
