package torrent_test

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// traffic is clients that bring back their tracker ids, as stock ones do. One in ten is a leecher.
type traffic struct {
	name string
	// client begins every peer id.
	client          string
	peers, torrents int
	// busyPercent of the seeders' announces report an upload.
	busyPercent int
	// roundMs is how long it takes for each peer to announce once.
	roundMs int64
}

type echoer struct {
	torrent              int32
	uploaded, downloaded int64
	echo                 model.Receipt
	stopped              bool
}

// replicas applies one log to a leader and a follower, in entries as a node does.
type replicas struct {
	traffic
	leader, follower *rig
	echoers          []echoer
	random           *rand.Rand
	commands         [fsm.PreviewMax][]byte
	replies          [fsm.PreviewMax][]byte
	announces, long  int64
	// pauseOneIn, unless it is zero, makes one in so many announces a stopped. Its client resumes at its next turn.
	pauseOneIn    int
	led, followed time.Duration
}

func newReplicas(tb testing.TB, shape traffic) *replicas {
	x := &replicas{traffic: shape, leader: newRig(tb, shape.roundMs), follower: newRig(tb, shape.roundMs), random: rand.New(rand.NewPCG(1, 5))}
	x.echoers = make([]echoer, shape.peers)
	const flatness = 0.15 // as in the load generator, so that half of the peers are in swarms that are too large to pack
	low, high := math.Pow(0.5, flatness), math.Pow(float64(shape.torrents)+0.5, flatness)
	for i := range x.echoers {
		x.echoers[i].torrent = int32(math.Pow(low+x.random.Float64()*(high-low), 1/flatness) - 0.5)
	}
	return x
}

func (x *replicas) announceOf(peer int) *model.Announce {
	e := &x.echoers[peer]
	a := seeder(int(e.torrent), 1+peer)
	a.PeerID, a.Key, a.URL = model.PeerID{}, model.Mix(uint64(peer))|1, 7
	copy(a.PeerID[copy(a.PeerID[:], x.client):], a.InfoHash[4:8])
	copy(a.PeerID[12:], new(hashOf(peer))[:8])
	a.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{81, byte(peer >> 16), byte(peer >> 8), byte(peer)}), 6881)
	a.Authorization = model.Authorization{Passkey: 2 + model.PasskeyHash(peer%60_000), SiteID: 1 + uint64(e.torrent), Private: true}
	a.UserAgent.Set([]byte("qBittorrent/4.5.2"))
	leeches := peer%10 == 0 && x.busyPercent > 0 || x.torrents == 1
	if e.stopped {
		e.uploaded, e.downloaded, e.stopped = 0, 0, false
	} else if !e.echo.Empty() {
		if a.Event = model.EventNone; x.pauseOneIn > 0 && x.random.IntN(x.pauseOneIn) == 0 {
			a.Event, e.stopped = model.EventStopped, true
		}
		if leeches {
			e.downloaded += 1 + x.random.Int64N(16<<20)
		}
		if leeches || x.random.IntN(100) < x.busyPercent {
			e.uploaded += 1 + x.random.Int64N(16<<20)
		}
	}
	if a.Uploaded, a.Downloaded, a.Echo = e.uploaded, e.downloaded, e.echo; leeches {
		a.Left = max(1, terms.Size-e.downloaded)
	}
	return a
}

// entry applies one entry's announces. Peers take turns, in an order that no cache foresees.
func (x *replicas) entry() {
	const stride = 100_003
	peerOf := func(i int) int { return int((x.announces + int64(i)) * stride % int64(x.peers)) }
	for i := range x.commands {
		x.commands[i] = torrent.AppendAnnounce(x.commands[i][:0], x.announceOf(peerOf(i)))
	}
	at := fsm.Stamp{AtMs: epochMs + x.announces*x.roundMs/int64(x.peers)}
	if at.AtMs-x.leader.nowMs >= 1000 {
		for _, r := range []*rig{x.leader, x.follower} {
			r.pass(at.AtMs - r.nowMs)
			r.finalize()
			r.deliver()
			r.endpoints = nil
		}
	}
	x.led += x.apply(x.leader.shard, at, true)
	x.followed += x.apply(x.follower.shard, at, false)
	for i, encoded := range x.replies {
		var reply model.AnnounceReply
		if err := torrent.DecodeAnnounceReply(encoded, &reply); err != nil {
			x.leader.Fatal(err)
		}
		x.echoers[peerOf(i)].echo = reply.Receipt
	}
	x.announces += int64(len(x.commands))
}

func (x *replicas) apply(shard *torrent.Shard, at fsm.Stamp, leads bool) time.Duration {
	start := time.Now()
	shard.Preview(x.commands[:])
	for i, command := range x.commands {
		if reply := shard.Apply(at, command, leads); leads {
			x.replies[i] = append(x.replies[i][:0], reply...)
		} else if !shard.TookShortPath() {
			x.long++
		}
	}
	return time.Since(start)
}

func (x *replicas) rounds(n int64) {
	for until := x.announces + n*int64(x.peers); x.announces < until; {
		x.entry()
	}
}

// BenchmarkTraffic reports what an announce of a settled client costs a leader, a follower, and all three replicas.
func BenchmarkTraffic(b *testing.B) {
	for _, shape := range []traffic{
		{"idle", "-qB4520-", 100_000, 8000, 0, 20_000},
		{"usual", "-qB4520-", 100_000, 8000, 10, 20_000},
		{"transmission", "-TR4050-", 100_000, 8000, 10, 20_000},
		{"unmeasured", "-UT3550-", 100_000, 8000, 10, 20_000},
		{"hot", "-qB4520-", 100_000, 1, 100, 15_000},
	} {
		b.Run(shape.name, func(b *testing.B) {
			x := newReplicas(b, shape)
			x.rounds(3)
			x.measure(b)
		})
	}
}

// BenchmarkAgedTraffic is the same for a shard that no cache holds, and of whose clients a quarter have paused once.
func BenchmarkAgedTraffic(b *testing.B) {
	x := newReplicas(b, traffic{"aged", "-qB4520-", 400_000, 30_000, 10, 25_000})
	x.rounds(2)
	x.pauseOneIn = 4
	x.rounds(1)
	x.pauseOneIn = 50
	x.rounds(1)
	x.measure(b)
}

func (x *replicas) measure(b *testing.B) {
	x.led, x.followed, x.long = 0, 0, 0
	for b.Loop() {
		x.entry()
	}
	announces := float64(b.N * len(x.commands))
	b.ReportMetric(100*float64(x.long)/announces, "long-%")
	b.ReportMetric(float64(x.led)/announces, "leader-ns")
	b.ReportMetric(float64(x.followed)/announces, "follower-ns")
	b.ReportMetric(float64(x.led+2*x.followed)/announces, "ns/op")
}
