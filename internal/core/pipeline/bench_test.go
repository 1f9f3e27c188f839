package pipeline

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// busyShard is one of the twelve torrent shards of the load generator's usual mix, and a member shard.
type busyShard struct {
	community
	rows     summedArchive
	owed     []int64 // by swarm: what its leechers got, and nobody has claimed
	turn     int
	applying time.Duration
}

const busyPeers, busySwarms, busyMembers, busyWindowMs = 166_000, 12_500, 40_000, 15_000

// summedArchive keeps only a checksum of what it is given.
type summedArchive struct {
	fsm.MemoryArchive
	sum uint32
}

func (a *summedArchive) Put(key, value []byte) {
	a.sum = crc32.Update(crc32.Update(a.sum, crc32.IEEETable, key), crc32.IEEETable, value)
}

func newBusyShard(t testing.TB) *busyShard {
	s := &busyShard{community: community{TB: t, nowMs: model.DayMs, random: rand.New(rand.NewPCG(1, 2))}, owed: make([]int64, busySwarms)}
	policy, shard := model.DefaultPolicy(busyWindowMs, 2*busyWindowMs), communityLayout.TorrentGroups()[0]
	s.shards[0] = torrent.New(shard, communityLayout, policy, &s.rows)
	s.shards[1] = ledger.New(communityLayout.MemberGroups()[0], communityLayout, policy, &s.rows)
	s.courier = Courier{Caller: s, Shard: shard, Enqueues: true}
	zipf := func(n int, skew float64) int {
		low, high := math.Pow(0.5, 1-skew), math.Pow(float64(n)+0.5, 1-skew)
		return min(int(math.Pow(low+s.random.Float64()*(high-low), 1/(1-skew))-0.5), n-1)
	}
	for i := range busyPeers {
		swarm := zipf(busySwarms, 0.85)
		a := model.Announce{Member: model.MemberID(1 + zipf(busyMembers, 0.6)), InfoHash: model.InfoHash{byte(swarm), byte(swarm >> 8)}}
		a.PeerID, a.Left = model.PeerID{byte(i), byte(i >> 8), byte(i >> 16)}, int64(s.random.IntN(10)/9)<<36
		a.Terms.Size, a.Terms.UpPercent, a.Terms.DownPercent = 1<<36, 100, 100
		s.peers = append(s.peers, a)
	}
	return s
}

func (s *busyShard) Propose(group fsm.Group, command []byte) ([]byte, error) {
	defer func(began time.Time) { s.applying += time.Since(began) }(time.Now())
	return s.community.Propose(group, command)
}

// announce lets one window pass, in which half of the peers announce.
func (s *busyShard) announce() {
	const ticks = 15
	for range ticks {
		s.nowMs += busyWindowMs / ticks
		if _, err := torrent.Tick.Call(&s.community, s.courier.Shard, &torrent.TickRequest{Served: true}); err != nil {
			s.Fatal(err)
		}
		for range busyPeers / 2 / ticks {
			a := &s.peers[s.turn%busyPeers]
			s.shards[0].Apply(fsm.Stamp{AtMs: s.nowMs}, torrent.AppendAnnounce(nil, a), false)
			got, owed := min(a.Left, (1+s.random.Int64N(16))<<20), &s.owed[int(a.InfoHash[0])|int(a.InfoHash[1])<<8]
			a.Uploaded, a.Downloaded, a.Left, *owed = a.Uploaded+*owed, a.Downloaded+got, a.Left-got, got
			s.turn++
		}
	}
}

// BenchmarkFromClaimToVerdict times windows from their seal to their verdicts, with the usage that goes ahead. "ns/announce" counts
// each command three times, as a cluster applies it. With the same -benchtime Nx, builds with equal results log equal checksums.
func BenchmarkFromClaimToVerdict(b *testing.B) {
	s := newBusyShard(b)
	for range 12 {
		s.announce()
		s.finalizeWith(s)
	}
	s.applying = 0
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		s.announce()
		b.StartTimer()
		s.finalizeWith(s)
	}
	announces := float64(b.N * busyPeers / 2)
	b.ReportMetric(float64(b.Elapsed()+2*s.applying)/announces, "ns/announce")
	b.ReportMetric(float64(b.Elapsed()-s.applying)/announces, "leader-ns/announce")
	b.Logf("checksums of the rows and the states: %08x %08x", s.rows.sum, crc32.ChecksumIEEE(s.stored()))
}
