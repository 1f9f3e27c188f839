package ledger

import "github.com/lanternhold/lanternhold/internal/core/fsm"

// Cursor returns the Seq of the last batch that was taken from a torrent shard.
func (s *Shard) Cursor(source fsm.Group) uint64 { return s.cursors[source] }

// SetCursor is for an offline backup, and works outside the log. No replica calls it.
func (s *Shard) SetCursor(source fsm.Group, seq uint64) { s.cursors[source] = seq }
