package torrent_test

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// BenchmarkLargestSite holds one of twelve shards of 25 million idle seeders on 5 million torrents.
func BenchmarkLargestSite(b *testing.B) {
	const peers, members = 25_000_000 / 12, 50_000
	r, commands := newRig(b, 1800_000), make([][]byte, fsm.PreviewMax)
	announce := func(peerOf func(i int) int, event model.Event) {
		for i := range commands {
			peer := peerOf(i)
			a := seeder(int(model.Mix(uint64(peer))%(peers/5)), 1+peer%members)
			a.Event = event
			commands[i] = torrent.AppendAnnounce(commands[i][:0], a)
		}
		r.shard.Preview(commands)
		for _, command := range commands {
			r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, command, false)
		}
	}
	empty := heapBytes()
	for _, event := range []model.Event{model.EventStarted, model.EventNone} {
		for first := 0; first < peers; first += len(commands) {
			announce(func(i int) int { return first + i }, event)
		}
		r.deliver()
		r.pass(1800_000)
	}
	loaded, random, snapshot := heapBytes()-empty, rand.New(rand.NewPCG(2, 5)), r.shard.Snapshot(nil)
	timed := func(name string, step func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step()
			}
			b.ReportMetric(loaded/peers, "heap-B/peer")
		})
	}
	timed("collection", runtime.GC)
	timed("page of a member", func() {
		call(r, torrent.ListPeers, torrent.PeerPageRequest{PeerListing: torrent.PeerListing{Member: 7}, Limit: 100})
	})
	timed("snapshot", func() { longestPiece(r.shard) })
	timed("restore", func() {
		if err := r.shard.Restore(snapshot); err != nil {
			b.Fatal(err)
		}
	})
	timed("32 announces", func() { announce(func(int) int { return random.IntN(peers) }, model.EventNone) })
}
