package torrent

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Replay scores a shard's recorded windows again, in the caller's own time.
func Replay(caller fsm.Caller, shard fsm.Group, request RecordedRequest) iter.Seq2[*window.Replayed, error] {
	return window.Replay(request, func(r *RecordedRequest) (RecordedPage, error) { return Recorded.Call(caller, shard, r) })
}
