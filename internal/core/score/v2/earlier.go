package v2

import (
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// Version 1 forgets a leecher in the window after it finishes, but its uploader may report much later.
// So from level 3 the window that converts that version's state is told what the recorded ones reported.

// earlierFreeMax bounds the free downloaders that a seal names for one window. A larger crowd
// is taken for real, as version 1 took one of thirteen.
const earlierFreeMax = 64

// EarlierFromMs returns the start of the recorded windows whose downloads could add
// to a window's backing, or zero. It needs only Policy and ScorerState.
func EarlierFromMs(in *evidence.Inputs) int64 {
	if !in.Policy.Has(model.Level3) || !isOfVersion1(in.ScorerState) {
		return 0
	}
	s, err := stateFromV1(in)
	if err != nil || len(s.history) == 0 || s.open.excuse == 0 && s.history.Since(0).Excuse == 0 {
		return 0 // Window reports an error
	}
	oldest := 0
	for oldest < len(s.history)-1 && s.history[oldest].Spare == 0 && s.history[oldest].Excuse == 0 {
		oldest++
	}
	// Unclaimed bytes are in the bucket of the window that closed their period.
	openedMs := s.history[oldest].FromMs - (openAgeMax+1)*max(in.Policy.WindowMs, in.Policy.IntervalMs)
	for oldest > 0 && s.history[oldest-1].ToMs > openedMs {
		oldest--
	}
	return s.history[oldest].FromMs
}

// SumEarlier returns the Inputs.Earlier for a torrent's recorded windows from a time on, oldest first.
// A window that is left out only makes it back less.
func SumEarlier(fromMs int64, windows iter.Seq[*evidence.Inputs]) *evidence.EarlierDownloads {
	var state downloads.State
	for in := range windows {
		if in.Window.FromMs >= fromMs {
			state.Record(in)
		}
	}
	earlier := &evidence.EarlierDownloads{FromMs: fromMs}
	var all, free int64
	for i := range state.Active {
		d := &state.Active[i]
		if all = model.Add(all, d.Backing); d.Free > 0 {
			earlier.Free, free = append(earlier.Free, evidence.FreeDownload{Member: d.Member, Bytes: d.Free}), model.Add(free, d.Free)
		}
	}
	if len(earlier.Free) > earlierFreeMax {
		earlier.Free, free = nil, 0
	}
	earlier.Unnamed = all - free
	return earlier
}

// unusedOf returns the earlier downloads that are left if all claims of their time have used them first.
// surplus is the open period's.
func (s *state) unusedOf(earlier *evidence.EarlierDownloads, surplus int64) lots.List {
	if earlier == nil {
		return nil
	}
	parts := []lots.Lot{lots.New(0, earlier.Unnamed, 0)}
	for _, d := range earlier.Free {
		parts = append(parts, lots.New(d.Member, 0, d.Bytes))
	}
	reported, since := lots.Sum(parts), s.history.Since(earlier.FromMs)
	unclaimed := model.Add(surplus, since.Spare)
	used := max(0, since.Received-unclaimed)
	for i := range s.closed {
		// Version 1 could pay an open period more than it left it on closing.
		used = model.Add(used, max(0, s.closed[i].drawn()-s.closed[i].received))
	}
	return reported.Share(min(unclaimed, reported.Bytes()-used))
}
