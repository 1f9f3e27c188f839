package pipeline

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// community is one torrent shard and one member shard, whose seeded swarms announce once a round.
type community struct {
	testing.TB
	shards   [2]fsm.StateMachine
	archives [2]fsm.MemoryArchive
	nowMs    int64
	random   *rand.Rand
	peers    []model.Announce
	// unpacked hides from the finalizer that the shard takes packed priors.
	unpacked    bool
	packedSeals int
	courier     Courier
}

const communityPeriodMs, freeSwarm = 60_000, 40

var communityLayout = fsm.Layout{TorrentShards: 1, MemberShards: 1}

func newCommunity(t testing.TB, peers int) *community {
	return newCommunityAt(t, peers, model.DefaultPolicy)
}

func newCommunityAt(t testing.TB, peers int, founding func(windowMs, intervalMs int64) model.Policy) *community {
	p := &community{TB: t, nowMs: model.DayMs, random: rand.New(rand.NewPCG(1, 2))}
	policy := founding(communityPeriodMs, communityPeriodMs)
	p.shards[0] = torrent.New(communityLayout.TorrentGroups()[0], communityLayout, policy, &p.archives[0])
	p.shards[1] = ledger.New(communityLayout.MemberGroups()[0], communityLayout, policy, &p.archives[1])
	p.courier = Courier{Caller: p, Shard: communityLayout.TorrentGroups()[0], Enqueues: true}
	for i := range peers {
		swarm := int(math.Pow(float64(peers/8), p.random.Float64())) // a few are far larger than the rest
		a := model.Announce{Member: model.MemberID(1 + p.random.IntN(peers/3)), InfoHash: model.InfoHash{byte(swarm), byte(swarm >> 8)}}
		a.PeerID, a.Left = model.PeerID{byte(i), byte(i >> 8)}, int64(p.random.IntN(2))<<34
		a.Terms.Size, a.Terms.UpPercent, a.Terms.DownPercent = 1<<34, 100, 100
		if swarm == freeSwarm {
			a.Terms.DownPercent = 0
		}
		p.peers = append(p.peers, a)
	}
	return p
}

func (p *community) shard(group fsm.Group) fsm.StateMachine {
	if group.Kind() == fsm.KindTorrent {
		return p.shards[0]
	}
	return p.shards[1]
}

func (p *community) Query(group fsm.Group, query []byte) ([]byte, error) {
	reply := p.shard(group).Query(query)
	if p.unpacked && group.Kind() == fsm.KindTorrent && bytes.Equal(query, torrent.Due.Encode(&codec.Empty{})) {
		due, err := torrent.Due.Decode(reply)
		for i := range due {
			due[i].Packs = false
		}
		return codec.Append([]byte{fsm.ReplyOK}, &due), err
	}
	return reply, nil
}

func (p *community) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if group.Kind() == fsm.KindTorrent && command[0] == torrent.SealPacked.Encode(new(torrent.PackedSeals))[0] {
		p.packedSeals++
	}
	return p.shard(group).Apply(fsm.Stamp{AtMs: p.nowMs}, command, true), nil
}

func (p *community) announce() {
	p.nowMs += communityPeriodMs
	if _, err := torrent.Tick.Call(p, p.courier.Shard, &torrent.TickRequest{Served: true}); err != nil {
		p.Fatal(err)
	}
	for i := range p.peers {
		a := &p.peers[i]
		p.shards[0].Apply(fsm.Stamp{AtMs: p.nowMs}, torrent.AppendAnnounce(nil, a), false)
		got := min(a.Left, 1<<23+p.random.Int64N(1<<23))
		a.Uploaded, a.Downloaded, a.Left = a.Uploaded+1<<20+p.random.Int64N(1<<23), a.Downloaded+got, a.Left-got
	}
}

func (p *community) finalize() { p.finalizeWith(p) }

func (p *community) finalizeWith(caller fsm.Caller) {
	members := communityLayout.MemberGroups()[0]
	if err := (&Finalizer{Caller: caller, Layout: communityLayout, Shard: p.courier.Shard}).Run(); err != nil {
		p.Fatal(err)
	}
	if err := p.courier.Drain(); err != nil {
		p.Fatal(err)
	}
	turn, err := ledger.NextTurn.Call(caller, members, &codec.Empty{})
	if turn.ThroughStartMs = math.MaxInt64; err == nil && turn.Waiting {
		err = ledger.Judge(caller, members, &turn, func(wanted ledger.MemberIDs) (ledger.MemberIDs, error) { return wanted, nil })
	}
	if err != nil {
		p.Fatal(err)
	}
}

// stored returns both shards' states and histories.
func (p *community) stored() (all []byte) {
	for i, shard := range p.shards {
		all = shard.Snapshot(all)
		_ = p.archives[i].Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool { // it cannot fail in memory
			all = append(append(all, key...), value...)
			return true
		})
	}
	return all
}

func TestPackedPriorsChangeNoBit(t *testing.T) {
	packed, plain := newCommunity(t, 1200), newCommunity(t, 1200)
	plain.unpacked = true
	for round := range 6 {
		for _, p := range []*community{packed, plain} {
			p.announce()
			p.finalize()
		}
		if !bytes.Equal(packed.stored(), plain.stored()) {
			t.Fatalf("the shards differ after round %d", round)
		}
	}
	if packed.packedSeals == 0 || plain.packedSeals > 0 {
		t.Errorf("%d and %d seals were packed", packed.packedSeals, plain.packedSeals)
	}
}
