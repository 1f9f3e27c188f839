package witness_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anacrolix/torrent"
	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

func TestReachesAndIsReachedByAMemberOfTheOtherFamily(t *testing.T) {
	t.Parallel()
	c, content, home := newCluster(t), &swarm.Content{Seed: 50, Size: mebibyte}, netip.IPv6Loopback()
	listener, addr := listen(t, home)
	start(t, c.config())
	c.assign(model.AuditServing, content, 1, time.Minute, addr)
	answer(t, listener, content).takeRequest()

	c.assign(model.AuditServing, content, 1, time.Minute, netip.AddrPortFrom(home, 0))
	c.await("the second join", func() bool {
		i := slices.IndexFunc(c.events, func(e model.WitnessEvent) bool { return e.Join != nil && e.Join.Assignment == 2 })
		if i >= 0 {
			addr = c.events[i].Join.Addr
		}
		return i >= 0
	})
	member, err := callFrom(t, home, addr, content)
	if err != nil {
		t.Fatalf("calling %s: %v", addr, err)
	}
	member.takeRequest()
}

func TestPortsAreScatteredAndMapped(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	config := c.config()
	config.Listen, config.LastPort = []netip.AddrPort{netip.AddrPortFrom(swarm.Loopback(3), 7100)}, 27_099
	config.Advertise, config.SingleFamily = []string{"localhost:40000"}, true
	start(t, config)
	c.assign(model.AuditWatch, &swarm.Content{Seed: 51, Size: mebibyte}, 1, time.Minute)
	c.with(func() {
		var ports []uint16
		for _, listener := range c.offer.Witnesses {
			ports = append(ports, listener.Addr.Port())
			if listener.Addr.Addr().String() != "127.0.0.1" {
				t.Errorf("it advertises %s", listener.Addr)
			}
			socket, err := wire.DialerFrom(swarm.Loopback(1), time.Minute).Dial("tcp", netip.AddrPortFrom(swarm.Loopback(3), listener.Addr.Port()-40_000+7100).String())
			if err != nil {
				t.Fatal(err)
			}
			_ = socket.Close()
		}
		if least, most := slices.Min(ports), slices.Max(ports); least < 40_000 || most >= 60_000 || most-least < 1000 {
			t.Errorf("the ports are %v", ports)
		}
	})
}

func TestUsesEveryURL(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	config, requests := c.config(), new([3]atomic.Int32)
	target, _ := url.Parse(c.url)
	config.APIURLs = nil
	for i := range requests {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			requests[i].Add(1)
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		}))
		t.Cleanup(node.Close)
		config.APIURLs = append(config.APIURLs, node.URL)
	}
	start(t, config)
	c.await("requests at every node", func() bool { return requests[0].Load() > 0 && requests[1].Load() > 0 && requests[2].Load() > 0 })
}

func TestLeavesItsSessionsWhenAnotherProcessHasTheLease(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 52, Size: mebibyte}
	start(t, c.config())
	task := c.assign(model.AuditWatch, content, 1, time.Hour)
	c.awaitSession(task, "a join", func(s seen) bool { return s.joins > 0 })
	c.with(func() { c.leaseTaken = true })
	c.finished(task)
	c.with(func() { c.leaseTaken = false })
	c.finished(c.assign(model.AuditServing, content, 1, time.Hour, seed(t, content, content).addr))
}

func TestCountsTasksThatReachNobody(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 53, Size: mebibyte}
	start(t, c.config())
	closed, addr := listen(t, swarm.Loopback(4))
	_ = closed.Close()
	for range 3 {
		c.assign(model.AuditServing, content, 1, 2*time.Second, addr)
	}
	c.await("three failures", func() bool { return c.status.Failures == model.Failures{Tasks: 3, DialsV4: 1} })
	c.assign(model.AuditServing, content, 1, time.Minute, seed(t, content, content).addr)
	want := model.Work{{Kind: model.AuditServing, Tasks: 4, Reached: 1, Bytes: content.Torrent().PieceLength}}
	c.await("a clean status", func() bool { return c.status.Failures == model.Failures{} && slices.Equal(c.status.Work, want) })
}

func TestStopsAtItsMonthlyCapAcrossRestarts(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 54, Size: 4 * mebibyte}
	config, member := c.config(), seed(t, content, content)
	config.MonthBytesMax = 3 * mebibyte
	stop := start(t, config)
	c.finished(c.assign(model.AuditServing, content, 2*mebibyte, time.Minute, member.addr))
	stop()
	start(t, config)
	c.finished(c.assign(model.AuditServing, content, 2*mebibyte, time.Minute, member.addr))
	c.await("an empty offer", func() bool { return len(c.offer.Witnesses) == 0 && c.status.Capped() })
	if member.sent() != config.MonthBytesMax {
		t.Errorf("it took %d bytes", member.sent())
	}
}

