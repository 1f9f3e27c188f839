package fsm

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// recentIDsMax is ample, since a repeat comes within seconds. Older ids are forgotten.
const recentIDsMax = 8192

// RecentIDs makes commands idempotent that would otherwise not be. Each carries a
// random id, which stays the same when it is sent again.
type RecentIDs []uint64

// Code implements codec.Value.
func (r *RecentIDs) Code(c *codec.Coder) { codec.SliceOf(c, (*[]uint64)(r), codec.Uint[uint64]) }

// Has reports whether the command with this id has been applied.
func (r *RecentIDs) Has(id uint64) bool { return slices.Contains(*r, id) }

// Add notes that a command has been applied.
func (r *RecentIDs) Add(id uint64) { *r = append((*r)[max(0, len(*r)+1-recentIDsMax):], id) }
