package torrent_test

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

var largestPeers = flag.Int("largest-peers", 25_000_000/12, "the peers of BenchmarkLargestSite")

// idleAnnounce returns the announce of a qBittorrent that has uploaded nothing.
func idleAnnounce(peer, torrents, members int, event model.Event, echo *model.Receipt) *model.Announce {
	drawn := model.Mix(uint64(peer))
	a := seeder(int(drawn%uint64(torrents)), 1+peer%members)
	a.Event, a.Echo, a.PeerID = event, *echo, model.PeerID([]byte("-qB5040-............"))
	for i := range 12 {
		a.PeerID[8+i] = '0' + byte(drawn>>(5*i)%64)
	}
	return a
}

// BenchmarkLargestSite holds one of twelve shards of 25 million idle seeders on 5 million torrents.
func BenchmarkLargestSite(b *testing.B) {
	peers, members := *largestPeers, 50_000
	r, commands := newRig(b, 1800_000), make([][]byte, fsm.PreviewMax)
	echoes, chosen := make([]model.Receipt, peers), make([]int, len(commands))
	var reply model.AnnounceReply
	announce := func(peerOf func(i int) int, event model.Event) {
		for i := range commands {
			chosen[i] = peerOf(i)
			commands[i] = torrent.AppendAnnounce(commands[i][:0], idleAnnounce(chosen[i], peers/5, members, event, &echoes[chosen[i]]))
		}
		r.shard.Preview(commands)
		for i, command := range commands {
			if err := torrent.DecodeAnnounceReply(r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, command, true), &reply); err != nil {
				b.Fatal(err)
			}
			echoes[chosen[i]] = reply.Receipt
		}
		r.nowMs++
	}
	empty := heapBytes()
	for _, event := range []model.Event{model.EventStarted, model.EventNone, model.EventNone} {
		for first := 0; first < peers; first += len(commands) {
			announce(func(i int) int { return (first + i) % peers }, event)
		}
		r.deliver()
		r.pass(1800_000)
	}
	r.endpoints = nil
	loaded, random, snapshot := heapBytes()-empty, rand.New(rand.NewPCG(2, 5)), r.shard.Snapshot(nil)
	timed := func(name string, step func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step()
			}
			b.ReportMetric(loaded/float64(peers), "heap-B/peer")
			b.ReportMetric(float64(len(snapshot))/float64(peers), "snapshot-B/peer")
		})
	}
	timed("collection", runtime.GC)
	timed("page of a member", func() {
		call(r, torrent.ListPeers, torrent.PeerPageRequest{PeerListing: torrent.PeerListing{Member: 7}, Limit: 100})
	})
	timed("snapshot", func() { longestPiece(r.shard) })
	restore := func() {
		if err := r.shard.Restore(snapshot); err != nil {
			b.Fatal(err)
		}
	}
	timed("restore", restore)
	b.Run("sweep", func(b *testing.B) {
		sweep := torrent.Tick.Encode(&torrent.TickRequest{Served: true})
		for b.Loop() {
			r.shard.Apply(fsm.Stamp{AtMs: r.nowMs + window.SweepEveryMs(&r.policy)}, sweep, false)
			b.StopTimer()
			restore()
			b.StartTimer()
		}
	})
	timed("32 announces", func() { announce(func(int) int { return random.IntN(peers) }, model.EventNone) })
}
