package torrent_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAPreviewOfAnyCommandsChangesNothing(t *testing.T) {
	r := newRig(t, shortIntervalMs)
	bustle(r, 1, 500)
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
	if previewOf(7) == previewOf(8) {
		t.Fatal("it read the same for a peer as for a stranger")
	}
}

// BenchmarkPreview is BenchmarkAnnounce's follower, with and without previews.
func BenchmarkPreview(b *testing.B) {
	const peers = 2_000_000
	r, c, random := newRig(b, 1800_000), newCrowd(peers, 150_000), rand.New(rand.NewPCG(2, 5))
	c.load(r)
	for name, shown := range map[string]int{"with": fsm.PreviewMax, "without": 0} {
		b.Run(name, func(b *testing.B) {
			commands := make([][]byte, fsm.PreviewMax)
			for n := 0; b.Loop(); n++ {
				if n%len(commands) == 0 {
					for i := range commands {
						commands[i] = append(commands[i][:0], c.next(random.IntN(peers), model.EventNone)...)
					}
					r.shard.Preview(commands[:shown])
				}
				r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, commands[n%len(commands)], false)
				if n%20_000 == 0 {
					r.nowMs += 1000
					r.deliver()
				}
			}
		})
	}
}
