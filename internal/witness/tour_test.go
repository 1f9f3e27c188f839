package witness_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/anacrolix/torrent"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

// The smaller torrent has one piece, so each member is asked for the same.
func TestATourTakesOnePieceFromEachMemberAsTheyAreBooked(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{16 << 10, 4 * mebibyte} {
		c, content := newCluster(t), &swarm.Content{Seed: 70, Size: size}
		start(t, c.config())
		pieceBytes := content.Torrent().PieceBytes(0)
		task := c.assign(model.AuditPossession, content, 3*pieceBytes, time.Hour)
		var members []seeder
		for n := range 3 {
			members = append(members, seed(t, content, content))
			c.with(func() { c.tasks[0].Dial = append(c.tasks[0].Dial, members[n].addr) })
			c.awaitSession(task, "a piece", func(s seen) bool { return len(s.peers[members[n].addr].Pieces) > 0 })
		}
		for addr, peer := range c.finished(task).peers {
			if len(peer.Pieces) != 1 || peer.Received != pieceBytes {
				t.Errorf("%v sent %d bytes in %d pieces", addr, peer.Received, len(peer.Pieces))
			}
		}
	}
}

func TestATourAsksACallerOnlyOnceItIsListed(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 71, Size: mebibyte}
	c.intervalMs = 20_000 // so that the witness waits four seconds for a caller's name
	start(t, c.config())
	task := c.assign(model.AuditPossession, content, 1, time.Hour)
	c.awaitSession(task, "the join", func(s seen) bool { return s.joins > 0 })
	member := seed(t, content, content)
	call := func() { member.AddPeers([]torrent.PeerInfo{{Addr: task.Addr, Trusted: true}}) }
	call()
	c.await("the call", func() bool { return member.Stats().ActivePeers > 0 })
	if time.Sleep(time.Second); member.sent() > 0 {
		t.Fatal("it took from a stranger")
	}
	c.with(func() { c.tasks[0].Dial = []netip.AddrPort{netip.AddrPortFrom(member.addr.Addr(), 0)} })
	c.await("a piece", func() bool {
		call() // on a busy machine the first may have been given up
		return member.sent() > 0
	})
	c.finished(task)
}

// A member is off the list while another audit has it, or while its client restarts.
func TestATourAsksAMemberThatIsListedAgain(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 72, Size: mebibyte}
	start(t, c.config())
	task := c.assign(model.AuditPossession, content, 3*content.Torrent().PieceBytes(0), time.Hour)
	member := seed(t, content, content)
	caller := []netip.AddrPort{netip.AddrPortFrom(member.addr.Addr(), 0)}
	for _, listed := range [][]netip.AddrPort{caller, nil} {
		other := seed(t, content, content).addr // its piece shows that the list has arrived
		c.with(func() { c.tasks[0].Dial = append([]netip.AddrPort{other}, listed...) })
		c.awaitSession(task, "a piece", func(s seen) bool { return len(s.peers[other].Pieces) > 0 })
	}
	c.with(func() { c.tasks[0].Dial = caller })
	c.await("a piece", func() bool {
		member.AddPeers([]torrent.PeerInfo{{Addr: task.Addr, Trusted: true}})
		return member.sent() > 0
	})
	c.finished(task)
}

func TestAMemberCanCallATourOverIPv6(t *testing.T) {
	t.Parallel()
	c, content, home := newCluster(t), &swarm.Content{Seed: 73, Size: mebibyte}, netip.IPv6Loopback()
	start(t, c.config())
	c.assign(model.AuditPossession, content, 1, time.Hour)
	var joins []model.WitnessJoin
	c.await("a report", func() bool {
		joins = nil
		for _, e := range c.events {
			if e.Join != nil {
				joins = append(joins, *e.Join)
			}
		}
		return len(c.events) > len(joins)
	})
	if len(joins) != 2 || !joins[0].Addr.Addr().Is4() || !joins[1].Addr.Addr().Is6() || joins[0].PeerID != joins[1].PeerID {
		t.Fatalf("it joins with %+v", joins)
	}
	c.with(func() { c.tasks[0].Dial = []netip.AddrPort{netip.AddrPortFrom(home, 0)} })
	member, err := callFrom(t, home, joins[1].Addr, content)
	if err != nil {
		t.Fatal(err)
	}
	member.takeRequest()
}
