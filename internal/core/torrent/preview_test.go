package torrent_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAPreviewOfAnyCommandsChangesNothing(t *testing.T) {
	r := newRig(t, shortIntervalMs)
	bustle(r, 1, 500)
	checkPreviewsChangeNothing(t, r)
	checkPreviewsChangeNothing(t, newStorm(newRig(t, stormIntervalMs)).rig)
}

func checkPreviewsChangeNothing(t *testing.T, r *rig) {
	t.Helper()
	before := r.shard.Snapshot(nil)
	var commands [][]byte
	for member := range 30 {
		whole := torrent.AppendAnnounce(nil, seeder(member%5, member)) // known and unknown, in both ways
		for end := range len(whole) + 1 {
			commands = append(commands, whole[:end])
		}
		commands = append(commands, torrent.Tick.Encode(&torrent.TickRequest{}))
	}
	for shown := range slices.Chunk(commands, fsm.PreviewMax) {
		r.shard.Preview(shown)
	}
	if !bytes.Equal(before, r.shard.Snapshot(nil)) {
		t.Fatal("a preview changed the shard")
	}
}

// A preview that misread its commands would break nothing, and only cost time.
func TestAPreviewReachesThePeersRecord(t *testing.T) {
	r := newRig(t, shortIntervalMs)
	r.mustAnnounce(seeder(1, 7))
	previewOf := func(member int) int64 {
		return r.shard.Preview([][]byte{torrent.AppendAnnounce(nil, seeder(1, member))})
	}
	if previewOf(7) == r.shard.Preview([][]byte{torrent.AppendAnnounce(nil, seeder(2, 7))}) {
		t.Fatal("it read the same for a packed swarm as for none")
	}
	for member := 9; member < 25; member++ {
		r.mustAnnounce(seeder(1, member)) // too many to be packed
	}
	if previewOf(7) == previewOf(8) {
		t.Fatal("it read the same for a peer as for a stranger")
	}
}
