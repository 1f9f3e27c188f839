package torrent_test

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// crowd is a population whose swarm sizes follow Zipf. One peer in ten is an
// active leecher, and the rest are idle seeders.
type crowd struct {
	torrents []int32
	uploaded []int64
	template model.Announce
	restarts int
	command  []byte
}

func newCrowd(peers, torrents int) *crowd {
	c := &crowd{torrents: make([]int32, peers), uploaded: make([]int64, peers), template: *seeder(0, 1)}
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 5)), 1.01, 100, uint64(torrents-1))
	for i := range c.torrents {
		c.torrents[i] = int32(zipf.Uint64())
		if i < torrents {
			c.torrents[i] = int32(i)
		}
	}
	return c
}

func (c *crowd) next(peer int, event model.Event) []byte {
	a, member := c.template, 1+peer%400_000
	a.InfoHash, a.Member, a.Addr = hashOf(int(c.torrents[peer])), model.MemberID(member), addrOf(member)
	a.PeerID, a.Key, a.Event = model.PeerID(hashOf(c.restarts<<32+peer)), uint64(2*peer+1), event
	if peer%10 == 0 {
		a.Uploaded, a.Downloaded, a.Left = c.uploaded[peer], c.uploaded[peer], 1<<40-c.uploaded[peer]
		c.uploaded[peer] += 1<<20 + int64(peer)
	}
	c.command = torrent.AppendAnnounce(c.command[:0], &a)
	return c.command
}

func (c *crowd) load(r *rig) {
	for peer := range c.torrents {
		r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, c.next(peer, model.EventStarted), false)
	}
}

func heapBytes() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkAnnounce holds a node's 2 million peers in one shard, so that the
// processor's caches are as cold as in a node.
func BenchmarkAnnounce(b *testing.B) {
	const peers = 2_000_000
	r, c := newRig(b, 1800_000), newCrowd(peers, 150_000)
	before := heapBytes()
	c.load(r)
	loaded := heapBytes() - before
	for name, wantReply := range map[string]bool{"leader": true, "follower": false} {
		b.Run(name, func(b *testing.B) {
			random := rand.New(rand.NewPCG(2, 5))
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, c.next(random.IntN(peers), model.EventNone), wantReply)
				if i%20_000 == 0 {
					r.nowMs += 1000
					r.deliver()
				}
			}
			b.ReportMetric(loaded/peers, "heap-B/peer")
		})
	}
}

// BenchmarkCollection times a garbage collection beside a node's peers. Run it with -cpu 1.
func BenchmarkCollection(b *testing.B) {
	r := newRig(b, 1800_000)
	newCrowd(2_000_000, 150_000).load(r)
	r.deliver()
	heap := heapBytes()
	for b.Loop() {
		runtime.GC()
	}
	b.ReportMetric(heap/(1<<20), "heap-MiB")
}

// longestPiece returns the longest that a snapshot holds up the shard.
func longestPiece(shard *torrent.Shard) (longest time.Duration) {
	began := time.Now()
	for range shard.LazySnapshot() {
		now := time.Now()
		longest, began = max(longest, now.Sub(began)), now
	}
	return longest
}

// BenchmarkSnapshot uses one of twelve shards.
func BenchmarkSnapshot(b *testing.B) {
	const peers = 2_000_000 / 12
	r := newRig(b, 1800_000)
	newCrowd(peers, 150_000/12).load(r)
	snapshot := r.shard.Snapshot(nil)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			snapshot = r.shard.Snapshot(snapshot[:0])
		}
		b.ReportMetric(float64(len(snapshot))/peers, "B/peer")
	})
	b.Run("lazy snapshot", func(b *testing.B) {
		var longest time.Duration
		for b.Loop() {
			longest = max(longest, longestPiece(r.shard))
		}
		b.ReportMetric(longest.Seconds()*1000, "stall-ms")
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			if err := r.shard.Restore(snapshot); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("survey", func(b *testing.B) {
		request := torrent.CandidatesRequest{Limit: 16}
		for member := range model.MemberID(512) {
			request.Members = append(request.Members, 1+100*member)
		}
		for b.Loop() {
			call(r, torrent.Survey, torrent.SurveyRequest{Draw: 32})
			call(r, torrent.FindCandidates, request)
		}
	})
}

// BenchmarkStorm reports the longest that each step of finalizing holds up a
// shard in which 60,000 peers announce to one torrent every half minute.
func BenchmarkStorm(b *testing.B) {
	const peers, intervalMs = 60_000, 1800_000
	longest := map[string]time.Duration{}
	for b.Loop() {
		r := newRig(b, intervalMs)
		timed := func(name string, step func()) {
			start := time.Now()
			step()
			longest[name] = max(longest[name], time.Since(start))
		}
		for round := int64(0); !r.pass(30_000).Due; round++ {
			for member := 1; member <= peers; member++ {
				a := seeder(1, member)
				a.Left = 1 << 40
				if round > 0 {
					a.Event, a.Uploaded, a.Downloaded, a.Left = model.EventNone, round<<22, round<<22, a.Left-round<<22
				}
				timed("announce", func() { r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, torrent.AppendAnnounce(nil, a), false) })
			}
			r.deliver()
		}
		snapshot := r.shard.Snapshot(nil)
		timed("snapshot", func() { r.shard.Snapshot(snapshot[:0]) })
		longest["lazy snapshot"] = max(longest["lazy snapshot"], longestPiece(r.shard))
		timed("due", func() { r.shard.BeginQuery(torrent.Due.Encode(&codec.Empty{})) })
		due := call(r, torrent.Due, codec.Empty{})[0]
		timed("seal", func() { call(r, torrent.Seal, torrent.SealRequest{Windows: []window.ID{due.ID}}) })
		timed("sealed", func() { r.shard.BeginQuery(torrent.Sealed.Encode(&torrent.SealedRequest{})) })
		in := &call(r, torrent.Sealed, torrent.SealedRequest{})[0]
		for _, chunk := range window.Chunks(in, findingsOf(in)) {
			timed("accept", func() { call(r, torrent.Accept, torrent.Chunks{chunk}) })
		}
	}
	for name, took := range longest {
		b.ReportMetric(took.Seconds()*1000, name+"-ms")
	}
}

