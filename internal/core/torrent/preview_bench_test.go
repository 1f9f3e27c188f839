package torrent_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// BenchmarkPreview applies every other batch of announces with a preview, so that both
// figures share the machine's noise. They are medians.
func BenchmarkPreview(b *testing.B) {
	b.Run("spread", func(b *testing.B) {
		const peers = 2_000_000
		r, c := newRig(b, 1800_000), newCrowd(peers, 150_000)
		c.load(r)
		timePreviews(b, r, peers, func(peer int) []byte { return c.next(peer, model.EventNone) })
	})
	b.Run("storm", func(b *testing.B) {
		const peers = 200_000
		r, a, moved := newRig(b, 30_000), seeder(1, 1), make([]int64, peers)
		var command []byte
		next := func(peer int) []byte {
			a.Member, a.PeerID, a.Addr = model.MemberID(1+peer), model.PeerID(hashOf(peer)), addrOf(1+peer)
			a.Uploaded, a.Downloaded, a.Left = moved[peer], moved[peer], terms.Size-moved[peer]
			moved[peer] += 1 << 20
			command = torrent.AppendAnnounce(command[:0], a)
			return command
		}
		for peer := range peers {
			r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, next(peer), false)
		}
		timePreviews(b, r, peers, next)
	})
}

func timePreviews(b *testing.B, r *rig, peers int, next func(peer int) []byte) {
	b.Helper()
	random, batch := rand.New(rand.NewPCG(2, 5)), make([][]byte, fsm.PreviewMax)
	var took [2][]time.Duration
	for round := 0; b.Loop(); round++ {
		for i := range batch {
			batch[i] = append(batch[i][:0], next(random.IntN(peers))...)
		}
		began := time.Now()
		if round%2 == 1 {
			r.shard.Preview(batch)
		}
		for _, command := range batch {
			r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, command, true)
		}
		took[round%2] = append(took[round%2], time.Since(began))
		if round%2000 == 0 {
			r.nowMs += 1000
			r.deliver()
		}
	}
	for i, unit := range []string{"ns/announce", "ns/previewed"} {
		slices.Sort(took[i])
		if n := len(took[i]); n > 0 {
			b.ReportMetric(float64(took[i][n/2])/float64(len(batch)), unit)
		}
	}
}
