package witness_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/anacrolix/torrent"
	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// push calls a session, sends a message many times over, and reports whether the witness took the call.
func push(t *testing.T, from netip.Addr, task model.Task, content *swarm.Content, message pp.Message, count int) bool {
	member, err := callFrom(t, from, task.Addr, content)
	if err != nil {
		return false
	}
	_, _ = member.Write(bytes.Repeat(message.MustMarshalBinary(), count))
	_ = member.Conn.(interface{ CloseWrite() error }).CloseWrite()
	_, _ = member.until(pp.Port) // which never comes, so this awaits the end
	return true
}

var strayBlock = pp.Message{Type: pp.Piece, Piece: make([]byte, wire.BlockBytes)}

func TestACallerThatSendsWhatNobodyAskedForIsShutOut(t *testing.T) {
	t.Parallel()
	for name, message := range map[string]pp.Message{
		"blocks":             strayBlock,
		"extension messages": {Type: pp.Extended, ExtendedID: 9, ExtendedPayload: make([]byte, wire.BlockBytes)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, content := newCluster(t), &swarm.Content{Seed: 60, Size: mebibyte}
			start(t, c.config())
			task := c.assign(model.AuditWatch, content, content.Size, time.Hour)
			c.awaitSession(task, "the join", func(s seen) bool { return s.joins > 0 })
			calls := 0
			for calls < 20 && push(t, swarm.Loopback(1), task, content, message, 64) {
				calls++
			}
			if calls != 3 || !push(t, swarm.Loopback(2), task, content, message, 1) {
				t.Errorf("it took %d calls of a mebibyte each, or shut another member out", calls)
			}
		})
	}
}

func TestTheMonthlyCapHoldsAgainstManyCallers(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 61, Size: mebibyte}
	config := c.config()
	config.MonthBytesMax = 5*mebibyte + 1000
	stop := start(t, config)
	task := c.assign(model.AuditWatch, content, content.Size, time.Hour)
	c.awaitSession(task, "the join", func(s seen) bool { return s.joins > 0 })
	for caller := range 20 {
		push(t, swarm.Loopback(1+caller), task, content, strayBlock, 64)
	}
	stop()
	var received int64
	for _, peer := range c.finished(task).peers {
		received += peer.Received
	}
	if received != 5*mebibyte {
		t.Errorf("it took %d bytes under a cap of %d", received, config.MonthBytesMax)
	}
}

func TestTasksInOneTorrentFetchItsFileOnce(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 62, Size: mebibyte}
	start(t, c.config())
	var tasks []model.Task
	for range 16 {
		tasks = append(tasks, c.assign(model.AuditWatch, content, 1, time.Hour))
	}
	for _, task := range tasks {
		c.awaitSession(task, "the join", func(s seen) bool { return s.joins > 0 })
	}
	c.with(func() {
		if c.fetches != 1 {
			t.Errorf("it fetched the file %d times", c.fetches)
		}
	})
}

func TestAnAuditOfOneMemberTakesNoCallFromElsewhere(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 65, Size: mebibyte}
	c.member = 7
	start(t, c.config())
	task := c.assign(model.AuditPossession, content, 1, time.Hour, netip.AddrPortFrom(swarm.Loopback(1), 1))
	c.awaitSession(task, "a report", func(s seen) bool { return s.ToMs > 0 })
	if push(t, swarm.Loopback(2), task, content, strayBlock, 1) || !push(t, swarm.Loopback(1), task, content, strayBlock, 1) {
		t.Error("it took a stranger's call, or refused the member's")
	}
}

func TestAnInvitedMemberCallsAPortOfItsOwnFromAnywhere(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 66, Size: mebibyte}
	c.member = 7
	start(t, c.config())
	anywhere := model.Anywhere(swarm.Loopback(1))
	neighbour := seed(t, content, content)
	task := c.assign(model.AuditPossession, content, 1, time.Hour, neighbour.addr, netip.AddrPortFrom(neighbour.addr.Addr(), 0), anywhere)
	c.awaitSession(task, "a report", func(s seen) bool { return s.ToMs > 0 })
	if push(t, neighbour.addr.Addr(), task, content, strayBlock, 1) {
		t.Error("it took a call at the port that earlier members know")
	}
	c.with(func() { task.Addr = c.events[0].Join.Addr })
	seed(t, content, content).AddPeers([]torrent.PeerInfo{{Addr: task.Addr, Trusted: true}})
	if peers := c.finished(task).peers; len(peers) != 1 || len(peers[anywhere].Pieces) != 1 || neighbour.sent() > 0 {
		t.Errorf("it reports %+v, and took %d bytes at the shared endpoint", peers, neighbour.sent())
	}
}
