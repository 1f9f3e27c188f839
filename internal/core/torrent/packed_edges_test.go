package torrent_test

import (
	"bytes"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// atTheEdges gives the site swarms on both sides of the most records that are packed, and peers that a body has little or no room for.
func (x *twinSite) atTheEdges() {
	template := x.clients[:30]
	x.clients = nil
	for number, peers := range []int{1, 2, 5, 17, 40, 60, 63, 64, 65} {
		for i := range peers {
			a := template[x.random.IntN(len(template))]
			a.InfoHash, a.Member, a.Addr = hashOf(1+number), model.MemberID(1+x.random.IntN(2*peers)), addrOf(i)
			a.PeerID[16], a.PeerID[19], a.Key = byte(number), byte(i), uint64(2*len(x.clients)+1)
			switch x.random.IntN(12) {
			case 0:
				a.PeerID[7] = byte(i) // it names no version
			case 1, 2:
				a.Addr = netip.AddrPortFrom(netip.MustParseAddr("2001:db8::1"), uint16(1+i))
			case 3:
				a.UserAgent.Set([]byte{'a', byte('a' + i%26)})
			}
			if number == 2 && i == 0 {
				a.Member += 1 << 32
			}
			x.clients = append(x.clients, a)
		}
	}
}

func TestPackingChangesNothingAtItsLimitsOrAcrossTheSwitchOfLevel(t *testing.T) {
	for seed := range *usualSeeds / 4 {
		x := newTwinSite(t, seed)
		x.atTheEdges()
		x.sent = append(x.sent, x.clients[0])
		for round := range 24 {
			want, got := x.long.shard.Snapshot(nil), []byte(nil)
			order := x.random.Perm(len(x.clients))
			next := func() {
				c := &x.clients[order[0]]
				if order = order[1:]; c.PeerID[19]%7 == 0 {
					c.Echo = model.Receipt{} // a deaf client's account grows long
				}
				x.pass(x.random.Int64N(2 * x.policy.IntervalMs / int64(len(x.clients))))
				x.announce(c)
			}
			for piece := range x.shard.LazySnapshot() {
				for got = append(got, piece...); len(order) > 0 && x.random.IntN(12) > 0; {
					next()
				}
			}
			if !bytes.Equal(got, want) {
				t.Fatalf("seed %d, round %d: the lazy snapshot differs", seed, round)
			}
			for len(order) > 0 {
				next()
			}
			switch x.endRound(round); round {
			case 9:
				x.policy.Raise(model.LevelMax)
				call(x.rig, torrent.SetPolicy, x.policy)
			case 5, 14:
				x.restart()
			case 18:
				call(x.rig, torrent.EraseMember, model.MemberID(2))
				call(x.rig, torrent.DeleteTorrent, hashOf(7))
			case 21:
				x.pass(2 * x.policy.HorizonMs())
			}
		}
	}
}

// Each announce of a deaf client lengthens its account, until the swarm's are more than any body holds.
func TestASwarmThatOutgrowsItsBodyStaysEqual(t *testing.T) {
	x := newTwinSite(t, 0)
	x.clients = x.clients[:48]
	for i := range x.clients {
		a := &x.clients[i]
		a.InfoHash, a.Member, a.Left = hashOf(1), model.MemberID(1+i), 0
		copy(a.PeerID[:], "-UT3550-")
	}
	packed := map[int]bool{}
	for round := range 160 {
		pieces, want := x.shard.LazySnapshot(), x.long.shard.Snapshot(nil)
		x.pass(x.policy.IntervalMs)
		for i := range x.clients {
			a := &x.clients[i]
			_, _ = x.send(a) // it compares the replies
			a.Event, a.Uploaded = model.EventNone, a.Uploaded+1+x.random.Int64N(1<<20)
		}
		var got []byte
		for piece := range pieces {
			got = append(got, piece...)
		}
		if !bytes.Equal(got, want) {
			t.Fatalf("round %d: the snapshots differ", round)
		}
		x.finalize()
		x.deliver()
		if packed[x.shard.PackedSwarms()] = true; round%4 == 0 {
			x.restart()
		}
	}
	if bytes := len(x.shard.Snapshot(nil)); len(packed) != 2 || bytes < 32<<10 {
		t.Errorf("the swarm grew only to %d bytes, or was packed always or never: %v", bytes, packed)
	}
}
