package window

import "github.com/lanternhold/lanternhold/internal/core/model"

// KeptFromMs returns the start of the oldest windows that retention has not deleted, or zero if it has deleted none.
func (h *History) KeptFromMs() int64 {
	if h.keptFromDay == h.firstDay {
		return 0
	}
	return h.keptFromDay * model.DayMs
}

// LastKey returns the archive's key of a torrent's last window, if that is finalized and starts at or after fromMs.
func (q *windowQueue) LastKey(hash model.InfoHash, fromMs int64, policy *model.Policy) (key []byte, ok bool) {
	startMs := q.lastEndMs - policy.WindowMs
	return ID{hash, startMs}.key(), q.sealed == nil && q.lastEndMs > 0 && startMs >= fromMs
}