func TestFinishesASlowMembersPiece(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 55, Size: 32 * mebibyte}
	c.intervalMs = 10_000
	start(t, c.config())
	member := seed(t, content, content, capped(250_000)) // a piece takes four seconds
	got := c.finished(c.assign(model.AuditServing, content, content.Size, 3*time.Second, member.addr)).peers[member.addr]
	if len(got.Pieces) == 0 || got.Received != int64(len(got.Pieces))*content.Torrent().PieceLength {
		t.Errorf("the witness saw %+v", got)
	}
}

func TestACrashLosesNoByteThatWasDrafted(t *testing.T) {
	t.Parallel()
	c, content, stateDir := newCluster(t), &swarm.Content{Seed: 56, Size: 32 * mebibyte}, t.TempDir()
	c.intervalMs = time.Hour.Milliseconds()
	listener, addr := listen(t, swarm.Loopback(1))
	c.offer.Witnesses = []model.Endpoint{{Name: "w01"}} // the first poll must bring the task
	task := c.assign(model.AuditServing, content, content.Size, time.Hour, addr)
	_, kill := spawn(t, c, stateDir)
	member := answer(t, listener, content)
	request := member.takeRequest()
	member.send(pp.Message{Type: pp.Piece, Index: request.Index, Begin: request.Begin, Piece: make([]byte, request.Length)})
	time.Sleep(3 * time.Second) // far longer than a draft takes
	kill()
	spawn(t, c, stateDir)
	if session := c.awaitSession(task, "the draft", func(s seen) bool { return s.ToMs > 0 }); session.peers[addr].Received != wire.BlockBytes || session.final {
		t.Errorf("the stay shows as %+v", session)
	}
}

// The rule is PeerBanHelper's default: a peer may have taken 10% of a torrent beyond the
// progress that it shows, over all its connections, and that progress may fall by 7%.
func TestShowsAsMuchProgressAsItHasTaken(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 57, Size: 64 * mebibyte}
	var shown atomic.Int64
	member := seed(t, content, content, func(config *torrent.ClientConfig) {
		config.Callbacks.ReadMessage = func(_ *torrent.PeerConn, message *pp.Message) {
			switch message.Type {
			case pp.Bitfield, pp.HaveNone:
				shown.Store(int64(len(slices.DeleteFunc(slices.Clone(message.Bitfield), func(has bool) bool { return !has }))))
			case pp.Have:
				shown.Add(1)
			}
		}
	})
	config, before := c.config(), 0.0
	for round := range 5 {
		stop := start(t, config)
		got := c.finished(c.assign(model.AuditServing, content, content.Size*3/10, 4*time.Second, member.addr)).peers[member.addr]
		stop()
		taken, progress := float64(member.sent())/float64(content.Size), float64(shown.Load())/float64(content.Torrent().Pieces())
		if taken > progress+0.1 || progress < before-0.07 || taken > 1 || round < 3 && len(got.Pieces) == 0 {
			t.Fatalf("round %d: it has taken %.2f and shows %.2f, after %.2f; it saw %+v", round, taken, progress, before, got)
		}
		before = progress
	}
}

func TestAProbeTimesFiveSecondsFromTheFirstBlock(t *testing.T) {
	t.Parallel()
	const uplink = 1_000_000
	c, content := newCluster(t), &swarm.Content{Seed: 58, Size: 32 * mebibyte}
	config := c.config()
	start(t, config)
	member := seed(t, content, content, capped(uplink))
	got := c.finished(c.assign(model.AuditProbe, content, content.Size, time.Hour, member.addr)).peers[member.addr]
	if rate := got.Received * 1000 / max(1, got.UnchokedMs); rate > uplink*11/10 || got.UnchokedMs < 4000 || got.Received > content.Size/2 {
		t.Errorf("it read %d bytes a second, from %+v", rate, got)
	}
}

func TestAnInvitationJoinsInEachFamilyThatItNames(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 52, Size: mebibyte}
	c.member = 7
	listen(t, netip.IPv6Loopback()) // or the test is skipped
	start(t, c.config())
	homes := []netip.Addr{swarm.Loopback(1), netip.IPv6Loopback()}
	task := c.assign(model.AuditServing, content, content.Size, time.Minute, model.Anywhere(homes[0]), model.Anywhere(homes[1]))
	c.awaitSession(task, "two joins", func(s seen) bool { return s.joins == len(homes) })
	for i, home := range homes {
		var port netip.AddrPort
		c.with(func() { port = c.events[i].Join.Addr })
		member, err := callFrom(t, home, port, content)
		if err != nil {
			t.Fatalf("calling %s: %v", port, err)
		}
		member.takeRequest()
	}
}
