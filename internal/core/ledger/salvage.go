package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Policy returns the policy in force.
func (s *Shard) Policy() model.Policy { return *s.policy() }

// Cursor returns the Seq of the last batch that was taken from a torrent shard.
func (s *Shard) Cursor(source fsm.Group) uint64 { return s.cursors[source] }

// SetCursor is for an offline backup, and works outside the log. No replica calls it.
func (s *Shard) SetCursor(source fsm.Group, seq uint64) { s.cursors[source] = seq }
