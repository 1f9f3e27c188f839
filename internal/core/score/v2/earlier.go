package v2

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// Version 1 forgets a leecher in the window after it finishes, but its uploader may report much later.
// So from level 3 the window that converts that version's state is told what the recorded ones reported.

// earlierNamedMax bounds the downloaders that a seal names for one window. The rest of a crowd
// is taken for real, as version 1 took one of thirteen.
const earlierNamedMax = 64

// Converts reports whether a window's ScorerState is of version 1.
func Converts(in *evidence.Inputs) bool { return isOfVersion1(in.ScorerState) }

// EarlierFromMs returns the start of the recorded windows whose downloads could be
// part of a window's backing, or zero. It needs only Policy and ScorerState.
func EarlierFromMs(in *evidence.Inputs) int64 {
	if !in.Policy.Follows(model.NamedBacking) || !isOfVersion1(in.ScorerState) {
		return 0
	}
	s, err := stateFromV1(in)
	if err != nil || len(s.history) == 0 || s.open.received <= 0 && s.open.excuse == 0 && s.history.Since(0).Spare == 0 && s.history.Since(0).Excuse == 0 {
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
	slices.SortStableFunc(state.Active, func(a, b downloads.Downloader) int { return cmp.Compare(b.ToMs, a.ToMs) })
	for i := range state.Active {
		if d := &state.Active[i]; d.Backing > 0 && len(earlier.Named) < earlierNamedMax {
			earlier.Named = append(earlier.Named, evidence.EarlierDownload{Member: d.Member, Charged: d.Backing - d.Free, Free: d.Free})
		} else {
			earlier.Unnamed = model.Add(earlier.Unnamed, d.Backing)
		}
	}
	return earlier
}

// unusedOf returns the earlier downloads that are left if all claims of their time have used the oldest first, and how many
// more of the bytes that the state alone keeps may have been reported. surplus is the open period's.
func (s *state) unusedOf(earlier *evidence.EarlierDownloads, surplus, kept int64) (unused lots.List, more int64) {
	if earlier == nil {
		return nil, kept
	}
	var newest []lots.Lot
	for _, d := range earlier.Named {
		newest = append(newest, lots.New(d.Member, d.Charged, d.Free))
	}
	newest = append(newest, lots.New(0, earlier.Unnamed, 0))
	reported, since := lots.List(newest).Bytes(), s.history.Since(earlier.FromMs)
	unclaimed := model.Add(surplus, since.Spare)
	used := max(0, since.Received-unclaimed)
	for i := range s.closed {
		// Version 1 could pay an open period more than it left it on closing.
		used = model.Add(used, max(0, s.closed[i].drawn()-s.closed[i].received))
	}
	var parts []lots.Lot
	left, more := min(unclaimed, reported-used), min(kept, reported)
	for _, lot := range newest {
		lot, _ = lot.Split(left)
		// No audit can have asked the leechers whose transfers span the switch, so their free bytes pass for charged.
		spanning, rest := lot.Split(more)
		parts = append(parts, rest, lots.New(lot.Member, spanning.Bytes(), 0))
		left, more = left-lot.Bytes(), more-spanning.Bytes()
	}
	return lots.Sum(parts), more
}
