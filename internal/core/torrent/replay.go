package torrent

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Replay scores a shard's recorded windows again, in the caller's own time.
func Replay(caller machine.Caller, shard machine.Group, request RecordedRequest) iter.Seq2[*window.Replayed, error] {
	return window.Replay(request, func(r *RecordedRequest) (RecordedPage, error) { return Recorded.Call(caller, shard, r) })
}
