package window

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Gather returns the history of a restored shard that takes its torrents' windows from others. KeepRow then copies them.
func Gather(sources []*History, owns func(model.InfoHash) bool) (h History) {
	begun := false
	for _, source := range sources {
		if source.Finalized == 0 {
			continue
		}
		if !begun {
			begun, h.firstDay = true, source.firstDay
		}
		h.firstDay, h.lastDay = min(h.firstDay, source.firstDay), max(h.lastDay, source.lastDay)
		h.keptFromDay = max(h.keptFromDay, dayOf(source.KeptFromMs()))
	}
	h.keptFromDay = max(h.keptFromDay, h.firstDay)
	for _, source := range sources {
		h.Keep(slices.DeleteFunc(slices.Clone(source.pinned), func(id ID) bool { return !owns(id.InfoHash) }))
	}
	return h
}

// KeepRow copies a window of a source's archive if its torrent is this shard's.
func (h *History) KeepRow(key, value []byte, owns func(model.InfoHash) bool, into fsm.Archive) {
	if owns(model.InfoHash(key[len(dayKey(0)):])) {
		into.Put(key, value)
		h.Finalized++
	}
}
