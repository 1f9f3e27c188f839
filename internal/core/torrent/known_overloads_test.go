package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A node that is past its budget sends this note even if it has refused only one peer, on another torrent.
func TestKnownBugARefusalOnOneTorrentExcusesTheWholeShard(t *testing.T) {
	r, faker := newRig(t, usualIntervalMs), seeder(1, 1)
	r.mustAnnounce(faker)
	fromMs := r.nowMs
	r.pass(usualIntervalMs / 2)
	r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, torrent.NoteOverload.Encode(&model.Period{FromMs: fromMs, ToMs: r.nowMs}), false)
	explained := r.claimUnbacked(t, faker, 8, 0)
	knownbug.ExpectUnsized(t, !slices.Contains(explained, true), "of the faker's held claims these are explained: %v", explained)
}
