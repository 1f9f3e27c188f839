package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// ReadMarks returns the cursor at which each member shard has all that this shard has counted so far.
var ReadMarks = fsm.Query(125, func(s *Shard, _ *codec.Empty) (outbox.Seqs, error) { return s.outbox.Marks(), nil })
