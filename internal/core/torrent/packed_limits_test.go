package torrent_test

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

var packedSeeds = flag.Uint64("packed-seeds", 2, "how many sites TestSwarmsThatCrossTheLimitsOfPackingStayEqual plays")

// packedSite plays one log on a shard and on a twin that packs nothing. It begins at feature level 5.
type packedSite struct {
	*rig
	twin    *torrent.Shard
	random  *rand.Rand
	clients []model.Announce
}

// Its swarms have from 1 to 90 clients. Some members do not fit a key, and some peer ids name no version.
func newPackedSite(t *testing.T, seed uint64) *packedSite {
	intervalMs := []int64{15_000, 1800_000}[seed%2]
	x := &packedSite{rig: &rig{TB: t, policy: model.FifthLevelPolicy(intervalMs, intervalMs), nowMs: epochMs}, random: rand.New(rand.NewPCG(seed, 11))}
	x.shard, x.twin = torrent.New(group, layout, x.policy, &x.archive), torrent.New(group, layout, x.policy, new(fsm.MemoryArchive))
	x.record = func(atMs int64, command []byte) { x.twin.Apply(fsm.Stamp{AtMs: atMs}, command, false) }
	x.twin.NeverPack()
	x.pass(0)
	for number, size := range []int{1, 1, 2, 3, 3, 5, 8, 16, 17, 30, 58, 62, 64, 90} {
		for i := range size {
			a := seeder(number, 1+x.random.IntN(4*size))
			if number == 3 && i == 0 {
				a.Member += 1 << 32
			}
			copy(a.PeerID[:], []string{"-qB4520-", "-qB4520-", "-TR4050-", "-UT3550-", "homemade"}[x.random.IntN(5)])
			a.PeerID[19], a.Key, a.Addr = byte(i), uint64(2*i+1), addrOf(100*number+i)
			a.Authorization = model.Authorization{Passkey: 10, SiteID: 1}
			a.UserAgent.Set(a.PeerID[:3])
			a.Left = x.random.Int64N(terms.Size) * int64(x.random.IntN(5)/4)
			x.clients = append(x.clients, *a)
		}
	}
	return x
}

func (x *packedSite) announce() {
	c := &x.clients[x.random.IntN(len(x.clients))]
	if x.random.IntN(3) == 0 {
		fetched := min(c.Left, x.random.Int64N(1<<x.random.IntN(33)))
		c.Uploaded, c.Downloaded, c.Left = c.Uploaded+x.random.Int64N(1<<x.random.IntN(36)), c.Downloaded+fetched, c.Left-fetched
	}
	a := *c
	switch x.random.IntN(40) {
	case 0, 1:
		a.Event = model.EventStopped
	case 2:
		a.Event = model.EventPaused
	case 3:
		a.Addr = netip.AddrPortFrom(netip.MustParseAddr("2001:db8::1"), a.Addr.Port())
	case 4:
		c.Authorization.Passkey++
	case 5:
		a.Authorization.SiteID, a.Terms.Padding = 2, 1<<14
	case 6:
		c.Terms.DownPercent = 100 - c.Terms.DownPercent
	case 7:
		a.WantPeerIDs, a.Admission = true, model.Admission(x.random.IntN(3))
	case 8:
		c.Echo = model.Receipt{}
	}
	command, at := torrent.AppendAnnounce(nil, &a), fsm.Stamp{AtMs: x.nowMs}
	x.shard.Preview([][]byte{command})
	encoded := x.shard.Apply(at, command, true)
	if want := x.twin.Apply(at, command, true); !bytes.Equal(encoded, want) {
		x.Fatalf("%+v is answered %x, and by the twin %x", a, encoded, want)
	}
	var reply model.AnnounceReply
	if c.Event = model.EventNone; torrent.DecodeAnnounceReply(encoded, &reply) == nil {
		c.Echo = reply.Receipt
	}
	if a.Event == model.EventStopped {
		c.Event, c.Uploaded, c.Downloaded, c.Echo = model.EventStarted, 0, 0, model.Receipt{}
		c.PeerID[18]++
	}
}

func (x *packedSite) upkeep() {
	switch n := x.random.IntN(40); {
	case n == 0:
		call(x.rig, torrent.EraseMember, x.clients[x.random.IntN(len(x.clients))].Member)
	case n == 1:
		x.pass(5 * x.policy.IntervalMs)
	case n == 2:
		x.restart()
	case n < 25:
		x.finalize()
	}
	x.pass(x.random.Int64N(x.policy.IntervalMs / 2))
	x.deliver()
}

func (x *packedSite) compare() {
	if !bytes.Equal(x.shard.Snapshot(nil), x.twin.Snapshot(nil)) {
		x.Fatal("the snapshots differ")
	}
	checked := codec.Decoder(x.twin.Snapshot(nil))
	if got := torrent.New(group, layout, x.policy, nil).Check(&checked); checked.Finish() != nil || !reflect.DeepEqual(got, x.shard.Inventory()) {
		x.Fatalf("a check gives another inventory, or fails: %v", checked.Err())
	}
	member := x.clients[x.random.IntN(len(x.clients))].Member
	for i, query := range [][]byte{
		torrent.ReadStats.Encode(&codec.Empty{}), torrent.ReadBacklog.Encode(&codec.Empty{}), torrent.ListSightings.Encode(&torrent.ScanCursor{}),
		torrent.ReadChanges.Encode(&torrent.ChangesRequest{Limit: 200}), torrent.Survey.Encode(&torrent.SurveyRequest{Draw: 5, Seed: x.random.Uint64()}),
		torrent.ListPeers.Encode(&torrent.PeerPageRequest{PeerListing: torrent.PeerListing{Member: member}}),
	} {
		if !bytes.Equal(x.shard.Query(query), x.twin.Query(query)) {
			x.Fatalf("query %d has another answer", i)
		}
	}
}

func TestSwarmsThatCrossTheLimitsOfPackingStayEqual(t *testing.T) {
	for seed := range *packedSeeds {
		x := newPackedSite(t, seed)
		packed := map[int]bool{}
		for round := range 80 {
			pieces, want := x.shard.LazySnapshot(), x.twin.Snapshot(nil)
			if round == 30 { // with a snapshot of level 5 under way
				x.policy.Level, x.policy.Revision = model.Level6, x.policy.Revision+1
				call(x.rig, torrent.SetPolicy, x.policy)
			}
			for range 120 {
				x.announce()
			}
			if x.upkeep(); round == 60 {
				split := (&fsm.Split{Number: layout.NextSplit(group)}).Encode()
				if at := (fsm.Stamp{AtMs: x.nowMs}); !bytes.Equal(x.shard.Apply(at, split, true), x.twin.Apply(at, split, true)) {
					t.Fatalf("seed %d: the children differ", seed)
				}
			}
			if x.compare(); !bytes.Equal(fsmtest.Join(nil, pieces), want) {
				t.Fatalf("seed %d: round %d has changed a lazy snapshot", seed, round)
			}
			packed[x.shard.PackedSwarms()] = true
		}
		if len(packed) < 4 || x.shard.LastSplit() == 0 || x.shard.AppliedLevel() != model.Level6 {
			t.Errorf("seed %d: the numbers of packed swarms were only %v, after %d splits", seed, packed, x.shard.LastSplit())
		}
	}
}
