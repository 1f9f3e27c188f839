//go:build unix

package witness_test

import (
	"syscall"
	"testing"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// crashAwaitingABlock stops the witness before the block may be sent, so that the crash always comes before its next draft.
// It returns what the tracker is told.
func crashAwaitingABlock(t *testing.T, sent bool) (received int64, final bool) {
	c, content, stateDir := newCluster(t), &swarm.Content{Seed: 58, Size: 32 * mebibyte}, t.TempDir()
	listener, addr := listen(t, swarm.Loopback(1))
	child, kill := spawn(t, c, stateDir)
	task := c.assign(model.AuditServing, content, content.Size, time.Hour, addr)
	member := answer(t, listener, content)
	request := member.takeRequest()
	if err := child.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	if _, err := syscall.Wait4(child.Process.Pid, nil, syscall.WUNTRACED, nil); err != nil {
		t.Fatal(err)
	}
	if sent {
		member.send(pp.Message{Type: pp.Piece, Index: request.Index, Begin: request.Begin, Piece: make([]byte, request.Length)})
	}
	kill()
	c.with(func() { c.offer = model.Offer{} })
	spawn(t, c, stateDir)
	other := &swarm.Content{Seed: 59, Size: mebibyte}
	c.finished(c.assign(model.AuditServing, other, 1, time.Hour, seed(t, other, other).addr)) // by now it has delivered its spool
	session := c.awaitSession(task, "the join", func(s seen) bool { return s.joins > 0 })
	return session.peers[addr].Received, session.final
}

func TestKnownBugACrashLosesTheLastBytesOfASession(t *testing.T) {
	t.Parallel()
	received, _ := crashAwaitingABlock(t, true)
	knownbug.ExpectUnsized(t, received == wire.BlockBytes, "the member sent a block, and the stay shows %d bytes", received)
}

func TestABlockThatACrashLosesLooksLikeOneThatWasNotSent(t *testing.T) {
	t.Parallel()
	for _, sent := range []bool{true, false} {
		if received, final := crashAwaitingABlock(t, sent); received != 0 || final {
			t.Errorf("sent: %t; the stay shows %d bytes, and is complete: %t", sent, received, final)
		}
	}
}