// BenchmarkHotTorrent has 200,000 leechers announce to one torrent, and reports what an
// announce costs the leader and the longest that any one step holds up the shard.
func BenchmarkHotTorrent(b *testing.B) {
	const peers, intervalMs = 200_000, 15_000
	for name, plain := range map[string]bool{"neighbours": false, "plain": true} {
		b.Run(name, func(b *testing.B) {
			r, random := newRig(b, intervalMs), rand.New(rand.NewPCG(3, 5))
			r.shard.AssumePlainLists(plain)
			longest, moved := map[string]time.Duration{}, make([]int64, peers+1)
			var announcing time.Duration
			var command []byte
			a := seeder(1, 1)
			for i := 0; b.Loop(); i++ {
				member := 1 + i
				a.Event = model.EventStarted
				if i >= peers {
					member, a.Event = 1+random.IntN(peers), model.EventNone
					moved[member] += 1 << 20
				}
				a.Member, a.PeerID, a.Addr = model.MemberID(member), model.PeerID(hashOf(member)), addrOf(member)
				a.Uploaded, a.Downloaded, a.Left = moved[member], moved[member], terms.Size-moved[member]
				command = torrent.AppendAnnounce(command[:0], a)
				announcing += timeStep(longest, "announce", func() { r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, command, true) })
				if i%50_000 == 0 {
					timeUpkeep(r, longest, 1000)
				}
			}
			b.ReportMetric(float64(announcing)/float64(b.N), "ns/op")
			for name, took := range longest {
				b.ReportMetric(took.Seconds()*1000, name+"-ms")
			}
		})
	}
}

func timeStep(longest map[string]time.Duration, name string, step func()) time.Duration {
	start := time.Now()
	step()
	took := time.Since(start)
	longest[name] = max(longest[name], took)
	return took
}

// timeUpkeep lets time pass, and does what the pipeline would but for the scoring.
func timeUpkeep(r *rig, longest map[string]time.Duration, ms int64) {
	apply := func(name string, command []byte) {
		timeStep(longest, name, func() { r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, command, true) })
	}
	var work torrent.Work
	timeStep(longest, "tick", func() { work = r.pass(ms) })
	apply("cut", torrent.Cut.Encode(&r.cursors))
	r.deliver()
	if !work.Due {
		return
	}
	timeStep(longest, "due", func() { r.shard.BeginQuery(torrent.Due.Encode(&codec.Empty{})) })
	due := call(r, torrent.Due, codec.Empty{})[0]
	request := torrent.SealRequest{Windows: []window.ID{due.ID}}
	for _, member := range due.Members {
		request.Priors = append(request.Priors, evidence.Prior{Version: 2, Member: member})
	}
	apply("seal", torrent.Seal.Encode(&request))
	in := &call(r, torrent.Sealed, torrent.SealedRequest{})[0]
	longest["lazy snapshot"] = max(longest["lazy snapshot"], longestPiece(r.shard))
	for _, chunk := range window.Chunks(in, findingsOf(in)) {
		apply("accept", torrent.Accept.Encode(&torrent.Chunks{chunk}))
	}
}

// BenchmarkAgedShard uses one of twelve shards whose clients have each restarted four times.
func BenchmarkAgedShard(b *testing.B) {
	const peers = 2_000_000 / 12
	r, c := newRig(b, 1800_000), newCrowd(peers, 150_000/12)
	for restart := range 5 {
		c.restarts = restart
		c.load(r)
	}
	r.deliver()
	snapshot := r.shard.Snapshot(nil)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			snapshot = r.shard.Snapshot(snapshot[:0])
		}
		b.ReportMetric(float64(len(snapshot))/(1<<20), "MiB")
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			if err := r.shard.Restore(snapshot); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkNewPeerIDs has one member, who is past its quota of records, flood one torrent.
func BenchmarkNewPeerIDs(b *testing.B) {
	const before = torrent.SpareRecordsMax + 20_000
	for _, flood := range []struct {
		name string
		nth  func(a *model.Announce, i int)
	}{
		{"one endpoint", func(*model.Announce, int) {}},
		{"new endpoints", func(a *model.Announce, i int) { a.Addr = addrOf(i) }},
		{"aliases", func(a *model.Announce, i int) { a.Event, a.Uploaded = model.EventNone, int64(i) }},
		{"old ids again", func(a *model.Announce, i int) {
			a.PeerID, a.Uploaded = model.PeerID(hashOf(i%before)), int64(i/before)
		}},
		{"one id and new keys", func(a *model.Announce, i int) { a.PeerID, a.Key = model.PeerID{}, uint64(i) }},
	} {
		b.Run(flood.name, func(b *testing.B) {
			r, a := newRig(b, usualIntervalMs), seeder(1, 1)
			var command []byte
			announce := func(i int) {
				a.PeerID = model.PeerID(hashOf(i))
				flood.nth(a, i)
				command = torrent.AppendAnnounce(command[:0], a)
				r.shard.Apply(fsm.Stamp{AtMs: r.nowMs + int64(i)}, command, true)
			}
			for i := range before {
				announce(i)
			}
			for i := before; b.Loop(); i++ {
				announce(i)
			}
		})
	}
}
